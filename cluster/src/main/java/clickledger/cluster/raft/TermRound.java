package clickledger.cluster.raft;

import clickledger.cluster.identity.PeerId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** One round of asking followers whether a leader's term still stands. */
final class TermRound {
    private final PeerId self;
    private final Voters voters;
    private final Set<PeerId> agreed = ConcurrentHashMap.newKeySet();
    private final List<CompletableFuture<Void>> answers = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Boolean> confirmed = new CompletableFuture<>();

    TermRound(PeerId self, Voters voters) {
        this.self = self;
        this.voters = voters;
        agreed.add(self);
    }

    CompletableFuture<Boolean> confirmed() {
        return confirmed;
    }

    /** Just enough prompt followers to make a quorum, or all the prompt ones if they are too few. */
    List<FollowerLink> bareQuorum(List<FollowerLink> links) {
        List<FollowerLink> chosen = new ArrayList<>();
        List<PeerId> peers = new ArrayList<>(List.of(self));
        for (FollowerLink link : links) {
            if (link.isPrompt() && !voters.isQuorum(peers::contains)) {
                chosen.add(link);
                peers.add(link.peer);
            }
        }
        return chosen;
    }

    /** Gives whether there is a quorum once all who have been asked so far have answered. */
    CompletableFuture<Boolean> ask(List<FollowerLink> links) {
        for (FollowerLink link : links) {
            answers.add(link.confirmTerm().thenAccept(inTerm -> {
                if (inTerm && agreed.add(link.peer) && voters.isQuorum(agreed::contains)) {
                    confirmed.complete(true);
                }
            }));
        }
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenApply(_ -> voters.isQuorum(agreed::contains));
    }

    void askLast(List<FollowerLink> links) {
        ask(links).thenAccept(confirmed::complete);
    }
}
