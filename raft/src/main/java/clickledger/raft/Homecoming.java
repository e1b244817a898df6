package clickledger.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The check of a log that has forgotten nothing on this host, but may have gone on from a copy on another while its process was down.
 * It took part there only once a majority of its voters without itself, or all the others, knew that run. So a quorum of the same
 * voters would refuse this disk, if it is asked. A later voter may never have heard of the run.
 */
final class Homecoming {
    private final MemberId self;
    private final Set<MemberId> witnesses = new HashSet<>();
    private Voters own;
    private Base latest;

    Homecoming(MemberId self, Base end) {
        this.self = self;
        own = end.voters();
        latest = end;
    }

    /** An empty log has been told the group's first voters. */
    void founded(Base end) {
        own = end.voters();
        hearOf(end);
    }

    void hear(Testimony testimony) {
        witnesses.add(testimony.witness());
        hearOf(testimony.end());
    }

    boolean haveVotersChanged() {
        return !latest.voters().equals(own);
    }

    /**
     * The other run may have begun under any voters from its own to the latest. Those who are in both were voters all along, and with
     * one newcomer at most, a quorum of both is enough for each list in between.
     */
    boolean isOver(Predicate<MemberId> vouches) {
        Voters now = latest.voters();
        List<MemberId> newcomers =
                now.all().stream().filter(voter -> !own.contains(voter)).toList();
        Predicate<MemberId> agrees = voter -> voter.node() == self.node()
                || (now.contains(voter) && witnesses.contains(voter) && vouches.test(voter));
        return newcomers.size() <= 1 && own.isQuorum(agrees) && now.isQuorum(agrees);
    }

    private void hearOf(Base end) {
        if (end.isLaterThan(latest.index(), latest.term())) {
            latest = end;
        }
    }
}
