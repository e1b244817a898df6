package clickledger.simulation.world;

import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One leader's time in office, and what waits on it. The leader may go on believing in it after it is over. */
final class Term {
    record Proposal(byte[] entry, CompletableFuture<Object> result) {}

    final Member leader;

    /** The index of the empty entry with which the term began. */
    final int firstIndex;

    final List<Proposal> uncommitted = new ArrayList<>();
    final Map<Integer, CompletableFuture<Object>> unapplied = new LinkedHashMap<>();
    final List<CompletableFuture<Done>> barriers = new ArrayList<>();
    boolean announced;
    long lastMajorityMs;

    Term(Member leader, int firstIndex, long nowMs) {
        this.leader = leader;
        this.firstIndex = firstIndex;
        lastMajorityMs = nowMs;
    }

    /** The uncommitted entries stay, because the next leader may have some of them and commit them. */
    void failAllWaiting() {
        Refusal unknown = new Refusal(Refusal.Code.UNKNOWN, "the leader stepped down");
        List.copyOf(unapplied.values()).forEach(result -> result.completeExceptionally(unknown));
        List.copyOf(uncommitted).forEach(proposal -> proposal.result().completeExceptionally(unknown));
        Refusal notLeader = new Refusal(Refusal.Code.NOT_LEADER, "the leader stepped down");
        List.copyOf(barriers).forEach(barrier -> barrier.completeExceptionally(notLeader));
    }
}
