package clickledger.core.clicks.archive;

import clickledger.core.replica.ReplicaContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Waits for a majority of a shard's voters. */
public final class Majority {
    private Majority() {}

    /** Asks every voter. Gives those that have succeeded once they are a majority, and fails once all have answered without one. */
    public static CompletableFuture<List<Integer>> of(ReplicaContext context, IntFunction<CompletableFuture<?>> ask) {
        CompletableFuture<List<Integer>> majority = new CompletableFuture<>();
        Set<Integer> succeeded = new HashSet<>();
        List<CompletableFuture<?>> answers = new ArrayList<>();
        for (int node : context.voters()) {
            answers.add(ask.apply(node).thenRun(() -> {
                succeeded.add(node);
                List<Integer> voters = context.voters();
                List<Integer> agreeing =
                        voters.stream().filter(succeeded::contains).toList();
                if (agreeing.size() > voters.size() / 2) {
                    majority.complete(agreeing);
                }
            }));
        }
        context.loop()
                .whenDone(
                        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)),
                        (_, failure) -> majority.completeExceptionally(
                                failure == null ? new IllegalStateException("the voters changed") : failure));
        return majority;
    }
}
