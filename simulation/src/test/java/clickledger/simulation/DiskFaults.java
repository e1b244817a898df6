package clickledger.simulation;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Node;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What happens to disks. A node whose disk has been harmed is unsound until it serves again with nothing damaged, and no more
 * nodes are unsound at a time than the product promises to survive.
 */
final class DiskFaults {

    private final World world;
    private final Scheduler scheduler;
    private final boolean moving;
    private final int maxUnsound;
    private final Consumer<Runnable> soon;
    private final Map<Node, BooleanSupplier> unsound = new LinkedHashMap<>();

    /** What is to be undone before the node is started for the last time. */
    private final List<Runnable> undoings = new ArrayList<>();

    /** Whether the harm under way is one that only the other nodes' marks can reveal, so that those must last. */
    private boolean needsWitnesses;

    private boolean healed;

    /** If replicas move too, there is less room for lost disks. */
    DiskFaults(World world, boolean moving, Consumer<Runnable> soon) {
        this.world = world;
        this.moving = moving;
        maxUnsound = moving ? 1 : (world.nodes().size() - 1) / 2;
        this.soon = soon;
        scheduler = world.scheduler();
    }

    List<Consumer<Node>> all() {
        return List.of(
                this::empty,
                this::replaceMachine,
                this::replaceMachineThatLivesOn,
                this::putBackOldCopy,
                this::putBackOldMachine,
                this::mountLate,
                this::mountAllLate,
                this::flipBit,
                this::failReads,
                this::fill,
                this::falter);
    }

    void heal() {
        healed = true;
        List.copyOf(undoings).forEach(this::undo);
    }

    /** Whether every harm has been mended. */
    boolean isOver() {
        unsound.entrySet()
                .removeIf(harmed -> harmed.getKey().ready()
                        && world.groups().stream().allMatch(group -> group.countsOnlyOnPresent(harmed.getKey()))
                        && harmed.getValue().getAsBoolean());
        needsWitnesses &= !unsound.isEmpty();
        return unsound.isEmpty();
    }

    private void empty(Node node) {
        harm(node, () -> node.mount(node.newDisk(), node.configDisk()));
    }

    /** Before the founding, the nodes would disagree on its first disk for ever, and the cluster would have to be created anew. */
    private void replaceMachine(Node node) {
        if (world.groups().stream().anyMatch(Group::hasHadLeader)) {
            harm(node, () -> node.mount(node.newDisk(), node.newDisk()));
        }
    }

    /** The harm is over only once the old machine has learned that it no longer counts. */
    private void replaceMachineThatLivesOn(Node node) {
        if (world.groups().stream().anyMatch(Group::hasHadLeader) && mayHarm(node)) {
            Node old = node.replace();
            CompletableFuture<Roster> announced = announce(node);
            unsound.put(node, () -> {
                boolean over = announced.isDone() && old.isShutOut();
                if (over) {
                    old.crash();
                }
                return over;
            });
            soon.accept(node::start);
            soon.accept(() -> boot(old));
        }
    }

    private CompletableFuture<Roster> announce(Node successor) {
        var member = world.roster().seat(successor.id()).member();
        RosterChange change = new RosterChange.Readdress(
                member.id(), member.peerAddress(), member.url(), null, successor.generation());
        return world.outside().callLeader(ShardId.CONTROL, change, 1000).exceptionallyCompose(_ -> announce(successor));
    }

    /** Its disk may be full for a while. */
    private void boot(Node machine) {
        machine.start();
        if (!machine.running()) {
            soon.accept(() -> boot(machine));
        }
    }

    /**
     * Its marks stay as they are. A power cut could take them back too, by up to a second, and if the peers that know better lose power
     * at that moment, nothing can tell that the disk is old.
     */
    private void putBackOldCopy(Node node) {
        if (!unsound.containsKey(node)) {
            SimulatedDisk old = node.dataDisk().copy();
            soon.accept(() -> {
                if (node.ready()) {
                    harm(node, () -> node.promises().putBackDisk(old));
                }
            });
        }
    }

