package clickledger.cluster.compare;

import clickledger.core.replica.Futures;
import clickledger.core.replica.Quorum;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.replica.StateDigest;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Judges digests that this replica has not made, before it copies what they cover. A checkpoint may name a file that only its maker
 * has yet. A copy of that would later pass for a second opinion.
 */
public record Confirmation(Shards shards, ShardId shard, Quorum quorum) {
    private static final long TIMEOUT_MS = 3000;

    /** Whether a quorum that includes {@code source} has made them all, and nobody has other bytes in one of their files. */
    public CompletableFuture<Boolean> of(List<StateDigest> digests, int source) {
        List<String> ofBytes = digests.stream()
                .filter(digest -> digest.subject() instanceof StateDigest.Part)
                .map(FileBytesDigests::nameFor)
                .toList();
        ReadDigests read = new ReadDigests(Stream.concat(digests.stream().map(StateDigest::name), ofBytes.stream())
                .toList());
        return Futures.each(shards.computingNodes(shard), node -> ask(node, read))
                .thenApply(answers -> digests.stream().allMatch(digest -> isMade(digest, source, answers))
                        && ofBytes.stream().allMatch(name -> isUndisputed(name, answers)));
    }

    private record Answer(int node, ReadDigests.Values values) {}

    private CompletableFuture<Answer> ask(int node, ReadDigests read) {
        return shards.callReplica(node, shard, read, TIMEOUT_MS)
                .handle((answer, failure) ->
                        new Answer(node, failure == null ? answer : new ReadDigests.Values(new TreeMap<>())));
    }

    private boolean isMade(StateDigest digest, int source, List<Answer> answers) {
        List<Integer> makers = answers.stream()
                .filter(answer -> Objects.equals(answer.values().byName().get(digest.name()), digest.value()))
                .map(Answer::node)
                .toList();
        return makers.contains(source) && quorum.isReachedBy(makers);
    }

    private static boolean isUndisputed(String name, List<Answer> answers) {
        return answers.stream()
                        .map(answer -> answer.values().voteOn(name))
                        .filter(Objects::nonNull)
                        .map(Vote::value)
                        .distinct()
                        .count()
                <= 1;
    }
}
