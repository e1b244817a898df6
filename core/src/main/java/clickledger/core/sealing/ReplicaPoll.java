package clickledger.core.sealing;

import clickledger.core.replica.Compute;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Quorum;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** Puts one question to each computing voter of a shard, and judges the answers by that shard's {@link Quorum}. If they decide nothing, the other voters warm for the next poll. */
final class ReplicaPoll<R> {
    private final ShardId shard;
    private final String subject;
    private final Quorum quorum;
    private final List<Integer> asked;
    private final SortedMap<Integer, R> answers = new TreeMap<>();
    private final List<String> failures = new ArrayList<>();
    private final CompletableFuture<R> decided = new CompletableFuture<>();
    private final CompletableFuture<?> finished;

    /** {@code subject} tells an operator what was asked about. */
    ReplicaPoll(Shards shards, ShardId shard, String subject, IntFunction<CompletableFuture<R>> ask) {
        this.shard = shard;
        this.subject = subject;
        quorum = new Quorum(shards.votingNodes(shard));
        asked = shards.computingNodes(shard).stream()
                .filter(quorum.members()::contains)
                .sorted()
                .toList();
        finished = Futures.each(
                quorum.isReachedBy(asked) ? asked : List.of(),
                node -> ask.apply(node)
                        .thenAccept(answer -> count(node, answer))
                        .exceptionally(failure -> {
                            failures.add(
                                    "node " + node + ": " + Refusal.of(failure).getMessage());
                            return null;
                        }));
        Futures.whenDone(finished, (_, _) -> {
            if (decided.completeExceptionally(conflict(hindrance())) && quorum.isReachedBy(asked)) {
                Compute.askAllThatStore(shards, shard);
            }
        });
    }

    static <R> ReplicaPoll<R> of(Shards shards, ShardId shard, String subject, Request<R> request, long timeoutMs) {
        return new ReplicaPoll<>(shards, shard, subject, node -> shards.callReplica(node, shard, request, timeoutMs));
    }

    /** The quorum's answer, if the leader has given the same. It waits for no further replica. */
    CompletableFuture<R> confirming(Predicate<R> isTheLeaders) {
        return decided.thenApply(answer -> {
            if (!isTheLeaders.test(answer)) {
                throw conflict(shard + " has other " + subject + " on two replicas than on its leader");
            }
            return answer;
        });
    }

    /** The quorum's answer. If that is {@code drastic}, every replica that serves must have given it. */
    CompletableFuture<R> unanimousIf(R drastic) {
        return decided.thenCompose(answer -> !drastic.equals(answer)
                ? decided
                : finished.thenApply(_ -> {
                    if (!failures.isEmpty() || dissenter().isPresent()) {
                        throw conflict(hindrance());
                    }
                    return answer;
                }));
    }

    private void count(int node, R answer) {
        answers.put(node, answer);
        quorum.decide(answers).ifPresent(decided::complete);
    }

    /** A node whose answer differs from the first node's. */
    private Optional<Integer> dissenter() {
        return answers.keySet().stream()
                .filter(node -> !answers.firstEntry().getValue().equals(answers.get(node)))
                .findFirst();
    }

    private String hindrance() {
        if (quorum.members().isEmpty()) {
            return shard + " has no leader";
        }
        if (!quorum.isReachedBy(asked)) {
            return "no " + (asked.size() < 2 ? "second" : "further") + " replica of " + shard
                    + " serves to confirm its " + subject;
        }
        return dissenter()
                .map(node ->
                        shard + " has other " + subject + " on node " + answers.firstKey() + " than on node " + node)
                .orElseGet(() ->
                        shard + " lacks a replica to confirm its " + subject + "; " + String.join("; ", failures));
    }

    private static Refusal conflict(String message) {
        return new Refusal(Refusal.Code.CONFLICT, message);
    }
}
