package clickledger.simulation;

import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.clicks.outbox.HoldBatches;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.PartDice;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Strikes at random. Each schedule draws its own mix, since rare bugs need some faults without the others. */
final class Faults {
    private static final long DAY_MS = 86_400_000;
    private static final int SICKNESS_RARITY = 5;
    private static final int IMPAIRMENT_GAP_MS = 20_000;
    private static final int LINK_GAP_MS = 8000;
    private static final int PUT_BACK_GAP_MS = 5000;
    private static final long[] SKEWS_MS = {900, -900, 5000, -5000, 172_800_000, -172_800_000};
    private static final List<String> STEPS = List.of(
            "writes",
            "wrote",
            "deletes",
            "saves",
            "saved",
            "fetched",
            "proposed",
            "control-0",
            "Segment",
            "disk: sync",
            "disk: write",
            "is done",
            "marks");

    private final World world;
    private final Scheduler scheduler;

    /** For where a fault strikes and how long it lasts. Which kinds a seed has, and when they strike, have dice of their own. */
    private final PartDice random;

    private final List<Runnable> mix = new ArrayList<>();

    /** Those of a node that answers and is of no use. They strike beside the others, and so take none of their turns. */
    private final List<Runnable> sicknesses = new ArrayList<>();

    private DiskFaults disks;
    private boolean moving;

    /** How long most faults last at the most. */
    private int usualLengthMs = 2500;

    /** Where the event happened that the present fault follows, or null. */
    private SimulatedNode scene;

    private int lastSkew;
    private boolean skewed;
    private boolean healed;

