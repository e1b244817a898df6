package clickledger.raft;

/**
 * Times, counted in calls of {@link Raft#tick}, and sizes. Safety rests on none of them.
 *
 * @param electionTicks the silence after which the first follower stands
 * @param turnTicks how much later each further follower does, so that they don't split the vote
 * @param loyaltyTicks for how long after hearing a leader a member refuses pre-votes; less than {@code electionTicks}
 * @param quorumTicks the silence of a majority after which a leader steps down
 * @param probeTicks how long a leader waits for a follower's progress before it asks whether an append was lost
 * @param appendBytes the most in one append, unless its one entry is larger
 * @param windowBytes how much may be on the way to one follower before the leader waits
 */
public record Tuning(
        int electionTicks,
        int turnTicks,
        int loyaltyTicks,
        int quorumTicks,
        int probeTicks,
        long appendBytes,
        long windowBytes) {}
