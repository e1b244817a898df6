package clickledger.cluster.host;

import clickledger.cluster.group.Membership;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.identity.FirstDisks;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two foundings of one cluster apart. If all founders lose their folders, their new machines found an empty cluster with the
 * same id, whose leaders would have the survivors' replicas replaced or deleted. So no leader rules on a replica of another founding,
 * and the node with the shorter history stops serving. It runs on the node's loop.
 */
final class Lineage {
    private final HostServices services;
    private final RaftMember member;

    Lineage(HostServices services, RaftMember member) {
        this.services = services;
        this.member = member;
    }

    Membership.Apply application() {
        return new Membership.Apply(member.self(), services.peers().directory().formatVersion() < 2 ? null : own());
    }

    CompletableFuture<Membership.Ruling> judge(Membership.Apply apply, Membership membership) {
        return meetsOtherFounding(apply.history())
                ? CompletableFuture.completedFuture(new Membership.Ruling(Membership.Standing.PENDING, 0, own()))
                : membership.judge(apply);
    }

    /** A leader that has committed less than this replica has not seen its whole history, so its word deletes nothing. */
    boolean believes(Membership.Ruling ruling) {
        return !meetsOtherFounding(ruling.history())
                && (ruling.standing() != Membership.Standing.UNWANTED
                        || ruling.commitIndex() >= member.log().commitIndex());
    }

    private boolean meetsOtherFounding(Membership.@Nullable History other) {
        Membership.History own = own();
        if (own == null || other == null || own.founding().equals(other.founding())) {
            return false;
        }
        if (own.lastIndex() < other.lastIndex()) {
            services.peers()
                    .directory()
                    .shutOut()
                    .complete("the cluster has been founded twice, and the other founding has the longer history of "
                            + member.shard() + " (see docs/runbooks.md#founded-twice)");
        }
        return true;
    }

    private Membership.@Nullable History own() {
        FirstDisks known = services.identity().firstDisks();
        return known.agreed()
                ? new Membership.History(known.disks(), member.log().lastIndex())
                : null;
    }
}
