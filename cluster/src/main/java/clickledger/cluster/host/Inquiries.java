package clickledger.cluster.host;

import clickledger.cluster.config.Member;
import clickledger.cluster.group.Fellows;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.identity.DiskIdentity;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.Transport;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.raft.Testimony;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Carries the questions of this node's members in doubt to the other nodes, where {@link Doubts} answers them. */
record Inquiries(NodeLoop loop, Transport transport, Peers peers, DiskIdentity identity) implements Fellows {
    private static final long TIMEOUT_MS = 2000;

    @Override
    public int inquire(RaftMember asker, long fence, Consumer<Testimony> answers) {
        List<Integer> others = peers.directory().members().stream()
                .map(Member::id)
                .filter(node -> node != transport.self())
                .toList();
        // A node that is away, or has no such replica, is asked again.
        others.forEach(node -> Futures.mayBeRefused(ask(node, asker, fence)
                .thenCompose(testimony -> requireSameFounding(node, asker, testimony))
                .thenAccept(answers)));
        return others.size();
    }

    @Override
    public OptionalLong clusterTimeMs() {
        Long nowMs = peers.clock().status().nowMs();
        return nowMs == null ? OptionalLong.empty() : OptionalLong.of(nowMs);
    }

    @Override
    public long wallTimeMs() {
        return Math.max(peers.clock().status().wallMs(), peers.clock().reading().wallMs());
    }

    /** The end of another founding's log would be a floor that the asker never reaches, or one that proves nothing. */
    private CompletableFuture<Testimony> requireSameFounding(int node, RaftMember asker, Testimony testimony) {
        if (!Lineage.isStrangeTo(asker, testimony.end())) {
            return CompletableFuture.completedFuture(testimony);
        }
        return identity.knowsOtherFounders(node, TIMEOUT_MS + peers.distanceMs())
                .thenApply(other -> {
                    if (other) {
                        throw new Refusal(Refusal.Code.UNAVAILABLE, "node " + node + " is of another founding");
                    }
                    return testimony;
                });
    }

    private CompletableFuture<Testimony> ask(int node, RaftMember asker, long fence) {
        return call(node, new Doubts.Testify(asker.shard(), fence)).thenApply(Doubts.Testified::testimony);
    }

    private <R> CompletableFuture<R> call(int node, Request<R> request) {
        return loop.adopt(transport.call(node, request, TIMEOUT_MS + peers.distanceMs()));
    }
}
