package clickledger.cluster.host;

import clickledger.cluster.group.Leadership;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.life.State.Fork;
import clickledger.core.io.Format;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.Log;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that the shard has gone on without entries which this member knows to be committed, as after a disk went back
 * unnoticed. Such a member could never follow the leader. It runs on the node's loop.
 */
final class ForkWatch {
    private static final long INTERVAL_MS = 1000;

    /** Asks a leader, which need not have committed anything: it may need the asker for that. */
    @Format(value = "fork.ask", since = 2)
    record Ask(ShardId shard, long index, long term) implements Request<Answer> {}

    /** @param base where the leader's log begins */
    @Format(value = "fork.answer", since = 2)
    record Answer(boolean lacksEntry, Base base, boolean hasCheckpoint) {}

    private final HostServices services;
    private final Consumer<Fork> onFork;
    private long nextAskMs;

    ForkWatch(HostServices services, Consumer<Fork> onFork) {
        this.services = services;
        this.onFork = onFork;
        nextAskMs = services.nowMs();
    }

    /** A deposed leader may lack a committed entry. One that a quorum follows after the question came cannot. */
    static CompletableFuture<Answer> answer(Ask ask, @Nullable ReplicaKeeper keeper) {
        RaftMember member = keeper == null ? null : keeper.member();
        if (keeper == null || member == null) {
            throw Leadership.notLeader();
        }
        return member.leadership().confirm().thenApply(_ -> {
            Log log = member.log();
            return new Answer(
                    ask.index() >= log.baseIndex() && !log.has(ask.index(), ask.term()),
                    log.baseAt(log.baseIndex()),
                    keeper.folder.checkpoint() != null);
        });
    }

    static CompletableFuture<Answer> ask(HostServices services, int leader, RaftMember member, Base entry) {
        Ask ask = new Ask(member.shard(), entry.index(), entry.term());
        return services.loop().adopt(services.transport().call(leader, ask, 2 * INTERVAL_MS));
    }

    void check(RaftMember member) {
        OptionalInt leader = member.estrangedLeader();
        if (leader.isEmpty() || services.nowMs() < nextAskMs) {
            return;
        }
        nextAskMs = services.nowMs() + INTERVAL_MS;
        long term = member.status().term();
        Base committed = member.log().baseAt(member.log().commitIndex());
        Futures.mayBeRefused(ask(services, leader.getAsInt(), member, committed).thenAccept(answer -> {
            if (answer.lacksEntry()
                    && member.status().term() == term
                    && member.log().commitIndex() == committed.index()
                    && member.estrangedLeader().equals(leader)) {
                onFork.accept(new Fork(leader.getAsInt(), answer.base(), answer.hasCheckpoint()));
            }
        }));
    }
}
