package clickledger.core.clicks;

import clickledger.blocks.ClickIds;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.Rejudged;
import clickledger.core.mending.StoreHistories;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Brings back the voids that format version 2 put out of a backfill's reach: it shed their keys, and their id had too many
 * verdicts to list them. Only the shard's rows lead to them. So before such an id is backfilled, the leader reads the verdicts
 * since its list filled, and logs the history with those keys. It serves one term, on the loop.
 */
final class StrayVoids {
    private static final int ROWS_A_STEP = 10_000;
    private static final int MAX_REMEMBERED_IDS = 10_000;
    private static final long PATIENCE_MS = 3000;

    private final ReplicaContext context;
    private final ClickMachine machine;
    private final IdIndex ids;
    private final Proposer proposer;

    /** By click id. Later formats put no void out of reach, so one that has ended holds for good. */
    private final Map<String, CompletableFuture<?>> recalls = new HashMap<>();

    /** They go in turn. */
    private CompletableFuture<?> latest = CompletableFuture.completedFuture(Done.DONE);

    private boolean isStopped;

    StrayVoids(ReplicaContext context, ClickMachine machine, IdIndex ids, Proposer proposer) {
        this.context = context;
        this.machine = machine;
        this.ids = ids;
        this.proposer = proposer;
    }

    /** Completes once these rows would meet all voids that wait for them. It fails with {@code OVERLOADED} while the search goes on. */
    CompletableFuture<?> recallFor(AttemptRows row) {
        if (recalls.size() > MAX_REMEMBERED_IDS) {
            recalls.values().removeIf(CompletableFuture::isDone);
        }
        Map<String, Long> unread = new LinkedHashMap<>();
        List<CompletableFuture<?>> awaited = new ArrayList<>();
        while (row.next()) {
            String clickId = ClickIds.unpack(row.array(), row.start());
            CompletableFuture<?> begun = recalls.get(clickId);
            if (begun == null || begun.isCompletedExceptionally()) {
                machine.verdicts()
                        .strayVoidsFrom(clickId, machine.stampMs())
                        .ifPresent(position -> unread.put(clickId, position));
            } else if (!begun.isDone()) {
                awaited.add(begun);
            }
        }
        if (!unread.isEmpty()) {
            latest = latest.handle((_, _) -> Done.DONE).thenCompose(_ -> recall(unread));
            unread.keySet().forEach(clickId -> recalls.put(clickId, latest));
            awaited.add(latest);
        }
        CompletableFuture<?> all = CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new));
        if (!all.isDone()) {
            context.loop()
                    .schedule(
                            PATIENCE_MS,
                            () -> all.completeExceptionally(new Refusal(
                                    Refusal.Code.OVERLOADED,
                                    context.shard() + " has yet to read the voids of a click_id with very many;"
                                            + " send it again")));
        }
        return all;
    }

    void stop() {
        isStopped = true;
    }

    /** The rows up to now are enough, since no backfill is admitted before the format has risen. */
    private CompletableFuture<?> recall(Map<String, Long> fromById) {
        Map<String, List<FraudVerdict>> found = new LinkedHashMap<>();
        long from = fromById.values().stream().min(Long::compare).orElseThrow();
        CompletableFuture<Done> read = new CompletableFuture<>();
        read(fromById, from, ids.nextPosition(), found, read);
        return read.thenCompose(_ -> CompletableFuture.allOf(found.entrySet().stream()
                .map(id -> proposer.betweenWrites(() -> log(id.getKey(), id.getValue())))
                .toArray(CompletableFuture<?>[]::new)));
    }

    private void read(
            Map<String, Long> fromById,
            long from,
            long end,
            Map<String, List<FraudVerdict>> found,
            CompletableFuture<Done> ended) {
        if (isStopped) {
            ended.completeExceptionally(new Refusal(Refusal.Code.NOT_LEADER, context.shard() + " has another leader"));
            return;
        }
        if (from >= end) {
            ended.complete(Done.DONE);
            return;
        }
        RowSearch rows = ids.history().search();
        Predicate<VerdictRow> waits = machine.verdicts().shedWaits(machine.stampMs());
        CompletableFuture<RowSearch.Found<VerdictRow>> step = context.loop().search(() -> {
            RowSearch.Found<VerdictRow> page = rows.verdicts(from, end, ROWS_A_STEP);
            return new RowSearch.Found<>(
                    page.rows().stream()
                            .filter(row -> row.position()
                                    >= fromById.getOrDefault(row.verdict().clickId(), Long.MAX_VALUE))
                            .filter(waits)
                            .toList(),
                    page.nextPosition());
        });
        context.loop().whenDone(step, (page, failure) -> {
            if (failure != null) {
                ended.completeExceptionally(new Refusal(
                        Refusal.Code.UNAVAILABLE,
                        context.shard() + " cannot read its verdicts now: "
                                + Refusal.of(failure).getMessage()));
                return;
            }
            page.rows()
                    .forEach(row -> found.computeIfAbsent(row.verdict().clickId(), _ -> new ArrayList<>())
                            .add(row.verdict()));
            read(fromById, page.nextPosition(), end, found, ended);
        });
    }

    private CompletableFuture<?> log(String clickId, List<FraudVerdict> voids) {
        Rejudged whole = machine.verdicts().withKeys(clickId, voids, machine.stampMs());
        if (whole == null) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        return context.log(new ClickEntry.Histories(ids.nextPosition(), List.of(whole)))
                .thenAccept(result -> {
                    if (!((StoreHistories.Logged) result).outdated().isEmpty()) {
                        throw new Refusal(Refusal.Code.UNAVAILABLE, context.shard() + " has changed; send it again");
                    }
                });
    }
}
