package clickledger.raft;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The count of one election. While a candidate waits for its last vote, an earlier voter may be put back, be proven, and help
 * the old leader to commit. So one that needed two or more others asks them again, and counts only the runs that voted.
 */
final class Candidacy {
    private record Vote(MemberId voter, long run) {}

    private final MemberId self;
    private final Voters voters;
    private final Map<MemberId, Vote> votes = new LinkedHashMap<>();
    private final Set<MemberId> rechecked = new HashSet<>();

    Candidacy(MemberId self, Voters voters) {
        this.self = self;
        this.voters = voters;
    }

    /** Says whether this vote completes the quorum. Later ones don't count: all must be given before any is rechecked. */
    boolean count(MemberId voter, long run) {
        if (hasQuorum()) {
            return false;
        }
        votes.put(voter, new Vote(voter, run));
        return hasQuorum();
    }

    void recheck(MemberId voter, long run) {
        if (hasQuorum() && new Vote(voter, run).equals(votes.get(voter))) {
            rechecked.add(voter);
        }
    }

    boolean isWon() {
        return hasQuorum()
                && (supporters().size() <= 1
                        || voters.isQuorum(voter -> voter.equals(self) || rechecked.contains(voter)));
    }

    /** The others that have voted for it. */
    List<MemberId> supporters() {
        return votes.keySet().stream().filter(voter -> !voter.equals(self)).toList();
    }

    private boolean hasQuorum() {
        return voters.isQuorum(votes::containsKey);
    }
}
