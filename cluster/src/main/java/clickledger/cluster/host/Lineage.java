package clickledger.cluster.host;

import clickledger.cluster.group.Membership;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.identity.FirstDisks;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.MemberId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two foundings of one cluster apart. If all founders lose their folders, their new machines found an empty cluster with the
 * same id, whose leaders would have the survivors' replicas replaced or deleted. So no leader rules on a replica of another founding,
 * and the node with the shorter history stops serving. It runs on the node's loop.
 */
final class Lineage {
    private static final Logger LOG = LoggerFactory.getLogger(Lineage.class);

    private final HostServices services;
    private final RaftMember member;
    private boolean hasWarned;

    Lineage(HostServices services, RaftMember member) {
        this.services = services;
        this.member = member;
    }

    /** Asks the leader where this replica stands. */
    CompletableFuture<Membership.Ruling> apply(long timeoutMs) {
        return apply(services, member.shard(), member.self(), end(), timeoutMs);
    }

    /** The same for a replica whose history ends there. */
    static CompletableFuture<Membership.Ruling> apply(
            HostServices services, ShardId shard, MemberId self, Base end, long timeoutMs) {
        Membership.Apply apply = new Membership.Apply(
                self, history(services, end), services.identity().syncedMarks(shard));
        return services.shards().callLeader(shard, apply, timeoutMs);
    }

    /** Two foundings that both have a leader would never meet otherwise, and the later would get all requests. */
    boolean hearsOfLaterLeader() {
        return services.peers().leaderTerm(member.shard()) > member.status().term();
    }

    CompletableFuture<Membership.Ruling> judge(Membership.Apply apply, Membership membership) {
        Membership.History other = apply.history();
        if (other == null || !isOfOtherFounding(other)) {
            return membership.judge(apply);
        }
        giveWayIfShorterThan(other);
        return CompletableFuture.completedFuture(new Membership.Ruling(Membership.Standing.PENDING, 0, own()));
    }

    /** A leader that has committed less than this replica has not seen its whole history, so its word deletes nothing. */
    boolean believes(Membership.Ruling ruling) {
        Membership.History other = ruling.history();
        if (other != null) {
            giveWayIfShorterThan(other);
            return false;
        }
        long reached = member.log().commitIndex();
        if (ruling.standing() != Membership.Standing.UNWANTED || ruling.commitIndex() >= reached) {
            return true;
        }
        if (!hasWarned) {
            hasWarned = true;
            LOG.info(
                    "{} is kept here until its leader, which doesn't want it, has reached entry {}",
                    member.shard(),
                    reached);
        }
        return false;
    }

    /** The lists alone prove nothing: format version 1 let a node keep one that an earlier cluster had left in its folder. */
    private boolean isOfOtherFounding(Membership.History other) {
        Membership.History own = own();
        return own != null && !own.founding().equals(other.founding()) && isStrangeTo(member, other.end());
    }

    /** Whether a log that ends there shows no tie to this member's. One of its own founding may have moved on that far too. */
    static boolean isStrangeTo(RaftMember member, Base end) {
        List<MemberId> voters = end.voters().all();
        return !voters.isEmpty()
                && voters.stream().noneMatch(member.log().voters()::contains)
                && !member.log().has(end.index(), end.term());
    }

    private void giveWayIfShorterThan(Membership.History other) {
        if (member.log().lastIndex() < other.end().index()) {
            services.peers()
                    .directory()
                    .shutOut()
                    .complete("the cluster has been founded twice, and the other founding has the longer history of "
                            + member.shard() + " (see docs/runbooks.md#founded-twice)");
        }
    }

    private Membership.@Nullable History own() {
        return history(services, end());
    }

    Base end() {
        return member.log().baseAt(member.log().lastIndex());
    }

    private static Membership.@Nullable History history(HostServices services, Base end) {
        FirstDisks known = services.identity().firstDisks();
        return known.agreed() ? new Membership.History(known.disks(), end) : null;
    }
}
