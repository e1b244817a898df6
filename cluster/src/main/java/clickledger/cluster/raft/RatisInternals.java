package clickledger.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.MemoizedSupplier;

/**
 * Ratis has an interface for its log but no way to supply one, so this puts ours where it would have put its own. These
 * are the only private members of Ratis that we touch, and no member starts if one of them has changed.
 */
final class RatisInternals {
    private RatisInternals() {}

    /** Before the server starts. It opens the log once it has read the checkpoint's voters. */
    static void install(RaftServer.Division division, RaftLog log) {
        Object state = call(division, "getState");
        try {
            Field field = state.getClass().getDeclaredField("log");
            field.setAccessible(true);
            field.set(state, MemoizedSupplier.valueOf(() -> open(log, state)));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this version of Ratis keeps its log elsewhere", e);
        }
    }

    /** Has a leader work out its commit index again. */
    static void updateCommit(RaftServer.Division division) {
        call(division, "submitUpdateCommitEvent");
    }

    private static RaftLog open(RaftLog log, Object state) {
        try {
            log.open(log.getSnapshotIndex(), (LogEntryProto entry) -> call(state, "setRaftConf", entry));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return log;
    }

    private static Object call(Object target, String name, Object... arguments) {
        try {
            Class<?>[] types = Stream.of(arguments).map(Object::getClass).toArray(Class<?>[]::new);
            Method method = target.getClass().getDeclaredMethod(name, types);
            method.setAccessible(true);
            return method.invoke(target, arguments);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot call " + name + " in this version of Ratis", e);
        }
    }
}