    Faults(World world) {
        this.world = world;
        scheduler = world.scheduler();
        random = dice("strikes");
        disks = new DiskFaults(world, false, this::soon);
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
                this::cutAtRandom,
                this::skewClock,
                this::leapAllClocks,
                this::lowDisk,
                this::slowDisk,
                this::stallDisk,
                this::applyLate,
                this::stepOfABackup);
        // With few kinds, each strikes often, and most of the cluster stays sound enough for the time bounds.
        boolean few = dice("few kinds").chance(0.3);
        all.stream().filter(_ -> dice("kinds").chance(few ? 0.12 : 0.6)).forEach(mix::add);
        moving = world.nodes().size() > 3 && dice("moves").chance(0.6);
        if (moving) {
            mix.add(this::moveReplicas);
        }
        disks = new DiskFaults(world, moving, this::soon);
        disks.all().stream()
                .filter(_ -> dice("kinds of disks").chance(few ? 0.12 : 0.25))
                .forEach(fault -> mix.add(() -> fault.accept(anyNode())));
        PartDice trouble = dice("trouble");
        world.network().setTrouble(few && trouble.chance(0.5) ? 0 : trouble.pick(List.of(0.0, 0.002, 0.02, 0.1)));
        usualLengthMs = dice("lengths").pick(List.of(2500, 2500, 500));
        int longestGapMs = dice("gaps").pick(List.of(600, 2000, 5000));
        Stream.<Runnable>of(this::silenceDataLanes, this::stickLoop)
                .filter(_ -> dice("kinds of sickness").chance(few ? 0.12 : 0.6))
                .forEach(sicknesses::add);
        if (dice("cold disks").chance(few ? 0.12 : 0.35)) {
            sicknesses.add(() -> disks.changeColdDisk(anyNode()));
        }
        strike(dice("mix"), mix, longestGapMs);
        if (dice("impairments").chance(0.3)) {
            strike(dice("impairments"), List.of(this::impairNetwork), IMPAIRMENT_GAP_MS);
        }
        if (dice("links").chance(0.3)) {
            strike(dice("links"), List.of(this::breakLink), LINK_GAP_MS);
        }
        strike(dice("sicknesses"), sicknesses, SICKNESS_RARITY * longestGapMs);
        if (dice("put-backs").chance(0.5)) {
            strike(dice("put-backs"), List.of(() -> disks.putBackUnwitnessed(anyNode())), PUT_BACK_GAP_MS);
        }
        disks.watch();
        PartDice events = dice("events");
        double afterEvents = events.pick(List.of(0.0, 0.0, 0.03, 0.1));
        world.onEvent(where -> {
            if (events.chance(afterEvents)) {
                scheduler.after(events.nextInt(10), () -> strikeNear(where));
            }
        });
    }

    void emptyADisk() {
        disks.empty(anyNode());
    }

    int putBacks() {
        return disks.putBacks();
    }

    void heal() {
        healed = true;
        world.network().heal();
        world.network().setTrouble(0);
        disks.heal();
        for (SimulatedNode node : world.nodes()) {
            world.network().impair(node.id(), 0, 0);
            node.crashWhen(null);
            node.skewClock(0);
            node.setDiskLow(false);
            node.setDiskSlow(false);
            node.setLateApplying(0);
            node.resume();
            node.start();
        }
    }

    /** Waits until every replica is where the roster wants it, and serves from a sound disk. */
    void awaitRecovery() {
        // A change that was asked for may yet be committed, and be told to the nodes.
        scheduler.runFor(moving ? 3000 : 0);
        scheduler.runUntil(world.network()::holdsNothingBack, Inspector.PATIENCE_MS);
        long deadlineMs = scheduler.nowMs() + Inspector.PATIENCE_MS;
        while (!disks.isOver()
                || !world.awaitedFiles().haveCome()
                || !world.agreesOnRoster()
                || !world.nodes().stream().allMatch(SimulatedNode::ready)
                || !world.groups().stream().allMatch(Group::isPlaced)) {
            scheduler.check(
                    scheduler.nowMs() < deadlineMs,
                    Invariant.LIVE_AFTER_HEALING,
                    () -> "the replicas never recover: " + world.groups());
            scheduler.runFor(200);
        }
    }

    private void strike(PartDice turns, List<Runnable> kinds, int longestGapMs) {
        scheduler.after(turns.nextInt(longestGapMs), () -> {
            if (!healed && !kinds.isEmpty()) {
                turns.pick(kinds).run();
                strike(turns, kinds, longestGapMs);
            }
        });
    }

    void strikeNear(SimulatedNode where) {
        if (!healed && !mix.isEmpty()) {
            scene = world.node(where.id());
            pick(mix).run();
            if (!sicknesses.isEmpty() && random.chance(1.0 / SICKNESS_RARITY)) {
                pick(sicknesses).run();
            }
            scene = null;
        }
    }

    private void crash(SimulatedNode node) {
        node.crash();
        soon(node::start);
    }

    private void crashAtAStep() {
        SimulatedNode node = anyNode();
        String kind = pick(STEPS);
        node.crashWhen(step -> {
            boolean now = step.contains(kind) && dice("steps").chance(0.3);
            if (now) {
                node.crashWhen(null);
                soon(node::start);
            }
            return now;
        });
    }

    private void pause() {
        forAWhile(SimulatedNode::pause, SimulatedNode::resume);
    }

    private void isolate() {
        forAWhile(world.network()::isolate, _ -> world.network().heal());
    }

    private void cutOneWay() {
        forAWhile(
                node -> world.network().cut(node.id(), node.id() % world.nodes().size() + 1),
                _ -> world.network().heal());
    }

    private void silenceDataLanes() {
        forAWhile(
                node -> world.nodes().stream()
                        .filter(other -> other.id() != node.id() && random.chance(0.8))
                        .forEach(other -> world.network().silenceDataLane(node.id(), other.id())),
                _ -> world.network().heal());
    }

    /** For long enough that the node is avoided. */
    private void impairNetwork() {
        int node = anyNode().id();
        world.network().impair(node, pick(List.of(0, 50, 100)), pick(List.of(0.0, 0.02, 0.1)));
        scheduler.after(random.nextInt(IMPAIRMENT_GAP_MS), () -> world.network().impair(node, 0, 0));
    }

    /** For long enough that other faults meet its detour. */
    private void breakLink() {
        PartDice links = dice("broken links");
        int nodes = world.nodes().size();
        int from = 1 + links.nextInt(nodes);
        int to = (from + links.nextInt(nodes - 1)) % nodes + 1;
        if (links.chance(0.7)) {
            world.network().cutLink(from, to);
        } else {
            world.network().starveLink(from, to);
        }
        scheduler.after(links.nextInt(LINK_GAP_MS), () -> world.network().mendLink(from, to));
    }

    private void stickLoop() {
        anyNode().stickLoop(pick(world.shards()), random.nextInt(8000));
    }

    private void changeLeader() {
        Group group = pick(List.copyOf(world.groups()));
        if (!group.members().isEmpty()) {
            group.passLeadTo(pick(group.members()));
        }
    }

    private void cutAtRandom() {
        for (SimulatedNode from : world.nodes()) {
            world.nodes().stream()
                    .filter(to -> to.id() != from.id() && random.chance(0.3))
                    .forEach(to -> world.network().cut(from.id(), to.id()));
        }
        soon(world.network()::heal);
    }

    private void moveReplicas() {
        RosterChange change = random.chance(0.3)
                ? new RosterChange.SetReplicas(3 + random.nextInt(world.nodes().size() - 2))
                : new RosterChange.Assign(anyNode().id(), pick(List.of(Roster.Duty.DRAINED, Roster.Duty.ACTIVE)));
        scheduler.trace(() -> "the operator asks for " + change);
        var _ = world.outside().callLeader(ShardId.CONTROL, change, 1000);
    }

    private void stepOfABackup() {
        ShardId shard = pick(world.shards());
        if (shard.kind() == ShardId.Kind.CLICK) {
            var _ = world.outside().callLeader(shard, new HoldBatches(random.nextInt(5000)), 1000);
        }
        var _ = world.outside().callLeader(shard, new SaveCheckpoint(), 1000);
    }

    private void slowDisk() {
        forAWhile(node -> node.setDiskSlow(true), node -> node.setDiskSlow(false));
    }

    private void stallDisk() {
        anyNode().stallDisk(random.nextInt(8000));
    }

    private void applyLate() {
        double share = pick(List.of(0.5, 0.9, 1.0));
        forAWhile(node -> node.setLateApplying(share), node -> node.setLateApplying(0));
    }

    /** One at a time: a majority of wrong clocks that agree can't be told from right ones. */
    private void skewClock() {
        if (!skewed) {
            skewed = true;
            // The last one may still be remembered by the others, so this one differs from it.
            lastSkew = (lastSkew + 1 + random.nextInt(SKEWS_MS.length - 1)) % SKEWS_MS.length;
            forAWhile(node -> node.skewClock(SKEWS_MS[lastSkew]), node -> {
                node.skewClock(0);
                skewed = false;
            });
        }
    }

    /** The time server is wrong for a moment. Just after a skip, it would count as wrong for all the hours that were skipped. */
    private void leapAllClocks() {
        if (!skewed && world.msSinceSkip() > 2000 && world.nodes().stream().allMatch(SimulatedNode::ready)) {
            skewed = true;
            world.nodes().forEach(node -> node.skewClock(3 * DAY_MS));
            soon(() -> {
                world.nodes().forEach(node -> node.skewClock(0));
                skewed = false;
            });
        }
    }

    private void lowDisk() {
        forAWhile(node -> node.setDiskLow(true), node -> node.setDiskLow(false));
    }

    private void forAWhile(Consumer<SimulatedNode> begin, Consumer<SimulatedNode> end) {
        SimulatedNode node = anyNode();
        begin.accept(node);
        soon(() -> end.accept(node));
    }

    private void soon(Runnable task) {
        scheduler.after(random.nextInt(random.chance(0.2) ? 12_000 : usualLengthMs), task);
    }

    private SimulatedNode anyNode() {
        return scene != null && random.chance(0.5) ? scene : pick(world.nodes());
    }

    private <T> T pick(List<T> from) {
        return random.pick(from);
    }

    private PartDice dice(String part) {
        return scheduler.dice("faults: " + part);
    }
}
