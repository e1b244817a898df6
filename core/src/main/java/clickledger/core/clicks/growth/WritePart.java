package clickledger.core.clicks.growth;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.clicks.resend.ResendStories;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One shard's items of a write that was refused as {@code MOVED}, and is cut again.
 *
 * @param places of those items in the whole write, in order
 */
public record WritePart(ShardId shard, List<Integer> places, Request<Stored> write) {
    /** None for a request that is no write. */
    public static List<WritePart> cut(Request<?> request, ShardMap map) {
        List<String> clickIds = clickIds(request);
        Map<ShardId, List<Integer>> byShard = new LinkedHashMap<>();
        for (int place = 0; place < clickIds.size(); place++) {
            byShard.computeIfAbsent(map.clickShardOf(clickIds.get(place)), _ -> new ArrayList<>())
                    .add(place);
        }
        return byShard.entrySet().stream()
                .map(part -> new WritePart(part.getKey(), part.getValue(), only(request, part.getValue())))
                .toList();
    }

    /** Gives the whole write's answer. A refusal is {@code UNKNOWN} if any part may be stored. */
    public static CompletableFuture<Stored> sendAll(List<WritePart> parts, Shards shards, long timeoutMs) {
        List<CompletableFuture<Stored>> answers = parts.stream()
                .map(part -> shards.callLeader(part.shard(), part.write(), timeoutMs))
                .toList();
        return Futures.each(answers, answer -> answer).handle((stored, failure) -> {
            if (failure == null) {
                return join(parts, stored);
            }
            Refusal refusal = Refusal.of(failure);
            throw answers.stream().allMatch(WritePart::isNotStored)
                    ? refusal
                    : new Refusal(Refusal.Code.UNKNOWN, String.valueOf(refusal.getMessage()));
        });
    }

    static List<String> clickIds(Request<?> request) {
        return switch (request) {
            case StoreAttempts store ->
                AttemptRows.unpack(store.rows()).stream().map(Attempt::clickId).toList();
            case StoreVerdicts store ->
                store.verdicts().stream().map(FraudVerdict::clickId).toList();
            case ResendStories store ->
                store.rows().stream().map(row -> row.lost().clickId()).toList();
            default -> List.of();
        };
    }

    private static Request<Stored> only(Request<?> write, List<Integer> places) {
        return switch (write) {
            case StoreAttempts store ->
                new StoreAttempts(AttemptRows.pack(at(places, AttemptRows.unpack(store.rows()))), places.size());
            case StoreVerdicts store ->
                new StoreVerdicts(
                        at(places, store.verdicts()),
                        store.onlyIfFound().stream()
                                .map(place -> Collections.binarySearch(places, place))
                                .filter(place -> place >= 0)
                                .toList(),
                        store.onlyIfNew());
            case ResendStories store -> new ResendStories(at(places, store.rows()), store.onlyCompares());
            default -> throw new IllegalArgumentException(write + " is no write");
        };
    }

    private static Stored join(List<WritePart> parts, List<Stored> answers) {
        byte[] statuses =
                new byte[parts.stream().mapToInt(part -> part.places().size()).sum()];
        long[] stampsMs = new long[statuses.length];
        for (int part = 0; part < parts.size(); part++) {
            List<Integer> places = parts.get(part).places();
            for (int item = 0; item < places.size(); item++) {
                statuses[places.get(item)] = answers.get(part).statuses()[item];
                stampsMs[places.get(item)] = answers.get(part).stampMs(item);
            }
        }
        return new Stored(answers.stream().mapToLong(Stored::stampMs).max().orElseThrow(), statuses, stampsMs);
    }

    private static boolean isNotStored(CompletableFuture<Stored> answer) {
        return answer.isCompletedExceptionally()
                && Refusal.of(answer.exceptionNow()).code() != Refusal.Code.UNKNOWN;
    }

    private static <T> List<T> at(List<Integer> places, List<T> items) {
        return places.stream().map(items::get).toList();
    }
}
