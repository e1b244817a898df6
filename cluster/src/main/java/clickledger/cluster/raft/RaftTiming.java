package clickledger.cluster.raft;

/** The intervals that decide how soon a lost leader is replaced. */
final class RaftTiming {
    static final long HEARTBEAT_MS = 100;
    static final long MIN_ELECTION_MS = 300;
    static final long MAX_ELECTION_MS = 500;

    /** The first follower stands after this much silence, and each later one a turn after the one before. */
    static final long FIRST_TURN_MS = 330;

    static final long TURN_MS = 40;

    /** A leader that no majority has answered for this long steps down. */
    static final long QUORUM_SILENCE_MS = 600;

    /** A log in which an entry has waited this long to be synced is on a stalled disk. */
    static final long STALL_MS = 500;

    static final long STUCK_CANDIDATE_MS = 10_000;
    static final long URGENT_TIMEOUT_MS = 1000;
    static final long APPEND_TIMEOUT_MS = 5000;

    private RaftTiming() {}
}
