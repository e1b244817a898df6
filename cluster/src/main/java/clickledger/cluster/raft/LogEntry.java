package clickledger.cluster.raft;

/** A committed entry. */
public sealed interface LogEntry {
    long term();

    /** A proposal. Its id is the proposer's if this run of this member proposed it, and otherwise -1. */
    record Data(long term, byte[] bytes, long proposalId) implements LogEntry {}

    /** A part of a proposal, which a later entry completes. */
    record Fragment(long term) implements LogEntry {}

    /** Names the voters. Every term begins with one. */
    record Configuration(long term, byte[] encoded) implements LogEntry {}
}
