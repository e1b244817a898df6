package clickledger.simulation;

import static clickledger.simulation.world.Invariant.REVISIONS_ARE_ONLY_APPENDED;
import static clickledger.simulation.world.Invariant.SEAL_IS_EXACT_AND_FINAL;
import static clickledger.simulation.world.Invariant.WATERMARK_IS_TRUE;

import clickledger.core.ledger.CountReads.Counts;
import clickledger.core.ledger.CountReads.ReadCounts;
import clickledger.core.ledger.CountReads.Step;
import clickledger.core.ledger.CountReads.Window;
import clickledger.core.ledger.EntryReads.ReadEntries;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.TimeRange;
import clickledger.core.replica.Query;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.ListPeriods;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.sealing.Seal;
import clickledger.simulation.world.PartDice;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Dashboards and accountants. They check at once that a read never shows less than one that ended before it began, and
 * keep what they saw for the {@link LedgerAudit}.
 */
final class Readers {
    record SeenCounts(long advertiserId, long adId, Counts counts) {}

    /** The advertisers and their ads in {@code BorderTraffic}. */
    static final int ADVERTISERS = 4;

    static final int ADS = 2;
    static final Page EVERYTHING = Page.first(10_000);

    private static final long TIMEOUT_MS = 3000;
    private static final long TOLERATED_SKEW_MS = 2000;

    final List<SeenCounts> counts = new ArrayList<>();
    final Set<LedgerEntry> entries = new LinkedHashSet<>();
    final Map<Integer, Seal> seals = new TreeMap<>();

    private final World world;
    private final Scheduler scheduler;
    private final PartDice dice;
    private final PartDice gateways;
    private final Timekeeper time;
    private final Map<ShardId, Long> watermarks = new HashMap<>();
    private final Map<List<Long>, Long> revisions = new HashMap<>();

    Readers(World world, Timekeeper time) {
        this.world = world;
        this.time = time;
        scheduler = world.scheduler();
        dice = scheduler.dice("readers");
        gateways = scheduler.dice("readers' gateways");
    }

    void readSomething() {
        long advertiserId = 1L + dice.nextInt(ADVERTISERS);
        switch (dice.nextInt(6)) {
            case 0 -> readPeriods();
            case 1 ->
                read(
                        world.spec().initialMap().ledgerShardOf(advertiserId),
                        new ReadEntries(advertiserId, null, TimeRange.ALL, null, EVERYTHING),
                        answer -> entries.addAll(answer.entries()));
            default -> readCounts(advertiserId, 1 + dice.nextInt(ADS));
        }
    }

    /** Once from a replica that believes that it leads, and once as a dashboard does, through any node. */
    void readCounts(long advertiserId, long adId) {
        ShardId shard = world.spec().initialMap().ledgerShardOf(advertiserId);
        var _ = readCounts(advertiserId, adId, request -> world.outside().callLeader(shard, request, TIMEOUT_MS));
        var _ = readCountsThrough(gateways.pick(world.nodes()), advertiserId, adId);
    }

    CompletableFuture<Counts> readCountsThrough(SimulatedNode gateway, long advertiserId, long adId) {
        ShardId shard = world.spec().initialMap().ledgerShardOf(advertiserId);
        return readCounts(
                advertiserId,
                adId,
                request -> world.callThrough(gateway, shard, new Query<>("dashboard", request), TIMEOUT_MS));
    }

    private CompletableFuture<Counts> readCounts(
            long advertiserId, long adId, Function<ReadCounts, CompletableFuture<Counts>> way) {
        ShardId shard = world.spec().initialMap().ledgerShardOf(advertiserId);
        List<Long> ad = List.of(advertiserId, adId);
        long watermarkBefore = watermarks.getOrDefault(shard, Long.MIN_VALUE);
        long revisionsBefore = revisions.getOrDefault(ad, 0L);
        return way.apply(new ReadCounts(advertiserId, adId, TimeRange.ALL, Step.MINUTE, null, EVERYTHING))
                .thenApply(answer -> {
                    long watermarkMs = answer.watermarkMs();
                    long shown = answer.windows().stream()
                            .mapToLong(Window::revision)
                            .sum();
                    counts.add(new SeenCounts(advertiserId, adId, answer));
                    watermarks.merge(shard, watermarkMs, Math::max);
                    revisions.merge(ad, shown, Math::max);
                    scheduler.check(
                            watermarkMs >= watermarkBefore && watermarkMs <= time.latestMs() + TOLERATED_SKEW_MS,
                            WATERMARK_IS_TRUE,
                            () -> shard + " shows " + watermarkMs + " after " + watermarkBefore + ", at "
                                    + time.nowMs());
                    scheduler.check(
                            shown >= revisionsBefore,
                            REVISIONS_ARE_ONLY_APPENDED,
                            () -> "ad " + ad + " shows " + shown + " revisions after " + revisionsBefore);
                    return answer;
                });
    }

    void readPeriods() {
        Set<Integer> sealedBefore = Set.copyOf(seals.keySet());
        read(ShardId.CONTROL, new ListPeriods(0, EVERYTHING.limit()), page -> {
            for (PeriodStatus status : page.periods()) {
                Seal seal = status.seal();
                scheduler.check(
                        seal == null
                                ? !sealedBefore.contains(status.period())
                                : seal.equals(seals.computeIfAbsent(status.period(), _ -> seal)),
                        SEAL_IS_EXACT_AND_FINAL,
                        () -> seals.get(status.period()) + " became " + status);
            }
        });
    }

    private <R> void read(ShardId shard, Request<R> request, Consumer<R> then) {
        world.outside().callLeader(shard, request, TIMEOUT_MS).thenAccept(then);
    }
}
