package clickledger.core.clicks.resend;

import clickledger.core.clicks.ids.HistorySearches;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.clicks.verdicts.StampedRow;
import clickledger.core.clicks.verdicts.VerdictStory;
import clickledger.core.clicks.verdicts.Verdicts;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Done;
import clickledger.core.replica.Query;
import clickledger.core.replica.ReplicaContext;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Stores rows that were set aside, on the leader, as {@link IdResend} decides for each id. */
public final class ResentRows {
    /** The leader's ways into the shard's log. */
    public record Writer(
            Function<StoreAttempts, CompletableFuture<Stored>> attempts,
            Function<StoreVerdicts, CompletableFuture<Stored>> verdicts,
            Function<List<String>, CompletableFuture<?>> misses) {}

    private final ReplicaContext context;
    private final Verdicts histories;
    private final LongSupplier stampMs;
    private final Writer writer;
    private final HistorySearches searches;

    public ResentRows(ReplicaContext context, Verdicts histories, IdIndex ids, LongSupplier stampMs, Writer writer) {
        this.context = context;
        this.histories = histories;
        this.stampMs = stampMs;
        this.writer = writer;
        searches = new HistorySearches(ids, context.loop());
    }

    /** It reads behind a barrier, since a deposed leader must not say that the shard has a row. */
    public CompletableFuture<Stored> store(ResendStories request) {
        List<ResendStories.Row> rows = request.rows();
        return context.readBarrier()
                .thenCompose(_ -> noteLostMisses(request.onlyCompares() ? List.of() : rows))
                .thenCompose(_ -> {
                    List<IdResend> ids = byId(rows, new MissedVoids(histories.outlook(stampMs.getAsLong())));
                    Function<String, VerdictStory> stories = histories.reader(stampMs.getAsLong());
                    return searches.run(Query.CLUSTER, history -> withVerdicts(ids, stories, history));
                })
                .thenCompose(ids -> searches.sweep(Query.CLUSTER, ids).thenCompose(_ -> {
                    long nowMs = stampMs.getAsLong();
                    return searches.run(
                            Query.CLUSTER,
                            _ -> ids.stream()
                                    .map(id -> request.onlyCompares() ? id.compare() : id.plan(nowMs))
                                    .toList());
                }))
                .thenCompose(plans -> carryOut(plans, rows.size()));
    }

    /** Misses are not archived, so a lost history may have had one of any key. A log's last write alone shows no loss. */
    private CompletableFuture<?> noteLostMisses(List<ResendStories.Row> rows) {
        List<String> names = rows.stream()
                .filter(ResendStories.Row::committed)
                .map(row -> row.lost().stampMs())
                .max(Long::compare)
                .map(histories.outlook(stampMs.getAsLong())::missesLostAt)
                .orElse(List.of());
        return names.isEmpty()
                ? CompletableFuture.completedFuture(Done.DONE)
                : writer.misses().apply(names);
    }

    private static List<IdResend> byId(List<ResendStories.Row> rows, MissedVoids missed) {
        Map<String, IdResend> ids = new LinkedHashMap<>();
        for (int place = 0; place < rows.size(); place++) {
            StampedRow row = rows.get(place).lost();
            MissedVoids.Fate fate = missed.fateOf(rows.get(place));
            if (fate == MissedVoids.Fate.REPLAYED) {
                ids.computeIfAbsent(row.clickId(), IdResend::new).addLost(place, row);
            } else if (fate == MissedVoids.Fate.LISTED) {
                ids.computeIfAbsent(row.clickId(), IdResend::new).addDoubtful(place);
            }
        }
        return List.copyOf(ids.values());
    }

    private static List<IdResend> withVerdicts(
            List<IdResend> ids, Function<String, VerdictStory> reader, IdHistory history) {
        List<VerdictStory> stories =
                ids.stream().map(IdResend::clickId).map(reader).toList();
        Map<Long, VerdictRow> rows = history.verdictsAt(
                stories.stream().flatMap(story -> story.positions().stream()).toList());
        for (int id = 0; id < ids.size(); id++) {
            VerdictStory story = stories.get(id);
            ids.get(id)
                    .addKept(
                            story.positions().stream()
                                    .map(rows::get)
                                    .filter(Objects::nonNull)
                                    .toList(),
                            story.hasRoom());
        }
        return ids;
    }

    private CompletableFuture<Stored> carryOut(List<IdResend.Plan> plans, int rows) {
        byte[] statuses = new byte[rows];
        Arrays.fill(statuses, ItemStatus.DUPLICATE.code());
        NavigableMap<Integer, Attempt> attempts = new TreeMap<>();
        NavigableMap<Integer, FraudVerdict> verdicts = new TreeMap<>();
        for (IdResend.Plan plan : plans) {
            plan.listed().forEach(place -> statuses[place] = ItemStatus.AMBIGUOUS.code());
            for (Map.Entry<Integer, StampedRow> store : plan.stores().entrySet()) {
                Attempt attempt = store.getValue().attempt();
                if (attempt != null) {
                    attempts.put(store.getKey(), attempt);
                } else {
                    verdicts.put(
                            store.getKey(),
                            Objects.requireNonNull(store.getValue().verdict()));
                }
            }
        }
        return write(
                        attempts,
                        statuses,
                        all -> writer.attempts().apply(new StoreAttempts(AttemptRows.pack(all), all.size())))
                .thenCompose(stored -> {
                    if (IntStream.range(0, rows).noneMatch(place -> stored.status(place) == ItemStatus.EARLY)) {
                        return write(
                                verdicts,
                                statuses,
                                all -> writer.verdicts().apply(new StoreVerdicts(all, List.of(), true)));
                    }
                    // Their plans count on those attempts.
                    verdicts.keySet().forEach(place -> statuses[place] = ItemStatus.EARLY.code());
                    return CompletableFuture.completedFuture(stored);
                });
    }

    /** Puts the rows' outcomes at their places in the statuses. */
    private <T> CompletableFuture<Stored> write(
            NavigableMap<Integer, T> rows, byte[] statuses, Function<List<T>, CompletableFuture<Stored>> store) {
        if (rows.isEmpty()) {
            return CompletableFuture.completedFuture(new Stored(stampMs.getAsLong(), statuses));
        }
        return store.apply(List.copyOf(rows.values())).thenApply(stored -> {
            int item = 0;
            for (int place : rows.keySet()) {
                statuses[place] = stored.statuses()[item++];
            }
            return new Stored(stored.stampMs(), statuses);
        });
    }
}
