package clickledger.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.MemoizedSupplier;

/** All the private members of Ratis that we touch. If a new version changes one, no member starts. */
final class RatisInternals {
    private static final Class<?> SERVER = type("RaftServerImpl");
    private static final Class<?> STATE = type("ServerState");
    private static final Class<?> NEWS = type("FollowerState$UpdateType");

    private static final Method GET_STATE = method(SERVER, "getState");
    private static final Method UPDATE_COMMIT = method(SERVER, "submitUpdateCommitEvent");
    private static final Method STAND = method(SERVER, "changeToCandidate", boolean.class);
    private static final Method RESET_TIMER = method(SERVER, "updateLastRpcTime", NEWS);
    private static final Method SET_VOTERS = method(STATE, "setRaftConf", LogEntryProto.class);

    /** One of the kinds of news that reset the timer and do nothing else. */
    private static final Object PLAIN_NEWS = Arrays.stream(NEWS.getEnumConstants())
            .filter(kind -> kind.toString().equals("REQUEST_VOTE"))
            .findFirst()
            .orElseThrow();

    private RatisInternals() {}

    /** Ratis has an interface for its log but no way to supply one. Call this before the server starts. */
    static void install(RaftServer.Division division, RaftLog log) {
        Object state = call(GET_STATE, division);
        try {
            Field field = STATE.getDeclaredField("log");
            field.setAccessible(true);
            field.set(state, MemoizedSupplier.valueOf(() -> open(log, state)));
        } catch (ReflectiveOperationException e) {
            throw changed(e);
        }
    }

    /** Has a leader work out its commit index again. */
    static void updateCommit(RaftServer.Division division) {
        call(UPDATE_COMMIT, division);
    }

    /** Has a follower ask for pre-votes now. The caller holds Ratis's lock. */
    static void stand(RaftServer.Division division) {
        call(STAND, division, false);
    }

    /** Keeps a follower from standing, and from giving a pre-vote, for one more timeout. */
    static void leaderHeard(RaftServer.Division division) {
        call(RESET_TIMER, division, PLAIN_NEWS);
    }

    private static RaftLog open(RaftLog log, Object state) {
        try {
            log.open(log.getSnapshotIndex(), entry -> call(SET_VOTERS, state, entry));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return log;
    }

    private static Class<?> type(String name) {
        try {
            return Class.forName("org.apache.ratis.server.impl." + name);
        } catch (ClassNotFoundException e) {
            throw changed(e);
        }
    }

    private static Method method(Class<?> owner, String name, Class<?>... parameters) {
        try {
            Method method = owner.getDeclaredMethod(name, parameters);
            method.setAccessible(true);
            return method;
        } catch (NoSuchMethodException e) {
            throw changed(e);
        }
    }

    private static Object call(Method method, Object target, Object... arguments) {
        try {
            return method.invoke(target, arguments);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Ratis failed in " + method.getName(), e);
        }
    }

    private static IllegalStateException changed(ReflectiveOperationException cause) {
        return new IllegalStateException("this is not the version of Ratis that clickledger was built for", cause);
    }
}
