package clickledger.cluster.raft;

/** What a {@link RaftMember} tells and asks the replica that it serves. Called on any thread; nothing may block. */
public interface RaftOwner {
    /** The commit index may have risen. */
    void committed();

    void roleChanged();

    /** The member cannot go on, and must be started again from its disk. */
    void failed(Throwable cause);

    /** The leader has trimmed what this member needs next. Only a checkpoint at or past {@code index} can help. */
    void needsCheckpoint(long index);

    /** The leader knows that this member once held entries that it now lacks. */
    void forgot(String what);

    /** The last entry that the replica has applied. */
    long appliedIndex();

    /** How many bytes of entries may wait to be applied before the member accepts no more. */
    long maxBacklogBytes();

    boolean fitToLead();

    boolean diskLow();
}
