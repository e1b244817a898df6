package clickledger.core.mending;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.clicks.ids.ExpiredRows;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.Moment;
import clickledger.core.clicks.verdicts.Rejudged;
import clickledger.core.clicks.verdicts.Rejudging;
import clickledger.core.io.Wire;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Judges all the verdicts of some ids again, and has the leader log the histories that come out otherwise. */
final class HistoryMender {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryMender.class);

    /** Bounds the memory of a batch. */
    private static final int MAX_VERDICTS = 50_000;

    /** The leader reads as many on its loop. */
    private static final int HISTORIES_AN_ENTRY = 500;

    /** For ids that gain rows while they are judged. */
    private static final int TRIES = 5;

    private static final long TIMEOUT_MS = 10_000;
    private static final long APPLY_POLL_MS = 100;

    private final ReplicaContext context;
    private final Mendable shard;
    private final Billed billed;
    private final CheckSteps steps;
    private final VerdictPages pages;
    private boolean judgedAll = true;

    HistoryMender(ReplicaContext context, Mendable shard, Billed billed) {
        this.context = context;
        this.shard = shard;
        this.billed = billed;
        steps = new CheckSteps(context.loop());
        pages = new VerdictPages(shard, steps);
    }

    /** Completes once this replica has applied the new histories. */
    CompletableFuture<Done> mend(List<String> clickIds) {
        return mend(clickIds, TRIES);
    }

    /** False once it has left an id as it is because rows that bear on it have left the index. */
    boolean judgedAll() {
        return judgedAll;
    }

    private CompletableFuture<Done> mend(List<String> clickIds, int triesLeft) {
        if (clickIds.isEmpty()) {
            return completedFuture(Done.DONE);
        }
        if (triesLeft == 0) {
            LOG.error(
                    "{} ids of {} gain rows too fast for their verdicts to be judged again",
                    clickIds.size(),
                    context.shard());
            return completedFuture(Done.DONE);
        }
        Set<String> wanted = Set.copyOf(clickIds);
        List<VerdictRow> rows = new ArrayList<>();
        long scannedTo = shard.rejudging().now().position();
        return gather(wanted, 0, scannedTo, rows).thenCompose(_ -> {
            // The long scan is over. What came meanwhile is little, so this moment is still recent when the leader
            // hears of it.
            Rejudging moment = shard.rejudging();
            billed.requireKeptAt(moment.now().stampMs());
            return gather(wanted, scannedTo, moment.now().position(), rows)
                    .thenCompose(_ -> rows.size() > MAX_VERDICTS
                            ? mendByHalves(clickIds, rows, triesLeft)
                            : steps.read(() -> moment.judge(rows))
                                    .thenCompose(judgement ->
                                            sure(judgement, moment.rows().expired()))
                                    .thenCompose(right -> store(right, moment.now()))
                                    .thenCompose(outdated -> mend(outdated, triesLeft - 1)));
        });
    }

    private CompletableFuture<Done> gather(
            Set<String> clickIds, long fromPosition, long endPosition, List<VerdictRow> into) {
        return pages.each(fromPosition, endPosition, (_, page) -> {
            if (into.size() <= MAX_VERDICTS) {
                page.stream()
                        .filter(row -> clickIds.contains(row.verdict().clickId()))
                        .forEachOrdered(into::add);
            }
            return completedFuture(Done.DONE);
        });
    }

    /** A history tells only so many verdicts, and for so long. Only the archive can show that a draft lacks none. */
    private CompletableFuture<List<Rejudged>> sure(Rejudging.Judgement judgement, ExpiredRows archive) {
        judgedAll &= judgement.unknown().isEmpty();
        Map<String, Rejudging.Draft> drafts = new LinkedHashMap<>();
        judgement.differing().forEach(draft -> drafts.put(draft.history().clickId(), draft));
        if (drafts.isEmpty()) {
            return completedFuture(List.of());
        }
        long sinceMs = drafts.values().stream()
                .mapToLong(Rejudging.Draft::sinceMs)
                .min()
                .orElseThrow();
        return steps.read(() -> archive.verdictsSince(sinceMs))
                .thenCompose(older -> steps.repeat(() -> drafts.isEmpty() || !older.hasNext()
                        ? completedFuture(false)
                        : steps.read(older::next).thenApply(page -> {
                            page.forEach(row -> dropIfItLacks(row, drafts));
                            return true;
                        })))
                .thenApply(_ ->
                        drafts.values().stream().map(Rejudging.Draft::history).toList());
    }

    private void dropIfItLacks(VerdictRow row, Map<String, Rejudging.Draft> drafts) {
        Rejudging.Draft draft = drafts.get(row.verdict().clickId());
        if (draft != null
                && row.stampMs() >= draft.sinceMs()
                && !draft.positions().contains(row.position())) {
            drafts.remove(row.verdict().clickId());
            judgedAll = false;
        }
    }

    private CompletableFuture<Done> mendByHalves(List<String> clickIds, List<VerdictRow> tooMany, int triesLeft) {
        tooMany.clear();
        if (clickIds.size() == 1) {
            LOG.warn("An id of {} has over {} verdicts, which are not judged again", context.shard(), MAX_VERDICTS);
            return completedFuture(Done.DONE);
        }
        int half = clickIds.size() / 2;
        return mend(clickIds.subList(0, half), triesLeft)
                .thenCompose(_ -> mend(clickIds.subList(half, clickIds.size()), triesLeft));
    }

    /** Gives the ids that the leader found outdated. */
    private CompletableFuture<List<String>> store(List<Rejudged> histories, Moment asOf) {
        List<String> outdated = new ArrayList<>();
        List<List<Rejudged>> entries = histories.stream()
                .gather(Gatherers.windowFixed(HISTORIES_AN_ENTRY))
                .flatMap(this::cutToFit)
                .toList();
        return steps.inTurn(
                        entries,
                        some -> context.shards()
                                .callLeader(context.shard(), new StoreHistories(asOf, some), TIMEOUT_MS)
                                .thenCompose(logged -> {
                                    outdated.addAll(logged.outdated());
                                    report(some.stream()
                                            .filter(right -> right.showsFault()
                                                    && !logged.outdated().contains(right.clickId()))
                                            .count());
                                    return applied(logged.index());
                                }))
                .thenApply(_ -> outdated);
    }

    /** One history has at most {@link #MAX_VERDICTS} and no text, so it always fits. */
    private Stream<List<Rejudged>> cutToFit(List<Rejudged> histories) {
        int half = histories.size() / 2;
        return half == 0 || Wire.pack(histories).length <= context.maxEntryBytes() / 2
                ? Stream.of(histories)
                : Stream.concat(
                        cutToFit(histories.subList(0, half)), cutToFit(histories.subList(half, histories.size())));
    }

    private void report(long ids) {
        if (ids > 0) {
            context.mended(
                    Derived.DECISION,
                    "after the recount of " + billed.name() + ", the verdicts on " + ids
                            + " ids were judged otherwise");
        }
    }

    private CompletableFuture<Done> applied(long index) {
        return steps.repeat(() -> {
            CompletableFuture<Boolean> isBehind = new CompletableFuture<>();
            context.loop().schedule(APPLY_POLL_MS, () -> isBehind.complete(shard.appliedIndex() < index));
            return isBehind;
        });
    }
}
