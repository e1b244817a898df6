package clickledger.cluster.raft;

/** An owner that applies nothing and heeds nothing. */
class IdleOwner implements RaftOwner {
    @Override
    public void committed() {}

    @Override
    public void roleChanged() {}

    @Override
    public void failed(Throwable cause) {}

    @Override
    public void needsCheckpoint(long index) {}

    @Override
    public void forgot(String what) {}

    @Override
    public long appliedIndex() {
        return -1;
    }

    @Override
    public long maxBacklogBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean fitToLead() {
        return false;
    }

    @Override
    public boolean diskLow() {
        return false;
    }
}
