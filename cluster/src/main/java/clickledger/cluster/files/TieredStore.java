package clickledger.cluster.files;

import clickledger.cluster.machine.Disk;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.ColdCalls;
import java.util.List;
import java.util.OptionalLong;

/** A replica's store. It reads from the buckets what the replica no longer has, and asks for what it has yet to copy. */
record TieredStore(ShardId shard, Disk.Store local, OffloadedFiles offloaded, OldFiles old) implements Disk.Store {
    /** Of queries and searches. Any other reader may be a loop, which the fetch needs. */
    private static final long PATIENCE_MS = 1000;

    @Override
    public void read(String name, long position, byte[] into, int offset, int length) {
        FileRef file = offloaded.found(name);
        if (file == null) {
            // First, since the file may come just after the read has missed it.
            boolean mayBeAwaited = !old.isEmpty();
            try {
                local.read(name, position, into, offset, length);
                return;
            } catch (DamagedFileException | Refusal absence) {
                file = offloaded.find(name).orElse(null);
                if (file == null && !mayBeAwaited) {
                    throw absence;
                }
            }
        }
        if (file == null) {
            old.require(name, ColdCalls.isImpatient() ? PATIENCE_MS : 0);
            local.read(name, position, into, offset, length);
        } else {
            offloaded.tier().reader().read(shard, file, position, into, offset, length);
        }
    }

    @Override
    public FileRef measure(String name) {
        return local.measure(name);
    }

    @Override
    public boolean exists(String name) {
        return local.exists(name) || offloaded.find(name).isPresent();
    }

    @Override
    public Sink create(String name) {
        return local.create(name);
    }

    @Override
    public Sink createUncached(String name) {
        return local.createUncached(name);
    }

    @Override
    public boolean link(String name, String path) {
        return local.link(name, path);
    }

    @Override
    public List<String> list() {
        return local.list();
    }

    @Override
    public List<String> listWorkingFiles(String prefix) {
        return local.listWorkingFiles(prefix);
    }

    @Override
    public void keepForEver(String name) {
        local.keepForEver(name);
    }

    @Override
    public void delete(String name) {
        local.delete(name);
    }

    @Override
    public void forget(String name) {
        local.forget(name);
    }

    @Override
    public OptionalLong oldestRead() {
        return local.oldestRead();
    }

    @Override
    public void close() {
        local.close();
    }
}
