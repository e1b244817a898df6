package clickledger.cluster.net;

import clickledger.cluster.machine.NodeLoop;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Query;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A read in one round trip. The leader answers at once, and meanwhile the reader's own node asks the other voters whom they follow. If
 * a quorum has said since the read began that it is in the leader's term, no later leader can have shown anything before that.
 */
final class WitnessedReads {
    /** A leader that has been deposed may refuse these wrongly. */
    private static final Set<Refusal.Code> RESTS_ON_THE_VIEW =
            Set.of(Refusal.Code.INVALID, Refusal.Code.NOT_FOUND, Refusal.Code.CONFLICT);

    private final Peers peers;
    private final int self;
    private final FollowerPolls polls;

    interface Leader {
        CompletableFuture<ClaimedRead.Answer> ask(ClaimedRead read);
    }

    WitnessedReads(Transport transport, Peers peers, NodeLoop loop) {
        this.peers = peers;
        self = transport.self();
        polls = new FollowerPolls(transport, loop);
    }

    /** {@code afterBarrier} reads again, in the way that needs no witnesses. */
    // A replica answers each request with its answer type, and the last stage unwraps the nested future.
    @SuppressWarnings({"unchecked", "FutureReturnValueIgnored"})
    <R> CompletableFuture<R> read(
            ShardId shard, Query<R> query, Leader leader, Supplier<CompletableFuture<R>> afterBarrier) {
        Map<Integer, CompletableFuture<AskFollowers.Answer>> witnesses = new LinkedHashMap<>();
        witnessesOf(shard).forEach(node -> witnesses.put(node, polls.ask(node, shard)));
        return leader.ask(new ClaimedRead(query.caller(), query.request()))
                .handle((claimed, failure) -> {
                    if (failure == null) {
                        return new Hearing(shard, claimed, witnesses)
                                .verdict()
                                .thenCompose(holds -> holds
                                        ? CompletableFuture.completedFuture((R) claimed.value())
                                        : afterBarrier.get());
                    }
                    return RESTS_ON_THE_VIEW.contains(Refusal.of(failure).code())
                            ? afterBarrier.get()
                            : CompletableFuture.<R>failedFuture(Refusal.of(failure));
                })
                .thenCompose(answer -> answer);
    }

    /** It goes by hints. A wrong choice only costs the second read. */
    private List<Integer> witnessesOf(ShardId shard) {
        int leader = peers.leader(shard).orElse(0);
        ReplicaReport report = leader == 0 ? null : peers.replica(leader, shard);
        List<Integer> followers = new ArrayList<>(report == null ? List.of() : report.voters());
        followers.removeIf(node -> node == leader);
        boolean twoAreAQuorum = followers.size() <= 2;
        followers.removeIf(node -> !peers.isUp(node));
        return twoAreAQuorum && followers.contains(self) ? List.of(self) : followers;
    }

    /** Weighs one claim as the witnesses' answers come. */
    private record Hearing(
            ShardId shard, ClaimedRead.Answer claim, Map<Integer, CompletableFuture<AskFollowers.Answer>> witnesses) {
        CompletableFuture<Boolean> verdict() {
            CompletableFuture<Boolean> verdict = new CompletableFuture<>();
            List<CompletableFuture<AskFollowers.Answer>> awaited = witnesses.values().stream()
                    .filter(answer -> !answer.isDone())
                    .toList();
            weigh(verdict);
            if (!verdict.isDone()) {
                awaited.forEach(answer -> Futures.whenDone(answer, (_, _) -> weigh(verdict)));
            }
            return verdict;
        }

        private void weigh(CompletableFuture<Boolean> verdict) {
            if (claim.voters().isQuorum(voter -> bearsOut(voter, false))) {
                verdict.complete(true);
            } else if (!claim.voters().isQuorum(voter -> bearsOut(voter, true))) {
                verdict.complete(false);
            }
        }

        private boolean bearsOut(MemberId voter, boolean ifAwaited) {
            if (voter.equals(claim.leader())) {
                return true;
            }
            CompletableFuture<AskFollowers.Answer> answer = witnesses.get(voter.node());
            if (answer == null || !answer.isDone()) {
                return answer != null && ifAwaited;
            }
            return answer.join()
                    .members()
                    .contains(new AskFollowers.Following(shard, voter.incarnation(), claim.term()));
        }
    }
}
