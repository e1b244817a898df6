package clickledger.cluster.raft;

import clickledger.cluster.identity.PeerId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * A settled leader's usual work, done on the thread that has the news: adding an entry, and committing it. Ratis would
 * wake three more threads. It is left whatever changes a term, a role or the voters, and its lock keeps the two apart.
 */
final class DirectLead {
    private static final int MAX_UNCOMMITTED_ENTRIES = 4096;

    private final PeerId self;
    private final TransportRpc rpc;
    private final RaftServer.Division division;
    private final Supplier<Voters> voters;
    private final AtomicInteger handOvers = new AtomicInteger();

    DirectLead(PeerId self, TransportRpc rpc, RaftServer.Division division, Supplier<Voters> voters) {
        this.self = self;
        this.rpc = rpc;
        this.division = division;
        this.voters = voters;
    }

    /** Says whether it added the entry. What was decided in one term must not be logged in another. */
    boolean append(long term, StateMachineLogEntryProto data) {
        if (!isSettled()) {
            return false;
        }
        RaftLog log = division.getRaftLog();
        synchronized (division) {
            if (!isSettled()
                    || division.getInfo().getCurrentTerm() != term
                    || rpc.log.isFull()
                    || log.getNextIndex() - log.getLastCommittedIndex() > MAX_UNCOMMITTED_ENTRIES) {
                return false;
            }
            log.appendEntry(LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(log.getNextIndex())
                    .setStateMachineLogEntry(data)
                    .build());
        }
        rpc.links.forEach(FollowerLink::pump);
        return true;
    }

    /** Commits what a majority has synced. Gives false if that is Ratis's to do, because more may follow from it. */
    boolean commit() {
        if (!isSettled()) {
            return false;
        }
        RaftLog log = division.getRaftLog();
        synchronized (division) {
            Voters quorum = voters.get();
            if (!isSettled() || !quorum.outgoing().isEmpty() || quorum.index() > log.getLastCommittedIndex()) {
                return false;
            }
            long term = division.getInfo().getCurrentTerm();
            log.updateCommitIndex(quorum.reachedByMajority(voter -> syncedIndex(voter, term)), term, true);
        }
        rpc.owner.committed();
        return true;
    }

    /** Adds nothing meanwhile, so that the successor can catch up. */
    CompletableFuture<Boolean> whileHandingOver(Supplier<CompletableFuture<Boolean>> handOver) {
        synchronized (division) {
            handOvers.incrementAndGet();
        }
        return handOver.get().whenComplete((_, _) -> handOvers.decrementAndGet());
    }

    /** Also asked before taking the lock, which a deposed leader holds while it stores the new term. */
    private boolean isSettled() {
        DivisionInfo info = division.getInfo();
        return info.isAlive() && info.isLeader() && handOvers.get() == 0;
    }

    private long syncedIndex(PeerId voter, long term) {
        if (voter.equals(self)) {
            return rpc.log.syncedIndex();
        }
        for (FollowerLink link : rpc.links) {
            if (link.term == term && link.peer.equals(voter)) {
                return link.matchIndex();
            }
        }
        return -1;
    }
}
