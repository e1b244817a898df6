package clickledger.simulation.world;

import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Refusal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What one replica keeps through a crash: finished files and its last checkpoint. Unfinished files vanish. */
public final class Disk {
    private final Scheduler scheduler;
    private final MemoryFileStore files = new MemoryFileStore();
    private final Map<String, FileRef> refs = new HashMap<>();
    private final Map<String, FileRef> checkpointed = new HashMap<>();
    private Checkpoint checkpoint;

    Disk(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** For checkers, whose reads are no steps. */
    public FileStore files() {
        return files;
    }

    /** Null before the first. */
    public Checkpoint checkpoint() {
        return checkpoint;
    }

    public boolean has(FileRef file) {
        return file.equals(refs.get(file.name()));
    }

    /** The checkpoint and its files, on a disk of their own. */
    public Disk backUp() {
        Disk copy = new Disk(scheduler);
        copy.install(this);
        return copy;
    }

    void save(Checkpoint next) {
        checkpointed.clear();
        for (FileRef file : CheckpointPart.expand(files, next.files()).toList()) {
            scheduler.check(has(file), Invariant.CHECKPOINT_IS_WHOLE, () -> "a checkpoint names the absent " + file);
            checkpointed.put(file.name(), file);
        }
        checkpoint = next;
    }

    void install(Disk from) {
        checkpointed.clear();
        CheckpointPart.expand(from.files, from.checkpoint.files())
                .filter(file -> !has(file))
                .forEach(file -> copy(from, file));
        save(from.checkpoint);
    }

    void copy(Disk from, FileRef file) {
        try (FileStore.Sink sink = files.create(file.name())) {
            sink.write(from.files.bytes(file.name()));
            finished(sink.finish());
        }
    }

    /** The store as one life of the replica sees it: every change is a step at which the node may crash. */
    FileStore openedBy(SimulatedLoop loop) {
        return new FileStore() {
            private final Set<String> deleted = new HashSet<>();

            @Override
            public Sink create(String name) {
                return steppingSink(name, loop);
            }

            @Override
            public void read(String name, long position, byte[] into, int offset, int length) {
                if (deleted.contains(name) && !refs.containsKey(name)) {
                    throw new Refusal(Refusal.Code.UNAVAILABLE, name + " was retired while it was being read");
                }
                files.read(name, position, into, offset, length);
            }

            @Override
            public List<String> list() {
                return files.list();
            }

            @Override
            public void delete(String name) {
                loop.step("deletes " + name);
                changes(name, null);
                deleted.add(name);
                refs.remove(name);
                files.delete(name);
            }
        };
    }

    private FileStore.Sink steppingSink(String name, SimulatedLoop loop) {
        FileStore.Sink sink = files.create(name);
        return new FileStore.Sink() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                sink.write(bytes, offset, length);
            }

            @Override
            public FileRef finish() {
                loop.step("writes " + name);
                FileRef file = finished(sink.finish());
                loop.step("wrote " + name);
                return file;
            }

            @Override
            public void close() {
                sink.close();
            }
        };
    }

    private FileRef finished(FileRef file) {
        changes(file.name(), file);
        refs.put(file.name(), file);
        return file;
    }

    private void changes(String name, FileRef content) {
        FileRef needed = checkpointed.get(name);
        scheduler.check(
                needed == null || needed.equals(content),
                Invariant.CHECKPOINT_IS_WHOLE,
                () -> name + ", which the durable checkpoint names, was " + (content == null ? "deleted" : "changed"));
    }
}
