package clickledger.simulation;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.PartDice;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What happens to disks. A node whose disk has been harmed is unsound until it serves again with nothing damaged, and no more
 * nodes are unsound at a time than the product promises to survive.
 */
final class DiskFaults {
    private static final String LOG_FILES = ".*/log/.*";

    private static final long STATUS_POLL_MS = 50;
    private static final long MENDED_POLL_MS = 1000;

    private final World world;
    private final Scheduler scheduler;
    private final PartDice dice;
    private final boolean moving;
    private final int maxUnsound;
    private final Consumer<Runnable> soon;
    private final TrustingOperator operator;
    private final Map<SimulatedNode, BooleanSupplier> unsound = new LinkedHashMap<>();

    /** Each node's data disk at earlier times, for as long as it keeps the marks that show them to be old. */
    private final Map<SimulatedNode, List<SimulatedDisk>> copies = new LinkedHashMap<>();

    /** The nodes whose marks are sure to name each log that they vote with. */
    private final Set<SimulatedNode> marked = new HashSet<>();

    /** What is to be undone before the node is started for the last time. */
    private final List<Runnable> undoings = new ArrayList<>();

    /** Whether the harm under way is one that only the other nodes' marks can reveal, so that those must last. */
    private boolean needsWitnesses;

    private boolean healed;
    private boolean holdsImage;
    private int putBacks;

    /** If replicas move too, there is less room for lost disks. */
    DiskFaults(World world, boolean moving, Consumer<Runnable> soon) {
        this.world = world;
        this.moving = moving;
        maxUnsound = moving ? 1 : (world.nodes().size() - 1) / 2;
        this.soon = soon;
        scheduler = world.scheduler();
        dice = scheduler.dice("disk faults");
        operator = new TrustingOperator(world, unsound::containsKey, node -> !marked.contains(node));
    }

    List<Consumer<SimulatedNode>> all() {
        return List.of(
                this::empty,
                this::replaceMachine,
                this::replaceMachineThatLivesOn,
                this::putBackOldCopy,
                this::putBackOldMachine,
                this::mountLate,
                this::mountAllLate,
                this::flipBit,
                this::loseLogWrite,
                this::failReads,
                this::failReadsInPlace,
                this::failAllReadsForAWhile,
                this::fill,
                this::falter);
    }

