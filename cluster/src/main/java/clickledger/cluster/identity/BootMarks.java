package clickledger.cluster.identity;

import clickledger.cluster.log.Mark;
import clickledger.cluster.log.RecoveredLog;
import clickledger.cluster.machine.Disk;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.io.Closeable;
import java.io.IOException;

/**
 * How far each proven log has come since the machine booted. No image of the machine has these marks, so a log that covers its
 * own has forgotten nothing. Safe for any thread.
 */
final class BootMarks implements Closeable {
    private final MarkFile file;

    BootMarks(Disk boot) throws IOException {
        file = new MarkFile(boot, "boot.marks");
    }

    /** For an incarnation that has just been drawn, and so has promised nothing. */
    void begin(ShardId shard, MemberId log) throws IOException {
        write(shard, log, Mark.NONE);
    }

    /** Says whether the log is proven. If it is not, its mark ends: a later copy of it would lack what it promises from now on. */
    boolean admit(ShardId shard, RecoveredLog log) throws IOException {
        MarkFile.Key key = key(shard, log.self());
        boolean proven = file.notes(shard).stream()
                .anyMatch(note -> note.key().equals(key) && log.runs().covers(note.mark()));
        write(shard, log.self(), proven ? log.runs().mark() : Mark.UNREACHABLE);
        return proven;
    }

    void write(ShardId shard, MemberId log, Mark mark) throws IOException {
        file.write(new MarkFile.Note(key(shard, log), mark, false));
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private static MarkFile.Key key(ShardId shard, MemberId log) {
        return new MarkFile.Key(log.node(), shard, log.incarnation());
    }
}
