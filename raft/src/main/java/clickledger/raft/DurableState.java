package clickledger.raft;

import java.util.List;

/** What a member's durable writes add up to. The entries follow the base. */
public record DurableState(Write.Ballot ballot, Base base, List<Entry> entries) {
    public static DurableState startingAt(Base base) {
        return new DurableState(Write.Ballot.NONE, base, List.of());
    }
}
