package clickledger.core.mending;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.clicks.ids.DecidedSegment;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.Rejudging;
import clickledger.core.clicks.verdicts.UnseenBatch;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Done;
import clickledger.core.replica.ReplicaContext;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;

/**
 * Compares what a replica's verdict histories say of one period with the recount. If they differ, it looks for the wrong ones, first
 * quickly and then thoroughly. Verdicts of which the recount's digest can't tell are always judged again.
 */
final class VerdictCheck {
    private static final int SUSPECTS_A_BATCH = 10_000;

    /** After a backfill, a search for thousands of unknown ids takes minutes, and dashboards wait for the same threads. */
    private static final int UNSEEN_A_STEP = 100;

    /** Each takes about 1 KB of the heap until its batch has read the locators. */
    private static final int UNSEEN_A_BATCH = 30_000;

    private final Mendable shard;
    private final Billed billed;
    private final CheckSteps steps;
    private final VerdictPages pages;
    private final HistoryMender mender;
    private final long firstStampMs;
    private final long firstPosition;
    private final long cutPosition;
    private VoidsDigest digest = VoidsDigest.ZERO;
    private UnseenBatch unseen = new UnseenBatch();

    VerdictCheck(ReplicaContext context, Mendable shard, Billed billed) {
        this.shard = shard;
        this.billed = billed;
        steps = new CheckSteps(context.loop());
        pages = new VerdictPages(shard, steps);
        mender = new HistoryMender(context, shard, billed);
        boolean backfills = shard.segments(billed.firstStampMs(), billed.cutMs()).stream()
                .anyMatch(segment -> segment.info().backfilled() != null);
        long waitMs = backfills ? ClickRules.BACKFILL_WAIT_MS : ClickRules.VOID_WAIT_MS;
        firstStampMs = billed.firstStampMs() - waitMs;
        List<DecidedSegment> segments = shard.segments(firstStampMs, billed.cutMs());
        firstPosition = segments.isEmpty() ? 0 : segments.getFirst().info().firstPosition();
        cutPosition = segments.isEmpty() ? 0 : segments.getLast().info().endPosition();
    }

    /**
     * Tells whether the histories agree with the recount in the end, as far as they can show it.
     *
     * @param clicksChanged then verdicts since the cut may have been misled too, which no digest shows yet
     */
    CompletableFuture<Boolean> run(long recounted, boolean clicksChanged) {
        return (clicksChanged ? completedFuture(false) : agrees(recounted))
                .thenCompose(agrees -> agrees ? mendUnseen() : mend(Rejudging::suspects, recounted))
                .thenCompose(agrees ->
                        agrees || !digest.isWhole() ? completedFuture(true) : mend((_, rows) -> idsOf(rows), recounted))
                .thenApply(agrees -> agrees || !mender.judgedAll() || lacksVerdicts());
    }

    /** If the check is weeks late, a void that waited for one of the period's backfills may have left the index. */
    private boolean lacksVerdicts() {
        return firstStampMs < shard.stampMs() - IdIndex.HISTORY_MS;
    }

    private CompletableFuture<Boolean> agrees(long recounted) {
        digest = VoidsDigest.ZERO;
        return pages.each(
                        firstPosition,
                        cutPosition,
                        (moment, rows) -> steps.read(() -> VoidsDigest.of(rows, moment::story, billed))
                                .thenAccept(part -> digest = digest.plus(part)))
                .thenApply(_ -> digest.sum() == recounted && digest.isSound());
    }

    /** The digest agrees, and such a mend changes none of its terms. */
    private CompletableFuture<Boolean> mendUnseen() {
        return pages.each(
                        firstPosition,
                        cutPosition,
                        (moment, rows) -> steps.read(() -> moment.unseen(rows.stream()
                                        .filter(row -> row.stampMs() >= billed.startMs())
                                        .toList()))
                                .thenCompose(this::gather))
                .thenCompose(_ -> mendGathered())
                .thenApply(_ -> true);
    }

    private CompletableFuture<?> gather(List<VerdictRow> verdicts) {
        UnseenBatch batch = unseen;
        return steps.inTurn(
                        verdicts.stream()
                                .gather(Gatherers.windowFixed(UNSEEN_A_STEP))
                                .toList(),
                        some -> {
                            Rejudging moment = shard.rejudging();
                            return steps.read(() -> {
                                batch.add(moment, some);
                                return Done.DONE;
                            });
                        })
                .thenCompose(_ -> batch.size() < UNSEEN_A_BATCH ? completedFuture(Done.DONE) : mendGathered());
    }

    private CompletableFuture<Done> mendGathered() {
        UnseenBatch batch = unseen;
        unseen = new UnseenBatch();
        if (batch.size() == 0) {
            return completedFuture(Done.DONE);
        }
        return steps.repeat(() -> {
                    IdHistory current = shard.rejudging().rows();
                    return steps.read(() -> batch.step(current));
                })
                .thenCompose(_ -> steps.read(batch::suspects))
                .thenCompose(suspects -> steps.inTurn(
                        suspects.stream()
                                .distinct()
                                .gather(Gatherers.windowFixed(SUSPECTS_A_BATCH))
                                .toList(),
                        mender::mend));
    }

    private CompletableFuture<Boolean> mend(
            BiFunction<Rejudging, List<VerdictRow>, Collection<String>> suspectsAmong, long recounted) {
        Set<String> suspects = new LinkedHashSet<>();
        return pages.each(
                        firstPosition,
                        shard.rejudging().now().position(),
                        (moment, rows) -> collect(() -> suspectsAmong.apply(moment, rows), suspects))
                .thenCompose(_ -> mender.mend(List.copyOf(suspects)))
                .thenCompose(_ -> agrees(recounted));
    }

    /** Adds to the suspects, and mends them once they fill a batch. */
    private CompletableFuture<?> collect(Callable<Collection<String>> search, Set<String> suspects) {
        return steps.read(search).thenCompose(found -> {
            suspects.addAll(found);
            return suspects.size() < SUSPECTS_A_BATCH
                    ? completedFuture(null)
                    : mender.mend(List.copyOf(suspects)).thenRun(suspects::clear);
        });
    }

    private static List<String> idsOf(List<VerdictRow> rows) {
        return rows.stream().map(row -> row.verdict().clickId()).toList();
    }
}
