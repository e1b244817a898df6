package clickledger.cluster.compare;

import clickledger.core.replica.Quorum;
import clickledger.core.replica.StateDigest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The digests that one run of a replica has made, and what the others have said of them. It has no clock, thread or network.
 *
 * <p>A digest is confirmed once a quorum has made the same, and disputed while it is not and somebody has made another. The
 * verified index is that of the last entry up to which each output is confirmed, or a quorum has made it or a later checkpoint.
 */
final class DigestTable {
    /** Of each kind: half an hour of outputs, and the parts of many checkpoints. */
    static final int OUTPUTS_KEPT = 4096;

    static final int OTHERS_KEPT = 8192;

    /** {@code outvoted} says whether the opponents are a quorum, and agree. */
    record Dispute(StateDigest digest, List<Integer> opponents, long sinceMs, boolean outvoted) {}

    /** A vote stands while its replica replays and knows nothing of the digest. {@code forgotMs} says since when that is so. */
    private record Tally(Map<Integer, Vote> votes, Set<Integer> abstainers, Map<Integer, Long> forgotMs) {
        boolean hasHeard(int node) {
            return votes.containsKey(node) || abstainers.contains(node);
        }

        Set<Integer> contentWith(long value) {
            Set<Integer> nodes = new HashSet<>(abstainers);
            votes.entrySet().stream()
                    .filter(vote -> vote.getValue().value() == value)
                    .forEach(vote -> nodes.add(vote.getKey()));
            return nodes;
        }
    }

    private record Unverified(long index, StateDigest digest) {}

    private final int self;

    /** By name, the least recently made first. Outputs are many, and must not push out a waiting checkpoint's digests. */
    private final SequencedMap<String, StateDigest> outputs = new LinkedHashMap<>();

    private final SequencedMap<String, StateDigest> others = new LinkedHashMap<>();
    private final Map<StateDigest, Tally> unconfirmed = new LinkedHashMap<>();

    /** Those of {@link #unconfirmed} that nobody is asked about any more. */
    private final Set<StateDigest> withdrawn = new HashSet<>();

    /** The oldest first. */
    private final Map<StateDigest, Dispute> disputes = new LinkedHashMap<>();

    private final Deque<Unverified> unverified = new ArrayDeque<>();
    private long verifiedIndex;
    private long passedIndex;

    /** {@code startIndex} is that of the checkpoint from which the run starts. */
    DigestTable(int self, long startIndex) {
        this.self = self;
        verifiedIndex = startIndex;
        passedIndex = startIndex;
    }

    /** It takes the place of an earlier digest of its name. Outputs come in the log's order. */
    void add(StateDigest digest, Quorum quorum, long nowMs) {
        StateDigest earlier = named(digest.name());
        if (digest.subject() instanceof StateDigest.Output(long index)) {
            keep(digest, outputs, OUTPUTS_KEPT);
            // One entry may have several outputs.
            passedIndex = Math.max(passedIndex, index - 1);
            verifiedIndex = Math.min(verifiedIndex, index - 1);
            unverified.add(new Unverified(index, digest));
            if (unverified.size() > OUTPUTS_KEPT) {
                unverified.remove();
            }
        } else {
            keep(digest, others, OTHERS_KEPT);
        }
        withdrawn.remove(digest);
        if (!digest.equals(earlier)) {
            close(earlier);
            Vote own = new Vote(digest.value(), Vote.Origin.MADE);
            Tally tally = new Tally(new TreeMap<>(Map.of(self, own)), new HashSet<>(), new TreeMap<>());
            unconfirmed.put(digest, tally);
            judge(digest, tally, quorum, nowMs);
        }
    }

    /** Stops asking about a digest, unless it is disputed. That doesn't confirm it. */
    void withdraw(StateDigest digest) {
        if (unconfirmed.containsKey(digest) && !disputes.containsKey(digest)) {
            withdrawn.add(digest);
        }
    }

    /** The node may be its own, to tell how it came by its digests. */
    void count(int node, List<StateDigest> asked, ReadDigests.Values answer, Quorum quorum, long nowMs) {
        for (StateDigest digest : asked) {
            Tally tally = unconfirmed.get(digest);
            if (tally == null) {
                continue;
            }
            Vote vote = answer.voteOn(digest.name());
            if (vote == null && tally.votes().containsKey(node)) {
                tally.forgotMs().putIfAbsent(node, nowMs);
            }
            if (vote != null) {
                tally.votes().put(node, vote);
                tally.forgotMs().remove(node);
                tally.abstainers().remove(node);
                judge(digest, tally, quorum, nowMs);
            } else if (hasPassed(answer.passedIndex(), digest)) {
                tally.abstainers().add(node);
            }
        }
    }

