package clickledger.core.clicks.growth;

import clickledger.core.clicks.resend.ResendStories;
import clickledger.core.explain.ChangeReads;
import clickledger.core.explain.LookUpClicks;
import clickledger.core.explain.LookUpVerdicts;
import clickledger.core.explain.ReadStory;
import clickledger.core.explain.Search;
import clickledger.core.model.KeyRange;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.OfKeys;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.time.AdvanceClock;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Refuses the requests that were cut for other keys than the shard owns. {@code OwnIds} does that for the writes in its log. */
public record KeyCheck(ReplicaContext context, Ownership ownership) {
    public CompletableFuture<?> around(Request<?> request, Function<Request<?>, CompletableFuture<?>> handler) {
        if (isOfForgottenChild(request)) {
            return CompletableFuture.failedFuture(new Refusal(
                    Refusal.Code.UNAVAILABLE, context.shard() + " has no record here of handing over these click ids"));
        }
        return switch (request) {
            case OfKeys<?> ranged ->
                whileTrue(() -> ownership.keys().equals(ranged.keys()), () -> handler.apply(ranged.request()));
            case ReadStory _, ChangeReads.ReadChanges _, LookUpVerdicts _, LookUpClicks _, ResendStories _ ->
                whileTrue(
                        () -> clickIds(request).stream().allMatch(ownership.keys()::containsClickId),
                        () -> handler.apply(request));
            // This one asks what the log has at a position, whoever owns that id now.
            case Search.SelectVerdicts select when select.author() == null -> handler.apply(request);
            case AdvanceClock _,
                    Search.ReadEnd _,
                    Search.ReadWithdrawals _,
                    Search.SelectAttempts _,
                    Search.SelectVerdicts _,
                    Search.SelectBuckets _,
                    Search.SumClicks _,
                    Search.SelectClicks _,
                    Search.FindClicks _ -> whileTrue(() -> ownership.births().isEmpty(), () -> handler.apply(request));
            default -> handler.apply(request);
        };
    }

    /** A shard that has lost its history may have lost a fence with it, while the child goes on. */
    private boolean isOfForgottenChild(Request<?> request) {
        ShardMap heard = context.shardMap();
        if (heard.version() == 0 || !heard.has(context.shard())) {
            return false;
        }
        KeyRange given = new KeyRange(
                heard.rangeOf(context.shard()).end(), ownership.keys().end());
        return given.size() > 0 && clickIds(request).stream().anyMatch(given::containsClickId);
    }

    /** It looks again once the answer is there, and so after the read's barrier. */
    private CompletableFuture<?> whileTrue(BooleanSupplier owns, Supplier<CompletableFuture<?>> read) {
        CompletableFuture<?> answer = owns.getAsBoolean() ? read.get() : CompletableFuture.failedFuture(moved());
        return answer.handle((_, _) -> owns.getAsBoolean())
                .thenCompose(stillOwns -> stillOwns ? answer : CompletableFuture.failedFuture(moved()));
    }

    private Refusal moved() {
        return new Refusal(
                Refusal.Code.MOVED, context.shard() + " has just handed some click ids to a new shard; try again");
    }

    private static List<String> clickIds(Request<?> request) {
        return switch (request) {
            case ReadStory read -> List.of(read.clickId());
            case ChangeReads.ReadChanges read -> List.of(read.clickId());
            case LookUpVerdicts(List<String> clickIds) -> clickIds;
            case LookUpClicks lookup ->
                lookup.names().stream().map(LookUpClicks.Name::clickId).toList();
            default -> WritePart.clickIds(request);
        };
    }
}