    /** Ends a node's excuses once its disk is sound again. */
    void watch() {
        scheduler.after(MENDED_POLL_MS, () -> {
            var _ = isOver();
            trustWhereNeeded();
            world.nodes().stream()
                    .filter(node -> !unsound.containsKey(node))
                    .forEach(SimulatedNode::endExcusesIfMended);
            watch();
        });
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
                        && !lacksOldFiles(harmed.getKey())
                        && harmed.getValue().getAsBoolean());
        needsWitnesses &= !unsound.isEmpty();
        return unsound.isEmpty();
    }

    /** A node answers for no lost log that its marks lack, so a bare majority that reboots meanwhile needs an operator's true word. */
    private void trustWhereNeeded() {
        world.nodes().stream()
                .filter(node -> !unsound.containsKey(node) && node.ready())
                .forEach(marked::add);
        operator.look();
    }

    void empty(SimulatedNode node) {
        harm(node, () -> node.mount(node.newDisk(), node.configDisk()));
    }

    /** Before the founding, the nodes would disagree on its first disk for ever, and the cluster would have to be created anew. */
    private void replaceMachine(SimulatedNode node) {
        if (world.groups().stream().anyMatch(Group::hasHadLeader)) {
            harm(node, () -> {
                copies.remove(node);
                node.mount(node.newDisk(), node.newDisk());
                marked.remove(node);
            });
        }
    }

    /** The harm is over only once the old machine has learned that it no longer counts. */
    private void replaceMachineThatLivesOn(SimulatedNode node) {
        if (world.groups().stream().anyMatch(Group::hasHadLeader) && mayHarm(node)) {
            copies.remove(node);
            SimulatedNode old = node.replace();
            marked.remove(node);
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

    private CompletableFuture<Roster> announce(SimulatedNode successor) {
        var member = world.roster().seat(successor.id()).member();
        RosterChange change = new RosterChange.Readdress(
                member.id(), member.peerAddress(), member.url(), null, successor.generation());
        return world.outside().callLeader(ShardId.CONTROL, change, 1000).exceptionallyCompose(_ -> announce(successor));
    }

    /** Its disk may be full for a while. */
    private void boot(SimulatedNode machine) {
        machine.start();
        if (!machine.running()) {
            soon.accept(() -> boot(machine));
        }
    }

    /**
     * Its marks stay as they are. A power cut could take them back too, by up to a second, and if the peers that know better lose power
     * at that moment, nothing can tell that the disk is old.
     */
    private void putBackOldCopy(SimulatedNode node) {
        for (SimulatedNode any : world.nodes()) {
            if (!unsound.containsKey(any)) {
                copies.computeIfAbsent(any, _ -> new ArrayList<>())
                        .add(any.dataDisk().copy());
            }
        }
        soon.accept(() -> {
            List<SimulatedDisk> own = copies.getOrDefault(node, List.of());
            if (node.ready() && !own.isEmpty()) {
                SimulatedDisk old = dice.chance(0.5) ? own.getLast() : own.getFirst();
                harm(node, () -> node.promises().putBackDisk(old.copy()));
            }
        });
    }

    /** Its marks go back too. Once replicas move or machines are replaced, it could meet a node that knows nothing of it. */
    private void putBackOldMachine(SimulatedNode node) {
        if (!moving && node.ready() && !unsound.containsKey(node)) {
            SimulatedDisk oldData = node.dataDisk().copy();
            SimulatedDisk oldConfig = node.configDisk().copy();
            soon.accept(() -> {
                if (!healed
                        && isOver()
                        && world.nodes().stream().allMatch(any -> any.ready() && any.generation() == 0)
                        && node.promises().putBackMachine(oldData, oldConfig, true)) {
                    copies.remove(node);
                    needsWitnesses = true;
                    unsound.put(node, () -> !node.promises().runsOutdatedLog());
                    soon.accept(node::start);
                }
            });
        }
    }

    /**
     * Aims at a fork. While the image is fresh a minority falls behind, and when the machine comes back from it, most of those that
     * know better are cut off.
     */
    void putBackUnwitnessed(SimulatedNode node) {
        if (holdsImage || !isOver() || !node.ready()) {
            return;
        }
        holdsImage = true;
        SimulatedDisk config = node.configDisk();
        SimulatedDisk oldData = node.dataDisk().copy();
        SimulatedDisk oldConfig = config.copy();
        List<SimulatedNode> others = new ArrayList<>(world.nodes());
        others.remove(node);
        Collections.shuffle(others, dice);
        int behind = others.size() / 2;
        others.subList(0, behind).forEach(world.network()::isolate);
        soon.accept(() -> {
            holdsImage = false;
            world.network().heal();
            if (!healed
                    && isOver()
                    && config.equals(node.configDisk())
                    && node.promises().putBackMachine(oldData, oldConfig, false)) {
                others.subList(behind, others.size()).stream()
                        .filter(_ -> dice.chance(0.8))
                        .forEach(world.network()::isolate);
                copies.remove(node);
                needsWitnesses = true;
                putBacks++;
                if (moving) {
                    marked.remove(node);
                }
                unsound.put(node, node.promises()::isVouchedForByAll);
                node.start();
                soon.accept(world.network()::heal);
            }
        });
    }

    /** How often {@link #putBackUnwitnessed} has gone through. */
    int putBacks() {
        return putBacks;
    }

    /** It starts once without its data volume. */
    private void mountLate(SimulatedNode node) {
        if (mayHarm(node)) {
            startWithoutVolume(node);
        }
    }

    /** Those that come back last may find their empty disks swapped in, and so count as lost. */
    private void mountAllLate(SimulatedNode any) {
        if (!moving && isOver() && world.nodes().stream().allMatch(SimulatedNode::ready)) {
            world.nodes().forEach(SimulatedNode::crash);
            world.nodes().forEach(this::startWithoutVolume);
        }
    }

    private void startWithoutVolume(SimulatedNode node) {
        SimulatedDisk volume = node.dataDisk();
        node.mount(node.newDisk(), node.configDisk());
        node.start();
        unsound.put(node, () -> node.dataDisk().equals(volume));
        later(() -> {
            node.mount(volume, node.configDisk());
            node.start();
        });
    }

    /** Whether the status would have nothing to say of its replicas. */
    static boolean isHealthy(SimulatedNode node) {
        return node.ready()
                && node.report().damagedFiles().isEmpty()
                && !node.report().checksFiles()
                && !lacksOldFiles(node);
    }

    private static boolean lacksOldFiles(SimulatedNode node) {
        return node.reports().stream().anyMatch(ReplicaReport::lacksOldFiles);
    }

    /** It gets an empty one, or a part of the old one's files. As an operator does, the next fault waits only for the status. */
    void changeColdDisk(SimulatedNode node) {
        List<SimulatedMember> replicas =
                world.groups().stream().map(group -> group.on(node.id())).toList();
        if (!mayHarm(node)
                || !replicas.stream()
                        .map(SimulatedMember::disk)
                        .allMatch(disk -> disk.checkpoint() == null || disk.isWhole())) {
            return;
        }
        node.trace("gets another cold disk");
        node.crash();
        double share = dice.chance(0.5) ? 1 : 0.2;
        List<String> lost = replicas.stream()
                .flatMap(DiskFaults::coldFiles)
                .filter(_ -> dice.chance(share))
                .toList();
        node.expectDamagedFilesAt(lost);
        lost.forEach(node.dataDisk()::takeTargetAway);
        unsound.put(node, () -> false);
        node.setScrubsSlowly(true);
        awaitStatus(node, replicas);
        soon.accept(node::start);
    }

    private void awaitStatus(SimulatedNode node, List<SimulatedMember> replicas) {
        if (!isHealthy(node)) {
            scheduler.after(STATUS_POLL_MS, () -> awaitStatus(node, replicas));
            return;
        }
        scheduler.check(
                replicas.stream()
                        .filter(SimulatedMember::serving)
                        .flatMap(DiskFaults::coldFiles)
                        .allMatch(path -> node.dataDisk().sizeBytes(path) >= 0),
                Invariant.HEALTHY_IS_WHOLE,
                () -> "node " + node.id() + " seems healthy without its cold files");
        node.setScrubsSlowly(false);
        unsound.put(node, () -> true);
    }

    private static Stream<String> coldFiles(SimulatedMember replica) {
        return replica.disk()
                .checkpointedFiles()
                .map(FileRef::name)
                .filter(name -> replica.disk().offloaded(name).isEmpty())
                .filter(name -> replica.shard().kind() == ShardId.Kind.LEDGER
                        ? !name.endsWith(CheckpointPart.SUFFIX)
                        : name.endsWith(FileStore.ARCHIVE_SUFFIX))
                .map(name -> replica.shard() + "/files/" + name);
    }

    private void flipBit(SimulatedNode node) {
        damage(node, victims(node), node.dataDisk()::flipBit);
    }

    /** A synced sector holds what it did before: zeros, or the records of a file that was recycled. */
    private void loseLogWrite(SimulatedNode node) {
        damage(node, node.dataDisk().randomFile(".*/log/log_.*\\.v2").stream().toList(), path -> {
            if (!node.dataDisk().loseWrite(path)) {
                node.promises().mayLoseTail(path);
            }
        });
    }

    private void failReads(SimulatedNode node) {
        damage(node, victims(node), path -> node.dataDisk().makeUnreadable(path));
    }

    /** A log that is set aside is then readable, and fails again if it is taken back. */
    private void failReadsInPlace(SimulatedNode node) {
        damage(node, node.dataDisk().randomFile(LOG_FILES).stream().toList(), node.dataDisk()::makeUnreadableInPlace);
    }

    /** As when a storage network fails. All that was stored comes back, so it may hit every node. */
    private void failAllReadsForAWhile(SimulatedNode any) {
        if (!healed && !moving && isOver() && world.nodes().stream().allMatch(SimulatedNode::ready)) {
            String pattern = dice.chance(0.5) ? LOG_FILES : ".*";
            for (SimulatedNode node : world.nodes()) {
                node.trace("cannot read " + pattern);
                node.crash();
                node.expectDamage();
                butTheArrival(node.dataDisk().paths(pattern)).forEach(node.dataDisk()::makeUnreadable);
                node.start();
                unsound.put(node, () -> false);
                later(() -> {
                    node.trace("can read again");
                    node.dataDisk().mendSectors();
                    unsound.put(node, () -> true);
                });
            }
        }
    }

    /** Any file, the newest of a log, or all in a folder. */
    private List<String> victims(SimulatedNode node) {
        SimulatedDisk disk = node.dataDisk();
        int kind = dice.nextInt(4);
        return disk.randomFile(kind == 0 ? LOG_FILES : ".*")
                .map(path -> {
                    String folder = path.substring(0, path.lastIndexOf('/') + 1);
                    List<String> siblings = disk.paths(Pattern.quote(folder) + "[^/]*").stream()
                            .filter(other -> disk.sizeBytes(other) > 0)
                            .toList();
                    return switch (kind) {
                        case 0 -> List.of(siblings.getLast());
                        case 1 -> siblings;
                        default -> List.of(path);
                    };
                })
                .map(DiskFaults::butTheArrival)
                .orElse(List.of());
    }

    /** Damage to that note counts as a move, after which a word waits five minutes. No schedule has the patience for that. */
    private static List<String> butTheArrival(List<String> paths) {
        return paths.stream().filter(path -> !path.equals("arrival")).toList();
    }

    /** The harm lasts until the files have been replaced or deleted, or no replica needs them. */
    private void damage(SimulatedNode node, List<String> paths, Consumer<String> harm) {
        if (paths.isEmpty() || !mayHarm(node)) {
            return;
        }
        node.trace("has " + paths + " damaged");
        node.expectDamageAt(paths);
        // A carried file is needed only once a checkpoint names it, and is then awaited with that.
        Map<String, byte[]> archive = paths.stream()
                .filter(path -> path.endsWith(".parquet") && !path.contains("_carried-"))
                .collect(Collectors.toMap(path -> path, node.dataDisk()::peek));
        paths.forEach(harm);
        unsound.put(node, () -> false);
        if (dice.chance(0.3)) {
            node.crash();
        }
        // A start reads the logs through, and the scrubber the rest.
        later(() -> {
            node.crash();
            node.start();
            unsound.put(
                    node,
                    () -> archive.entrySet().stream()
                                    .allMatch(file -> node.holdsOrLacks(file.getKey(), file.getValue())
                                            || isCheckpointed(node, file.getKey())
                                            || ownsNothing(file.getKey()))
                            && world.groups().stream()
                                    .map(group -> group.on(node.id()).disk())
                                    .allMatch(disk -> disk.checkpoint() == null || disk.isWhole()));
        });
    }

    /** A child whose plan was called off keeps what it has copied, and needs none of it. */
    private boolean ownsNothing(String path) {
        return world.roster().growthOrNone().founded().stream()
                        .anyMatch(unborn -> path.startsWith(unborn.shard() + "/"))
                && world.roster().growthOrNone().plan() == null;
    }

    /** Such a file must match its checkpoint. The bytes from before the damage may be those of a rejected file of that name. */
    private boolean isCheckpointed(SimulatedNode node, String path) {
        return world.groups().stream()
                .map(group -> group.on(node.id()))
                .filter(replica -> replica.disk().isWhole())
                .anyMatch(replica -> replica.disk()
                        .checkpointedFiles()
                        .anyMatch(file -> path.equals(replica.shard() + "/files/" + file.name())));
    }

    /** A full disk loses nothing, so it may hit any number of nodes. */
    private void fill(SimulatedNode node) {
        SimulatedDisk disk = dice.chance(0.8) ? node.dataDisk() : node.configDisk();
        node.trace("has a full disk");
        node.expectDiskErrors();
        disk.setFull(true);
        later(() -> {
            disk.setFull(false);
            node.start();
        });
    }

    private void falter(SimulatedNode node) {
        node.trace("has a disk that falters");
        node.expectDiskErrors();
        node.setDiskFaltering(0.05);
        later(() -> {
            node.setDiskFaltering(0);
            node.start();
        });
    }

    private void harm(SimulatedNode node, Runnable harm) {
        if (mayHarm(node)) {
            harm.run();
            unsound.put(node, () -> true);
            soon.accept(node::start);
        }
    }

    private boolean mayHarm(SimulatedNode node) {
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
