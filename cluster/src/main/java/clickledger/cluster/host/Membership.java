package clickledger.cluster.host;

import clickledger.cluster.identity.PeerId;
import clickledger.cluster.net.Elapsed;
import clickledger.cluster.raft.RaftMember;
import clickledger.cluster.raft.Voters;
import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A leader's decisions on who votes. It runs on the loop, behind a read barrier. Each change adds, removes or replaces
 * one voter: Ratis skips the rest of a joint change when the leader changes, which is safe only if every old majority
 * meets every new one. A replaced incarnation never votes again, so that holds for a replacement too.
 */
final class Membership {
    /** For how long a node stays invited after the last {@link PlaceReplicas} that named it. */
    static final long INVITATION_MS = 30_000;

    private final HostServices services;
    private final ShardId shard;
    private final RaftMember member;
    private CompletableFuture<Boolean> change = CompletableFuture.completedFuture(true);
    private List<Integer> invited = List.of();
    private long invitedMs;

    /**
     * Sent to the leader by a replica that doesn't vote, or that hears from no leader.
     *
     * @param newcomer whether this identity has certainly never been a voter
     */
    @Format("host.ask-to-join")
    record Apply(PeerId peer, boolean newcomer) implements Request<Ruling> {}

    @Format("host.ruling")
    record Ruling(Standing standing) {}

    enum Standing {
        VOTER,
        PENDING,
        RETIRED,
        UNWANTED
    }

    /** Tells a node to start a replica of the shard, which then applies to the leader. */
    @Format("host.invite")
    record Invite(ShardId shard) implements Request<Done> {}

    Membership(HostServices services, ShardId shard, RaftMember member) {
        this.services = services;
        this.shard = shard;
        this.member = member;
    }

    Ruling judge(Apply apply) {
        Voters voters = member.voters();
        int node = apply.peer().node();
        if (voters.contains(apply.peer())) {
            return new Ruling(Standing.VOTER);
        }
        if (!isSettled(voters)) {
            return new Ruling(Standing.PENDING);
        }
        boolean isInvited = invited.contains(node) && Elapsed.nowMs() - invitedMs < INVITATION_MS;
        if (!isInvited && !voters.nodes().contains(node)) {
            return new Ruling(Standing.UNWANTED);
        }
        if (!apply.newcomer()) {
            return new Ruling(Standing.RETIRED);
        }
        List<PeerId> next = without(voters, node);
        next.add(apply.peer());
        change = member.leadership().changeVoters(voters.current(), next);
        return new Ruling(Standing.PENDING);
    }

    PlaceReplicas.Placed step(PlaceReplicas place) {
        if (place.nodes().isEmpty()) {
            throw new Refusal(Refusal.Code.INVALID, shard + " needs at least one replica");
        }
        Voters voters = member.voters();
        List<Integer> nodes = voters.nodes();
        invited = place.nodes().stream().filter(node -> !nodes.contains(node)).toList();
        invitedMs = Elapsed.nowMs();
        invited.forEach(node -> services.transport().call(node, new Invite(shard), 1000));
        List<Integer> surplus =
                nodes.stream().filter(node -> !place.nodes().contains(node)).toList();
        boolean grown = invited.isEmpty() && isSettled(voters);
        if (grown && !surplus.isEmpty()) {
            removeOne(voters, surplus);
        }
        return new PlaceReplicas.Placed(grown && surplus.isEmpty(), nodes);
    }

    /** Takes a voter that is down first, and none whose going would leave too few that answer. */
    private void removeOne(Voters voters, List<Integer> surplus) {
        List<Integer> others =
                surplus.stream().filter(node -> node != services.self()).toList();
        if (others.isEmpty()) {
            member.leadership().successors(0).stream()
                    .findFirst()
                    .ifPresent(successor -> change = member.leadership().transfer(successor));
            return;
        }
        Optional<Integer> down =
                others.stream().filter(node -> !services.peers().isUp(node)).findFirst();
        List<PeerId> next = without(voters, down.orElse(others.getFirst()));
        if (member.leadership().wouldBeQuorate(next)) {
            change = member.leadership().changeVoters(voters.current(), next);
        }
    }

    private boolean isSettled(Voters voters) {
        return change.isDone() && voters.outgoing().isEmpty() && voters.index() <= member.commitIndex();
    }

    private static List<PeerId> without(Voters voters, int node) {
        List<PeerId> rest = new ArrayList<>(voters.current());
        rest.removeIf(peer -> peer.node() == node);
        return rest;
    }
}
