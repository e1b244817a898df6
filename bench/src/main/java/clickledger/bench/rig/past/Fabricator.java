package clickledger.bench.rig.past;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.files.ColdProgress;
import clickledger.cluster.files.Seeding;
import clickledger.cluster.files.offload.OffloadStores;
import clickledger.cluster.files.offload.OffloadTier;
import clickledger.cluster.machine.LocalDisk;
import clickledger.core.clicks.ClickShardStatus.Counters;
import clickledger.core.clicks.SavedShard;
import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.io.FileRef;
import clickledger.core.io.Wire;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.ColdLinks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Gives a node that has never started a {@link Past}, as a restore would. Every node of a cluster gets the same bytes.
 * What is older than the node's {@code retention.hot} lies in its cold folder. Nothing is synced.
 */
public final class Fabricator {
    /** The past counts on buckets that have this mark. */
    public static final String BUCKET_MARK = "fabricated";

    private static final ShardId CLICKS = ShardId.click(0);
    private static final ShardId LEDGER = ShardId.ledger(0);
    private static final int THREADS = 2;

    private final Past past;
    private final NodeConfig config;
    private final Seeding seeding;
    private final int coldDays;

    /** With buckets, the stand-ins count as offloaded, though no bucket gets them. */
    private final Offloaded offloaded;

    private Fabricator(Past past, NodeConfig config) {
        this.past = past;
        this.config = config;
        seeding = new Seeding(config);
        coldDays = (int)
                (past.days() - config.settings().get(Setting.RETENTION_HOT).toDays());
        List<String> buckets = OffloadStores.of(config.settings()).addresses();
        offloaded = buckets.isEmpty()
                ? Offloaded.NONE
                : Offloaded.NONE
                        .withDaysThrough(past.period(past.firstRealDay() - 1))
                        .meeting(buckets.stream()
                                .map(bucket -> new Offloaded.Mark(bucket, BUCKET_MARK))
                                .toList())
                        .with(buckets, new Offloaded.Scrub(buckets, "", past.endMs(), List.of()));
    }

    public static void seed(Past past, NodeConfig config) throws IOException {
        new Fabricator(past, config).seed();
        // Only a cluster with an origin begins its logs behind checkpoints.
        config.definition()
                .continuing(
                        past.spec(), new ClusterDefinition.Origin(past.spec().clusterId(), "fabricated", null, null))
                .write(config.configDir());
    }

    /** Puts the files from before the real days where a backup would have them. The caller makes the shard's folder. */
    public static void backUpStandIns(Past past, Function<FileRef, Path> pathOf) throws IOException {
        new StandIns(past).linkCopies(past.days(), pathOf);
    }

    private void seed() throws IOException {
        seeding.begin(0);
        OffloadTier.seed(seeding.data(), offloaded);
        PlainFolder clicks = new PlainFolder(Files.createDirectories(seeding.filesFolder(CLICKS)));
        Path cold = coldFolder(CLICKS);
        StandIns standIns = new StandIns(past);
        try (ExecutorService pool = Executors.newFixedThreadPool(
                THREADS, Thread.ofPlatform().name("fabricate-", 0).factory())) {
            var real = CompletableFuture.supplyAsync(() -> new RealDays(past, clicks).write(), pool);
            var earlier = CompletableFuture.supplyAsync(() -> standIns.writeManifests(clicks), pool);
            Step.runSideBySide(
                    !offloaded.isEmpty()
                            ? List.of(this::bill)
                            : List.of(
                                    () -> standIns.linkHot(clicks.directory(), cold, coldDays),
                                    () -> standIns.linkCopies(coldDays, file -> cold.resolve(ColdLinks.coldName(file))),
                                    this::bill));
            installClicks(earlier.join(), real.join());
        }
        int moved = Math.clamp(coldDays, 0, past.firstRealDay());
        new ColdProgress(new LocalDisk(config.dataDir()), CLICKS)
                .write(new ColdProgress.Position(past.period(moved), past.firstSegment(moved)));
    }

    private void installClicks(List<ArchiveState.Day> earlier, RealDays.Result real) throws IOException {
        ArchiveState archive = new ArchiveState(
                Stream.concat(earlier.stream(), real.days().stream()).toList(), List.of());
        long verdicts = past.firstSegment(past.days());
        long attempts = past.endPosition() - verdicts;
        SavedShard state = SavedShard.idle(
                past.spec(),
                past.endMs(),
                (long) past.days() * BilledDays.RUNS_PER_DAY,
                new Counters(attempts, attempts, 0, 0, 0, verdicts, 0, 0, 0, 0),
                real.ids().state(),
                archive);
        seeding.install(
                CLICKS,
                Wire.encode(state),
                Stream.concat(real.ids().files().stream(), archive.files().stream())
                        .toList());
    }

    private void bill() throws IOException {
        Path hot = Files.createDirectories(seeding.filesFolder(LEDGER));
        BilledDays.Result billed = new BilledDays(
                        past,
                        new PlainFolder(hot),
                        new PlainFolder(Files.createDirectories(seeding.filesFolder(ShardId.CONTROL))))
                .write(coldDays, offloaded);
        Checkpoint ledger = billed.ledger();
        Path cold = coldFolder(LEDGER);
        for (FileRef file : billed.cold()) {
            Path moved = Files.move(hot.resolve(file.name()), cold.resolve(ColdLinks.coldName(file)));
            Files.createSymbolicLink(hot.resolve(file.name()), hot.relativize(moved));
        }
        seeding.install(LEDGER, ledger.state(), ledger.files());
        seeding.install(
                ShardId.CONTROL, billed.control().state(), billed.control().files());
    }

    private Path coldFolder(ShardId shard) throws IOException {
        return Files.createDirectories(config.coldDir().resolve(shard.toString()));
    }
}
