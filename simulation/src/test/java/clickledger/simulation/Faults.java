package clickledger.simulation;

import clickledger.core.clicks.outbox.HoldBatches;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Node;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Strikes at random. Each schedule draws its own mix, since rare bugs need some faults without the others. */
final class Faults {
    private static final long[] SKEWS_MS = {900, -900, 5000, -5000, 172_800_000, -172_800_000};
    private static final List<String> STEPS =
            List.of("writes", "wrote", "deletes", "saves", "saved", "fetched", "proposed", "control-0", "Segment");

    private final World world;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final List<Runnable> mix = new ArrayList<>();
    private boolean skewed;
    private boolean healed;

    Faults(World world) {
        this.world = world;
        scheduler = world.scheduler();
        random = scheduler.random();
    }

    void start() {
        List<Runnable> all = List.of(
                () -> crash(anyNode()),
                () -> world.nodes().forEach(this::crash),
                this::crashAtAStep,
                this::pause,
                this::isolate,
                this::cutOneWay,
                this::changeLeader,
                this::emptyDisk,
                this::skewClock,
                this::lowDisk,
                this::stepOfABackup);
        all.stream().filter(_ -> scheduler.chance(0.6)).forEach(mix::add);
        world.network().setTrouble(pick(List.of(0.0, 0.002, 0.02, 0.1)));
        strike(pick(List.of(600, 2000, 5000)));
    }

    void heal() {
        healed = true;
        world.network().heal();
        world.network().setTrouble(0);
        for (Node node : world.nodes()) {
            node.crashWhen(_ -> false);
            node.skewClock(0);
            node.setDiskLow(false);
            node.resume();
            node.start();
        }
    }

    private void strike(int longestGapMs) {
        scheduler.after(random.nextInt(longestGapMs), () -> {
            if (!healed && !mix.isEmpty()) {
                pick(mix).run();
                strike(longestGapMs);
            }
        });
    }

    private void crash(Node node) {
        node.crash();
        soon(node::start);
    }

    private void crashAtAStep() {
        Node node = anyNode();
        String kind = pick(STEPS);
        node.crashWhen(step -> {
            boolean now = step.contains(kind) && scheduler.chance(0.3);
            if (now) {
                node.crashWhen(_ -> false);
                soon(node::start);
            }
            return now;
        });
    }

    private void pause() {
        forAWhile(Node::pause, Node::resume);
    }

    private void isolate() {
        forAWhile(
                node -> world.nodes().stream()
                        .filter(other -> other.id() != node.id())
                        .forEach(other -> {
                            world.network().cut(node.id(), other.id());
                            world.network().cut(other.id(), node.id());
                        }),
                _ -> world.network().heal());
    }

    private void cutOneWay() {
        forAWhile(
                node -> world.network().cut(node.id(), node.id() % world.nodes().size() + 1),
                _ -> world.network().heal());
    }

    private void changeLeader() {
        Group group = pick(List.copyOf(world.groups()));
        group.elect(pick(group.members()));
    }

    /** Never more than a minority at a time, which is what the product promises to survive. */
    private void emptyDisk() {
        long unsound = world.nodes().stream().filter(node -> !node.sound()).count();
        if (unsound < (world.nodes().size() - 1) / 2) {
            forAWhile(Node::emptyDisk, Node::start);
        }
    }

    /** One at a time: a majority of wrong clocks that agree can't be told from right ones. */
    private void skewClock() {
        if (!skewed) {
            skewed = true;
            forAWhile(node -> node.skewClock(SKEWS_MS[random.nextInt(SKEWS_MS.length)]), node -> {
                node.skewClock(0);
                skewed = false;
            });
        }
    }

    private void lowDisk() {
        forAWhile(node -> node.setDiskLow(true), node -> node.setDiskLow(false));
    }

    private void stepOfABackup() {
        ShardId shard = pick(world.spec().allShards());
        if (shard.kind() == ShardId.Kind.CLICK) {
            world.outside().callLeader(shard, new HoldBatches(random.nextInt(5000)), 1000);
        }
        world.outside().callLeader(shard, new SaveCheckpoint(), 1000);
    }

    private void forAWhile(Consumer<Node> begin, Consumer<Node> end) {
        Node node = anyNode();
        begin.accept(node);
        soon(() -> end.accept(node));
    }

    private void soon(Runnable task) {
        scheduler.after(random.nextInt(scheduler.chance(0.2) ? 12_000 : 2500), task);
    }

    private Node anyNode() {
        return pick(world.nodes());
    }

    private <T> T pick(List<T> from) {
        return from.get(random.nextInt(from.size()));
    }
}
