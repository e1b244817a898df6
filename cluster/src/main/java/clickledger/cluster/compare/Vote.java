package clickledger.cluster.compare;

import clickledger.core.replica.Quorum;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One replica's value of a digest, and how it came by that. */
record Vote(long value, Origin origin) {
    enum Origin {
        /** From another replica, so it is no second opinion. It still objects to another value. */
        COPIED(0),
        MADE(1),
        /** Before a replay and in it, from files that a quorum has confirmed. */
        MADE_TWICE(2);

        private final int computations;

        Origin(int computations) {
            this.computations = computations;
        }
    }

    /**
     * The right value, by the votes of the quorum's members. A member that has only a copy can't make the file any more, and would leave
     * the others tied for good. So it sides with the one value that was computed twice, if there is such.
     */
    static Optional<Long> decide(Map<Integer, Vote> votes, Quorum quorum) {
        Map<Integer, Long> counted = new HashMap<>();
        Map<Long, Integer> computations = new HashMap<>();
        List<Integer> heard =
                quorum.members().stream().filter(votes::containsKey).toList();
        votes.forEach((node, vote) -> {
            if (heard.contains(node)) {
                computations.merge(vote.value, vote.origin.computations, Integer::sum);
            }
        });
        // Where all members have one value, nobody is left to contradict it.
        boolean isUnanimous = heard.size() == quorum.members().size() && computations.size() == 1;
        List<Long> proven = computations.entrySet().stream()
                .filter(value -> isUnanimous || value.getValue() >= 2)
                .map(Map.Entry::getKey)
                .toList();
        votes.forEach((node, vote) -> {
            if (vote.origin != Origin.COPIED) {
                counted.put(node, vote.value);
            } else if (proven.size() == 1) {
                counted.put(node, proven.getFirst());
            }
        });
        return quorum.decide(counted);
    }
}