    /** The quorum's members may have changed. */
    void judgeAll(Quorum quorum, long nowMs) {
        new LinkedHashMap<>(unconfirmed).forEach((digest, tally) -> judge(digest, tally, quorum, nowMs));
    }

    /** Moves the verified index toward {@code index}, over confirmed outputs alone. */
    void verifyConfirmed(long index) {
        while (!isVerified(index)
                && !unconfirmed.containsKey(unverified.element().digest())) {
            passOutput();
        }
    }

    /** Also moves it over outputs that a quorum, and each serving node, has either made alike or left behind. */
    void verify(long index, Collection<Integer> serving, Quorum quorum) {
        while (!isVerified(index)) {
            StateDigest output = unverified.element().digest();
            Tally tally = unconfirmed.get(output);
            if (tally != null) {
                Set<Integer> content = tally.contentWith(output.value());
                if (!content.containsAll(serving) || !quorum.isReachedBy(content)) {
                    return;
                }
            }
            passOutput();
        }
    }

    boolean isVerified(long index) {
        return index <= verifiedIndex || unverified.isEmpty();
    }

    /** The outputs that keep an index from being verified. The oldest that is kept stands for those that are forgotten. */
    List<StateDigest> holdingUp(long index) {
        return unverified.stream()
                .takeWhile(output ->
                        output.index() <= Math.max(index, unverified.element().index()))
                .map(Unverified::digest)
                .filter(unconfirmed::containsKey)
                .toList();
    }

    /** All that the others are still asked about. */
    List<StateDigest> open() {
        return unconfirmed.keySet().stream()
                .filter(digest -> !withdrawn.contains(digest))
                .toList();
    }

    boolean isConfirmed(StateDigest digest) {
        return digest.equals(named(digest.name())) && !unconfirmed.containsKey(digest);
    }

    /** Whether all its opponents have known nothing of the digest since then, as after the copy of a later checkpoint. */
    boolean isForgottenSince(Dispute dispute, long sinceMs) {
        Tally tally = unconfirmed.get(dispute.digest());
        return tally != null
                && dispute.opponents().stream()
                        .allMatch(node -> tally.forgotMs().getOrDefault(node, Long.MAX_VALUE) <= sinceMs);
    }

    Collection<Dispute> disputes() {
        return disputes.values();
    }

    @Nullable
    StateDigest named(String name) {
        return outputs.getOrDefault(name, others.get(name));
    }

    /** Whether all these nodes have had their say on the output that {@link #verify} stands at. */
    boolean hasHeardAll(Collection<Integer> nodes) {
        Tally tally = unverified.isEmpty()
                ? null
                : unconfirmed.get(unverified.element().digest());
        return tally != null && nodes.stream().allMatch(tally::hasHeard);
    }

    void skipTo(long index) {
        passedIndex = Math.max(passedIndex, index);
    }

    /** This run makes no more outputs up to this index. */
    long passedIndex() {
        return passedIndex;
    }

    private void passOutput() {
        long index = unverified.remove().index();
        verifiedIndex = unverified.isEmpty() ? index : unverified.element().index() - 1;
    }

    private static boolean hasPassed(@Nullable Long passedIndex, StateDigest digest) {
        return digest.subject() instanceof StateDigest.Output(long index)
                && passedIndex != null
                && index <= passedIndex;
    }

    private void judge(StateDigest digest, Tally tally, Quorum quorum, long nowMs) {
        Optional<Long> right = Vote.decide(tally.votes(), quorum);
        List<Integer> opponents = tally.votes().entrySet().stream()
                .filter(vote -> vote.getValue().value() != digest.value())
                .map(Map.Entry::getKey)
                .toList();
        if (right.equals(Optional.of(digest.value()))) {
            close(digest);
        } else if (opponents.isEmpty()) {
            disputes.remove(digest);
        } else {
            Dispute known = disputes.get(digest);
            long sinceMs = known == null ? nowMs : known.sinceMs();
            disputes.put(digest, new Dispute(digest, opponents, sinceMs, right.isPresent()));
            withdrawn.remove(digest);
        }
    }

    private void keep(StateDigest digest, SequencedMap<String, StateDigest> kept, int limit) {
        kept.putLast(digest.name(), digest);
        if (kept.size() > limit) {
            close(kept.pollFirstEntry().getValue());
        }
    }

    private void close(@Nullable StateDigest digest) {
        unconfirmed.remove(digest);
        withdrawn.remove(digest);
        disputes.remove(digest);
    }
}
