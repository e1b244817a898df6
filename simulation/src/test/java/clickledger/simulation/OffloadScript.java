package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.blob.FolderBlobStore;
import clickledger.cluster.files.offload.OffloadStore;
import clickledger.cluster.files.offload.OffloadStores;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.offload.Offloader;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Sha256;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.SimulatedBuckets;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster that has two buckets, and a test in the place of its offloader's thread. */
final class OffloadScript implements SimulatedBuckets {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();
    private static final int AGE_DAYS = 66;

    final FaultSchedule schedule;
    final World world;
    final Inspector inspector;
    final SplittableRandom random;

    /** What each address holds. */
    final Map<String, SimulatedDisk> disks = new TreeMap<>();

    final List<String> failures = new ArrayList<>();

    /** Of the calls to a bucket. */
    double failingShare;

    /** Runs around each of an offloader's calls to a bucket. */
    Runnable pause = () -> {};

    /** Between a leader and each bucket. */
    UnaryOperator<BlobStore> leadersView = UnaryOperator.identity();

    private final Map<String, byte[]> heldTwice = new HashMap<>();

    OffloadScript(long seed, Setup setup) {
        this(seed, setup, UnaryOperator.identity());
    }

    private OffloadScript(long seed, Setup setup, UnaryOperator<Replica.Factory> replicas) {
        schedule = new FaultSchedule(seed, setup, replicas);
        world = schedule.world();
        inspector = new Inspector(world);
        random = world.scheduler().random().split();
        disks.put("far", new SimulatedDisk(random.split()));
        disks.put("near", new SimulatedDisk(random.split()));
        world.offloadTo(this);
    }

    @Override
    public OffloadStores of(SimulatedNode node) {
        return stores(() -> {}, UnaryOperator.identity());
    }

    @Override
    public Optional<byte[]> heldTwice(ShardId shard, String name) {
        String folder = shard.kind() == ShardId.Kind.CLICK ? "archive" : shard.toString();
        return Optional.ofNullable(heldTwice.computeIfAbsent(folder + "/" + name, _ -> {
            List<byte[]> copies = disks.values().stream()
                    .distinct()
                    .flatMap(disk -> soundCopy(disk, folder, name).stream())
                    .toList();
            return copies.size() == 2 ? copies.getFirst() : null;
        }));
    }

    /** Some days of traffic, and then enough sealed ones for those to be due. */
    void age(int steps) {
        schedule.work(steps, 3);
        schedule.time().advanceTo(schedule.sealAll() + AGE_DAYS * DAY_MS);
        schedule.sealAll();
    }

    /** As a new leader has it. Traffic goes on while it waits. */
    Offloader newOffloader() {
        SimulatedBackupSource cluster = new SimulatedBackupSource(schedule, 0);
        return new Offloader(
                cluster,
                cluster::askControl,
                stores(() -> pause.run(), leadersView),
                Duration.ofDays(1),
                LedgerLimits.TINY,
                random.nextLong());
    }

    /** Says whether there may be more to do. */
    boolean advance(Offloader offloader) {
        try {
            return offloader.advance();
        } catch (IOException | DamagedFileException | CancellationException e) {
            failures.add(e.getMessage());
            world.scheduler().runFor(1000);
            return true;
        }
    }

    void offloadAll() {
        Offloader offloader = newOffloader();
        for (int steps = 0; advance(offloader); steps++) {
            assertThat(steps).as(() -> "it never ends: " + failures).isLessThan(100);
        }
    }

    /** As a node does when neither bucket gives it the file. */
    void reportLost(ShardId shard, FileRef file) {
        Offloader.reportLost(
                new SimulatedBackupSource(schedule, 0)::askControl, List.of(new Offloaded.LostFile(shard, file)));
    }

    Offloaded state() {
        return inspector.ask(ShardId.CONTROL, new Offloaded.Read());
    }

    /** The replicas' copies of what the control shard calls offloaded, but for those that a later day needs too. */
    List<String> copiesLeft() {
        Offloaded state = state();
        List<String> left = new ArrayList<>();
        for (Group group : world.groups()) {
            for (SimulatedMember member : group.members()) {
                FileStore files = member.disk().files();
                Map<Boolean, List<FileRef>> byCover = Stream.ofNullable(
                                member.disk().checkpoint())
                        .flatMap(checkpoint -> checkpoint.files().stream())
                        .collect(Collectors.partitioningBy(
                                listed -> state.covers(group.shard(), listed),
                                Collectors.flatMapping(
                                        listed -> CheckpointPart.isPart(listed)
                                                ? CheckpointPart.namedBy(files, listed).stream()
                                                : Stream.of(listed),
                                        Collectors.toList())));
                byCover.get(true).stream()
                        .filter(file -> !byCover.get(false).contains(file) && files.exists(file.name()))
                        .forEach(file -> left.add(member.node().id() + "/" + group.shard() + "/" + file.name()));
            }
        }
        return left;
    }

    void awaitEviction() {
        for (int waits = 0; !copiesLeft().isEmpty(); waits++) {
            assertThat(waits).as(() -> "these stay: " + copiesLeft()).isLessThan(30);
            world.scheduler().runFor(2000);
        }
    }

    private OffloadStores stores(Runnable around, UnaryOperator<BlobStore> view) {
        return new OffloadStores(disks.keySet().stream()
                .map(address -> new OffloadStore(
                        address,
                        () -> view.apply(new SimulatedBucket(
                                new FolderBlobStore(disks.get(address), _ -> "drafts"),
                                around,
                                () -> random.nextDouble() < failingShare))))
                .toList());
    }

    /** Each key has the start of its content's hash. */
    private static Optional<byte[]> soundCopy(SimulatedDisk disk, String folder, String name) {
        try {
            return disk.list(folder).stream()
                    .filter(key -> key.endsWith(name)
                            && key.contains(Sha256.hex(List.of(disk.peek(folder + "/" + key)))
                                    .substring(0, 16)))
                    .map(key -> disk.peek(folder + "/" + key).clone())
                    .findAny();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
