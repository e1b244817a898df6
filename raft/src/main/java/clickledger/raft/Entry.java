package clickledger.raft;

/** One place in the log. */
public sealed interface Entry {
    /** The term of the leader that made it. */
    long term();

    record Command(long term, Payload payload) implements Entry {}

    /** Names the voters from here on, committed or not. Each term begins with one that changes nothing. */
    record Change(long term, Voters voters) implements Entry {}
}
