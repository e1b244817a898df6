package clickledger.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.JvmPauseMonitor;
import org.apache.ratis.util.MemoizedSupplier;
import org.jspecify.annotations.Nullable;

/** All the private members of Ratis that we touch. If a new version changes one, no member starts. */
final class RatisInternals {
    private static final Class<?> SERVER = type("RaftServerImpl");
    private static final Class<?> STATE = type("ServerState");
    private static final Class<?> NEWS = type("FollowerState$UpdateType");

    private static final Method GET_STATE = method(SERVER, "getState");
    private static final Method UPDATE_COMMIT = method(SERVER, "submitUpdateCommitEvent");
    private static final Method STAND = method(SERVER, "changeToCandidate", boolean.class);
    private static final Method RESET_TIMER = method(SERVER, "updateLastRpcTime", NEWS);
    private static final Method START_AS = method(SERVER, "startAsPeer", RaftPeerRole.class);
    private static final Method TAKE_TERM =
            method(SERVER, "changeToFollowerAndPersistMetadata", long.class, boolean.class, Object.class);
    private static final Method GRANT_VOTE = method(STATE, "grantVote", RaftPeerId.class);
    private static final Method STORE_VOTE = method(STATE, "persistMetadata");
    private static final Method LAST_ENTRY = method(STATE, "getLastEntry");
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
        set(state, "log", MemoizedSupplier.valueOf(() -> open(log, state)));
        Supplier<?> updaters = (Supplier<?>) get(state, "stateMachineUpdater");
        set(state, "stateMachineUpdater", MemoizedSupplier.valueOf(() -> {
            Object updater = updaters.get();
            set(updater, "awaitForSignal", new UpdaterSignal());
            return updater;
        }));
    }

    /** Each server has a thread that watches for pauses, only to close it for good or to end a lead, as an election would. */
    static void stopPauseMonitor(RaftServer server) {
        ((JvmPauseMonitor) get(server, "pauseMonitor")).stop();
    }

    /** Has a leader work out its commit index again. */
    static void updateCommit(RaftServer.Division division) {
        call(UPDATE_COMMIT, division);
    }

    /** Makes a bystander a follower, which may vote. The caller holds Ratis's lock. */
    static void follow(RaftServer.Division division) {
        call(START_AS, division, RaftPeerRole.FOLLOWER);
    }

    /** Returns once the vote is on disk. The caller holds Ratis's lock. */
    static void voteInNewTerm(RaftServer.Division division, long term, RaftPeerId candidate) {
        call(TAKE_TERM, division, term, true, "a vote");
        Object state = call(GET_STATE, division);
        call(GRANT_VOTE, state, candidate);
        call(STORE_VOTE, state);
    }

    /** In the log or, if that is empty, in the checkpoint. */
    static @Nullable TermIndex lastEntry(RaftServer.Division division) {
        return (TermIndex) call(LAST_ENTRY, call(GET_STATE, division));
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

    private static Object get(Object owner, String name) {
        try {
            return field(owner, name).get(owner);
        } catch (ReflectiveOperationException e) {
            throw changed(e);
        }
    }

    private static void set(Object owner, String name, Object value) {
        try {
            field(owner, name).set(owner, value);
        } catch (ReflectiveOperationException e) {
            throw changed(e);
        }
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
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
