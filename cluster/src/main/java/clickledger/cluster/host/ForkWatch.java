package clickledger.cluster.host;

import clickledger.cluster.group.Leadership;
import clickledger.cluster.group.RaftMember;
import clickledger.core.io.Format;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.Log;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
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

    /** The node whose history has won, and what it said. */
    record Fork(int node, Answer answer) {}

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

    /**
     * For a member that is about to be deleted, and so gets no entries that would replace its own. Gives the first index of
     * its log that the leader lacks, or one past the last. A fork is passed on, and fails the future.
     *
     * @param mayCopy whether to pass it on too if the leader's log begins too late to tell. Its checkpoint then shows it
     */
    CompletableFuture<Long> firstLacking(RaftMember member, boolean mayCopy) {
        Log log = member.log();
        Base last = log.baseAt(log.lastIndex());
        if (last.index() < 0 || services.peers().directory().formatVersion() < 2) {
            return CompletableFuture.completedFuture(last.index() + 1);
        }
        OptionalInt leader = services.peers().leader(member.shard());
        if (leader.isEmpty()) {
            return CompletableFuture.failedFuture(Leadership.notLeader());
        }
        long committed = log.commitIndex();
        LongFunction<CompletableFuture<Answer>> ask =
                index -> ask(leader.getAsInt(), member, log.baseAt(index)).thenApply(answer -> {
                    if (log.commitIndex() != committed || !last.equals(log.baseAt(log.lastIndex()))) {
                        throw new Refusal(Refusal.Code.UNAVAILABLE, "the log has moved on");
                    }
                    Base base = answer.base();
                    boolean isFork = answer.lacksEntry() && index <= committed;
                    boolean cannotTell = answer.lacksEntry()
                            ? index == base.index()
                            : last.index() < base.index() && last.term() != base.term();
                    if (isFork || (cannotTell && mayCopy)) {
                        onFork.accept(new Fork(leader.getAsInt(), new Answer(isFork, base, answer.hasCheckpoint())));
                        throw new Refusal(Refusal.Code.UNAVAILABLE, "it takes the leader's checkpoint first");
                    }
                    return answer;
                });
        return ask.apply(last.index())
                .thenCompose(answer -> answer.lacksEntry()
                        ? bisect(Math.max(0, committed), last.index(), ask)
                        : CompletableFuture.completedFuture(last.index() + 1));
    }

    /** The leader lacks the entry at {@code high}. */
    private static CompletableFuture<Long> bisect(long low, long high, LongFunction<CompletableFuture<Answer>> ask) {
        long middle = (low + high) >>> 1;
        return low == high
                ? CompletableFuture.completedFuture(high)
                : ask.apply(middle)
                        .thenCompose(answer ->
                                answer.lacksEntry() ? bisect(low, middle, ask) : bisect(middle + 1, high, ask));
    }

    private CompletableFuture<Answer> ask(int leader, RaftMember member, Base entry) {
        Ask ask = new Ask(member.shard(), entry.index(), entry.term());
        return services.loop().adopt(services.transport().call(leader, ask, 2 * INTERVAL_MS));
    }

    void check(RaftMember member) {
        OptionalInt leader = member.estrangedLeader();
        if (leader.isEmpty()
                || services.nowMs() < nextAskMs
                || services.peers().directory().formatVersion() < 2) {
            return;
        }
        nextAskMs = services.nowMs() + INTERVAL_MS;
        long term = member.status().term();
        Base committed = member.log().baseAt(member.log().commitIndex());
        Futures.mayBeRefused(ask(leader.getAsInt(), member, committed).thenAccept(answer -> {
            if (answer.lacksEntry()
                    && member.status().term() == term
                    && member.log().commitIndex() == committed.index()
                    && member.estrangedLeader().equals(leader)) {
                onFork.accept(new Fork(leader.getAsInt(), answer));
            }
        }));
    }
}
