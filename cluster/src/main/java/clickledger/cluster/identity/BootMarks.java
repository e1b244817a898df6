package clickledger.cluster.identity;

import clickledger.cluster.log.Mark;
import clickledger.cluster.log.RecoveredLog;
import clickledger.cluster.machine.Disk;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.io.Closeable;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How far each proven log has come since the machine booted. No image of the machine has these marks, so a log that covers its
 * own, and was last written here, has forgotten nothing. Safe for any thread.
 */
final class BootMarks implements Closeable {
    private final MarkFile file;

    /** The run that each log last began here. A kill can come between that run's first sync and its first mark. */
    private final MarkFile runs;

    private final Set<MarkFile.Key> begun = ConcurrentHashMap.newKeySet();

    BootMarks(Disk boot) throws IOException {
        file = new MarkFile(boot, "boot.marks");
        runs = new MarkFile(boot, "boot.runs");
    }

    /** For an incarnation that has just been drawn, and so has promised nothing. */
    void begin(ShardId shard, MemberId log) throws IOException {
        write(shard, log, Mark.NONE);
        begun.add(key(shard, log));
    }

    /** Whether this very process drew the incarnation. */
    boolean hasBegun(ShardId shard, MemberId log) {
        return begun.contains(key(shard, log));
    }

    /**
     * Says whether the log is proven. If it is not, its mark ends: a later copy of it would lack what it promises from now on.
     *
     * @param nextRun the one that is about to write to it
     */
    boolean admit(ShardId shard, RecoveredLog log, long nextRun) throws IOException {
        MarkFile.Key key = key(shard, log.self());
        Mark end = log.runs().mark();
        // A run on another host has moved no mark here, so every copy from its time covers this one.
        boolean endsHere =
                end.run() == file.get(key).run() || end.run() == runs.get(key).run();
        boolean proven = endsHere
                && file.notes(shard).stream()
                        .anyMatch(note -> note.key().equals(key) && log.runs().covers(note.mark()));
        write(shard, log.self(), proven ? end : Mark.UNREACHABLE);
        runs.write(new MarkFile.Note(key, new Mark(nextRun, end.count()), false));
        return proven;
    }

    void write(ShardId shard, MemberId log, Mark mark) throws IOException {
        file.write(new MarkFile.Note(key(shard, log), mark, false));
    }

    @Override
    public void close() throws IOException {
        try (runs) {
            file.close();
        }
    }

    private static MarkFile.Key key(ShardId shard, MemberId log) {
        return new MarkFile.Key(log.node(), shard, log.incarnation());
    }
}