    /** Its marks go back too. Once replicas move or machines are replaced, it could meet a node that knows nothing of it. */
    private void putBackOldMachine(Node node) {
        if (!moving && node.ready() && !unsound.containsKey(node)) {
            SimulatedDisk oldData = node.dataDisk().copy();
            SimulatedDisk oldConfig = node.configDisk().copy();
            soon.accept(() -> {
                if (!healed
                        && isOver()
                        && world.nodes().stream().allMatch(any -> any.ready() && any.generation() == 0)
                        && node.promises().putBackMachine(oldData, oldConfig)) {
                    needsWitnesses = true;
                    unsound.put(node, () -> !node.promises().runsOutdatedLog());
                    soon.accept(node::start);
                }
            });
        }
    }

    /** It starts once without its data volume. */
    private void mountLate(Node node) {
        if (mayHarm(node)) {
            startWithoutVolume(node);
        }
    }

    /** Those that come back last may find their empty disks swapped in, and so count as lost. */
    private void mountAllLate(Node any) {
        if (!moving && isOver() && world.nodes().stream().allMatch(Node::ready)) {
            world.nodes().forEach(Node::crash);
            world.nodes().forEach(this::startWithoutVolume);
        }
    }

    private void startWithoutVolume(Node node) {
        SimulatedDisk volume = node.dataDisk();
        node.mount(node.newDisk(), node.configDisk());
        node.start();
        unsound.put(node, () -> node.dataDisk().equals(volume));
        later(() -> {
            node.mount(volume, node.configDisk());
            node.start();
        });
    }

    private void flipBit(Node node) {
        damage(node, path -> node.dataDisk().flipBit(path));
    }

    private void failReads(Node node) {
        damage(node, path -> node.dataDisk().makeUnreadable(path));
    }

    /** The harm lasts until the file has been replaced or deleted, or no replica needs it. */
    private void damage(Node node, Consumer<String> harm) {
        List<String> paths = node.dataDisk().paths(".*").stream()
                .filter(path -> node.dataDisk().sizeBytes(path) > 0)
                .toList();
        if (!paths.isEmpty() && mayHarm(node)) {
            String path = paths.get(scheduler.random().nextInt(paths.size()));
            node.trace("has " + path + " damaged");
            node.expectDamage();
            byte[] sound = node.dataDisk().peek(path);
            harm.accept(path);
            unsound.put(node, () -> false);
            // A start reads the logs through, and the scrubber the rest.
            later(() -> {
                node.crash();
                node.start();
                unsound.put(
                        node,
                        () -> (!path.endsWith(".parquet") || node.holdsOrLacks(path, sound))
                                && world.groups().stream()
                                        .map(group -> group.on(node.id()).disk())
                                        .allMatch(disk -> disk.checkpoint() == null || disk.isWhole()));
            });
        }
    }

    /** A full disk loses nothing, so it may hit any number of nodes. */
    private void fill(Node node) {
        SimulatedDisk disk = scheduler.chance(0.8) ? node.dataDisk() : node.configDisk();
        node.trace("has a full disk");
        node.expectDiskErrors();
        disk.setFull(true);
        later(() -> {
            disk.setFull(false);
            node.start();
        });
    }

    private void falter(Node node) {
        node.trace("has a disk that falters");
        node.expectDiskErrors();
        node.setDiskFaltering(0.05);
        later(() -> {
            node.setDiskFaltering(0);
            node.start();
        });
    }

    private void harm(Node node, Runnable harm) {
        if (mayHarm(node)) {
            harm.run();
            unsound.put(node, () -> true);
            soon.accept(node::start);
        }
    }

    private boolean mayHarm(Node node) {
        return !healed && (isOver() || (!needsWitnesses && unsound.size() < maxUnsound && !unsound.containsKey(node)));
    }

    private void later(Runnable undoing) {
        undoings.add(undoing);
        soon.accept(() -> undo(undoing));
    }

    private void undo(Runnable undoing) {
        if (undoings.remove(undoing)) {
            undoing.run();
        }
    }
}
