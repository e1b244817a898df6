package clickledger.raft;

import java.util.List;

/**
 * A member's answer to an {@link Inquiry}.
 *
 * @param end its log's last entry, and the voters there
 * @param lost the incarnations that its node knows to have run, and not to have deleted on purpose
 */
public record Testimony(MemberId witness, long term, Base end, Lead lead, List<Long> lost) {
    /** What the witness knows of a leader. */
    public enum Lead {
        NONE,
        /** It has just heard from one. */
        HEARD,
        /** It leads, and a quorum has followed it since the inquiry came. */
        CONFIRMED
    }

    /**
     * A deleted log's entries live on with later voters, of whom the asker may know nothing, and one that is being swapped out may
     * still run elsewhere. So a witness answers for another log only if its own machine has lost that.
     */
    boolean answersFor(MemberId voter) {
        return voter.equals(witness) || (voter.node() == witness.node() && lost.contains(voter.incarnation()));
    }
}
