package clickledger.raft;

import java.util.List;

/** The committed entry behind which a log begins or at which a checkpoint stands, and the voters in force there. */
public record Base(long index, long term, Voters voters) {
    /** Of a member that joins a group, and learns its voters from the leader. */
    public static final Base EMPTY = founding(List.of());

    /** Of each member that founds a group. The first entry has the index 0. */
    public static Base founding(List<MemberId> founders) {
        return new Base(-1, 0, Voters.of(founders));
    }

    /** Whether a log that ends here is more up to date than one that ends there. */
    boolean isLaterThan(long otherIndex, long otherTerm) {
        return term == otherTerm ? index > otherIndex : term > otherTerm;
    }
}
