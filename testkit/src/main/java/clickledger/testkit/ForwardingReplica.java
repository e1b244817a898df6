package clickledger.testkit;

import clickledger.core.replica.Replica;
import java.util.List;

/** A real replica behind a test's own handling of requests. */
public abstract class ForwardingReplica implements Replica {
    protected final Replica real;

    protected ForwardingReplica(Replica real) {
        this.real = real;
    }

    @Override
    public Object apply(long index, byte[] entry) {
        return real.apply(index, entry);
    }

    @Override
    public boolean awaitsFiles() {
        return real.awaitsFiles();
    }

    @Override
    public List<String> overdueFiles() {
        return real.overdueFiles();
    }

    @Override
    public boolean isCongested() {
        return real.isCongested();
    }

    @Override
    public boolean canLead() {
        return real.canLead();
    }

    @Override
    public void leadershipChanged(boolean leading) {
        real.leadershipChanged(leading);
    }

    @Override
    public void close() {
        real.close();
    }
}
