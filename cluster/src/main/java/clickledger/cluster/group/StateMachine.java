package clickledger.cluster.group;

import clickledger.raft.Entry;

/** What a {@link RaftMember} feeds. It is called on the node's loop, and must not wait. */
public interface StateMachine {
    /** Takes each committed entry once, in order. */
    void committed(long index, Entry entry);

    /** Follows new entries, and each change of {@link RaftMember#status}. */
    void wake();

    long appliedIndex();

    /** The leader has trimmed entries that this replica lacks. */
    void needsCheckpoint();
}
