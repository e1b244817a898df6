package clickledger.raft;

import java.util.List;

/** What a member's durable writes add up to. The entries follow the base. */
public record Stored(Write.Ballot ballot, Base base, List<Entry> entries) {
    public static Stored startingAt(Base base) {
        return new Stored(Write.Ballot.NONE, base, List.of());
    }
}
