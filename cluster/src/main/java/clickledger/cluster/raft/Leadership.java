package clickledger.cluster.raft;

import clickledger.cluster.identity.PeerId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/** What only a leader can do or know. Safe for any thread; nothing blocks. */
public final class Leadership {
    /** Proposals are refused while a transfer is pending. */
    private static final long TRANSFER_TIMEOUT_MS = 500;

    private static final long SLOW_ANSWER_MS = 20;

    private final PeerId self;
    private final TransportRpc rpc;
    private final RaftServer.Division division;
    private final DirectLead lead;
    private final Supplier<Voters> voters;
    private final ClientId admin = ClientId.randomId();

    Leadership(PeerId self, TransportRpc rpc, RaftServer.Division division, DirectLead lead, Supplier<Voters> voters) {
        this.self = self;
        this.rpc = rpc;
        this.division = division;
        this.lead = lead;
        this.voters = voters;
    }

    /** Whether it has won an election, though it may not have committed anything yet. */
    public boolean isElected() {
        return division.getInfo().isLeader();
    }

    /** For a caller that has seen an entry of that term committed. */
    public boolean leadsIn(long term) {
        return isElected() && division.getInfo().getCurrentTerm() == term;
    }

    /**
     * Gives true once a quorum has shown, after this call, that it is in no later term than {@code term}. Ratis's own
     * ReadIndex skips that round if the commit index has not moved, which is just how things look to a deposed leader.
     */
    public CompletableFuture<Boolean> confirm(long term) {
        Voters quorum = voters.get();
        List<FollowerLink> links = links();
        links.removeIf(link -> link.term != term);
        if (!leadsIn(term)) {
            return CompletableFuture.completedFuture(false);
        }
        TermRound round = new TermRound(self, quorum);
        // Asking a bare quorum halves the messages. The rest are asked if one of those is slow or says no.
        List<FollowerLink> first = round.bareQuorum(links);
        links.removeAll(first);
        round.ask(first)
                .completeOnTimeout(false, SLOW_ANSWER_MS, TimeUnit.MILLISECONDS)
                .thenAccept(enough -> round.askLast(enough ? List.of() : links));
        return round.confirmed();
    }

    /** Whether followers may be hearing this leader while it hears no quorum, so that nobody stands against it. */
    public boolean isCutOff() {
        return !links().isEmpty() && !isQuorum(true, link -> link.silenceMs() < RaftTiming.QUORUM_SILENCE_MS);
    }

    /** Whether the voters that have room on their disks are too few to commit. */
    public boolean quorumLacksRoom() {
        // A new leader has no links yet, and must not take that for full disks.
        List<PeerId> full = links().stream()
                .filter(FollowerLink::diskLow)
                .map(link -> link.peer)
                .toList();
        return !voters.get().isQuorum(peer -> peer.equals(self) ? !rpc.owner.diskLow() : !full.contains(peer));
    }

    /** Whether these voters would have a majority that answers. */
    public boolean wouldBeQuorate(List<PeerId> peers) {
        List<PeerId> answering = links().stream()
                .filter(link -> link.silenceMs() < RaftTiming.QUORUM_SILENCE_MS)
                .map(link -> link.peer)
                .toList();
        return new Voters(-1, peers, List.of()).isQuorum(peer -> peer.equals(self) || answering.contains(peer));
    }

    /** Whether a follower that may be back soon still needs the entry at {@code index}. */
    public boolean isAwaited(long index) {
        return links().stream().anyMatch(link -> link.matchIndex() < index);
    }

    /** The last entry that all the followers that answer have, or {@code Long.MAX_VALUE} if there are none. */
    long sentToAllIndex() {
        long index = Long.MAX_VALUE;
        for (FollowerLink link : rpc.links) {
            if (link.silenceMs() < RaftTiming.QUORUM_SILENCE_MS) {
                index = Math.min(index, link.matchIndex());
            }
        }
        return index;
    }

    /** The voters that have been fit to lead for at least {@code fitForMs}, the most up to date first. */
    public List<PeerId> successors(long fitForMs) {
        List<PeerId> current = voters.get().current();
        record Candidate(PeerId peer, long matchIndex) {}
        return links().stream()
                .filter(link -> link.fitForMs() >= fitForMs && current.contains(link.peer))
                .map(link -> new Candidate(link.peer, link.matchIndex()))
                .sorted(Comparator.comparingLong(Candidate::matchIndex).reversed())
                .map(Candidate::peer)
                .toList();
    }

    /** Passes the lead to a voter or, given null, just steps down. Gives whether that happened. */
    public CompletableFuture<Boolean> transfer(@Nullable PeerId successor) {
        RaftPeerId to = successor == null ? null : RaftPeerId.valueOf(successor.toString());
        var request = new TransferLeadershipRequest(
                admin, division.getId(), RaftMember.groupOf(rpc.shard), 0, to, TRANSFER_TIMEOUT_MS);
        return lead.whileHandingOver(() -> submit(() -> division.getRaftServer().transferLeadershipAsync(request)));
    }

    /** Changes the voters unless they have changed meanwhile. A newcomer votes only once it has caught up. */
    public CompletableFuture<Boolean> changeVoters(List<PeerId> from, List<PeerId> to) {
        var change = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(RaftMember.raftPeers(from))
                .setServersInNewConf(RaftMember.raftPeers(to))
                .build();
        var request = new SetConfigurationRequest(admin, division.getId(), RaftMember.groupOf(rpc.shard), 0, change);
        return submit(() -> division.getRaftServer().setConfigurationAsync(request));
    }

    private CompletableFuture<Boolean> submit(
            CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> command) {
        return CompletableFuture.supplyAsync(
                        () -> JavaUtils.callAsUnchecked(command, UncheckedIOException::new), rpc.network.blocking)
                .thenCompose(reply -> reply)
                .handle((reply, failure) -> failure == null && reply.isSuccess());
    }

    private boolean isQuorum(boolean selfAgrees, Predicate<FollowerLink> agrees) {
        List<PeerId> agreed =
                links().stream().filter(agrees).map(link -> link.peer).toList();
        return voters.get().isQuorum(peer -> peer.equals(self) ? selfAgrees : agreed.contains(peer));
    }

    private List<FollowerLink> links() {
        return new ArrayList<>(rpc.links);
    }
}
