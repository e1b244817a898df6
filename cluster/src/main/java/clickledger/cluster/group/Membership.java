package clickledger.cluster.group;

import clickledger.cluster.log.MemberMark;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.MemberId;
import clickledger.raft.Voters;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's decisions on who votes, each behind a read barrier and a roll call. A replica that is wanted first learns the log. Once it has
 * caught up, and holds the voters' marks, it is added, or swapped for its node's earlier incarnation, in one joint change. It runs on the node's loop.
 */
public final class Membership {
    /** For how long a node stays invited after the last {@link PlaceReplicas} that named it. */
    public static final long INVITATION_MS = 30_000;

    /** For how long a learner gets entries after it last applied. */
    private static final long LEARNING_MS = 10_000;

    /** A voter that is silent for less may only be restarting, and have the copy of the old days that its successor lacks. */
    private static final long GONE_MS = 60_000;

    private final RaftMember member;
    private final Leadership leadership;
    private final NodeLoop loop;
    private final Transport transport;
    private final IntPredicate serves;
    private final Predicate<List<Integer>> keepOldDays;
    private final Predicate<Apply> knowsTheVoters;
    private final Map<Integer, Learner> learners = new TreeMap<>();

    /** Since when each voter that is to go has been silent at every look, in this term. */
    private final Map<MemberId, Long> silentSinceMs = new HashMap<>();

    private long silenceTerm;
    private List<Integer> invited = List.of();
    private long invitedMs;

    /**
     * Sent to the leader, again and again, by a replica that doesn't serve yet, doesn't vote, or hears from no leader.
     *
     * @param marks those that its node has synced of the shard's other logs
     */
    @Format("voters.apply")
    public record Apply(
            MemberId member,
            @Since(2) @Nullable History history,
            @Since(4) @Nullable List<MemberMark> marks) implements Request<Ruling> {}

    /** Which disks founded a replica's cluster, and where its log ends. */
    public record History(List<MemberId> founding, Base end) {}

    /**
     * The commit index covers all that was committed before the replica applied.
     *
     * @param history the leader's, if the replica is of another founding
     */
    @Format("voters.ruling")
    public record Ruling(
            Standing standing,
            long commitIndex,
            @Since(2) @Nullable History history) {}

    /** Where a replica stands. It is a voter only once the change that admits it is complete. */
    public enum Standing {
        VOTER,
        PENDING,
        UNWANTED
    }

    /** Tells a node to start a replica of the shard, which then applies to the leader. */
    @Format("voters.invite")
    public record Invite(ShardId shard) implements Request<Done> {}

    /** It has caught up if it holds what was committed when it last applied. */
    private record Learner(MemberId id, long commitIndex, long appliedMs) {}

    /**
     * @param serves whether a node has said that its replica of this shard serves
     * @param keepOldDays whether these nodes are known to have the old files, which a voter may lack
     * @param knowsTheVoters whether an applicant's marks show each run of the voters that this node knows
     */
    public Membership(
            RaftMember member,
            NodeLoop loop,
            Transport transport,
            IntPredicate serves,
            Predicate<List<Integer>> keepOldDays,
            Predicate<Apply> knowsTheVoters) {
        this.knowsTheVoters = knowsTheVoters;
        this.serves = serves;
        this.keepOldDays = keepOldDays;
        this.member = member;
        this.loop = loop;
        this.transport = transport;
        leadership = member.leadership();
    }

    public CompletableFuture<Ruling> judge(Apply apply) {
        return asLeader(
                !member.log().voters().contains(apply.member()),
                () -> new Ruling(standing(apply), member.log().commitIndex(), null));
    }

    public CompletableFuture<PlaceReplicas.Placed> step(PlaceReplicas place) {
        return asLeader(true, () -> place(place.nodes()));
    }

    /** Stops sending entries to learners that vote by now, or have stopped applying. */
    public void dropIdleLearners() {
        if (learners.values()
                .removeIf(learner -> member.log().voters().contains(learner.id())
                        || loop.elapsedMs() - learner.appliedMs() > LEARNING_MS)) {
            teach();
        }
    }

    private <T> CompletableFuture<T> asLeader(boolean mayChangeVoters, Supplier<T> decision) {
        long term = member.status().term();
        CompletableFuture<?> barrier = leadership.readIndex(term);
        return (mayChangeVoters ? barrier.thenCompose(_ -> leadership.rollCall()) : barrier).thenApply(_ -> {
            if (!member.status().leadsIn(term)) {
                throw Leadership.notLeader();
            }
            return decision.get();
        });
    }

    private Standing standing(Apply apply) {
        MemberId applicant = apply.member();
        Voters voters = member.log().voters();
        boolean settled = member.log().hasSettledVoters();
        if (voters.contains(applicant)) {
            if (learners.remove(applicant.node()) != null) {
                teach();
            }
            return settled ? Standing.VOTER : Standing.PENDING;
        }
        int node = applicant.node();
        boolean isInvited = invited.contains(node) && loop.elapsedMs() - invitedMs < INVITATION_MS;
        if (!isInvited && !RaftMember.nodesOf(voters).contains(node)) {
            return settled ? Standing.UNWANTED : Standing.PENDING;
        }
        if (voters.all().stream().anyMatch(voter -> voter.node() == node && mayAnswer(voter))) {
            // A node runs one incarnation at a time, so this may be a late word from one that has gone.
            return Standing.PENDING;
        }
        Learner before = learners.put(node, new Learner(applicant, member.log().commitIndex(), loop.elapsedMs()));
        teach();
        if (before != null
                && before.id().equals(applicant)
                && knowsTheVoters.test(apply)
                && leadership
                        .followers()
                        .anyMatch(follower ->
                                follower.id().equals(applicant) && follower.matchIndex() >= before.commitIndex())) {
            change(Stream.concat(without(voters, node).stream(), Stream.of(applicant))
                    .toList());
        }
        return Standing.PENDING;
    }

    private PlaceReplicas.Placed place(List<Integer> wanted) {
        if (wanted.isEmpty()) {
            throw new Refusal(Refusal.Code.INVALID, member.shard() + " needs at least one replica");
        }
        List<Integer> nodes = RaftMember.nodesOf(member.log().voters());
        invited = wanted.stream().filter(node -> !nodes.contains(node)).toList();
        invitedMs = loop.elapsedMs();
        invited.forEach(node -> transport.send(node, new Invite(member.shard())));
        List<Integer> surplus =
                nodes.stream().filter(node -> !wanted.contains(node)).toList();
        noteSilence(surplus);
        boolean grown = invited.isEmpty() && member.log().hasSettledVoters();
        if (grown && !surplus.isEmpty()) {
            removeOne(surplus, wanted);
        }
        return new PlaceReplicas.Placed(grown && surplus.isEmpty(), nodes);
    }

    /**
     * Takes a voter that is down first. The leader goes last, after passing its lead on. A newcomer votes once it has the log, and
     * may still lack files, so no live copy goes before those that stay serve. One that is sick counts as down. Until all that stay have the old
     * files too, only a voter that has long been silent goes, so that the shard can again do without one more.
     */
    private void removeOne(List<Integer> surplus, List<Integer> wanted) {
        Voters voters = member.log().voters();
        boolean whole = voters.current().stream()
                .filter(voter -> wanted.contains(voter.node()) && mayAnswer(voter))
                .allMatch(voter -> serves.test(voter.node()) || leadership.isSick(voter));
        if (!whole && voters.current().stream().allMatch(voter -> wanted.contains(voter.node()) || mayAnswer(voter))) {
            return;
        }
        if (!keepOldDays.test(wanted)) {
            voters.current().stream()
                    .filter(voter -> loop.elapsedMs() - silentSinceMs.getOrDefault(voter, loop.elapsedMs()) >= GONE_MS)
                    .findFirst()
                    .ifPresent(voter -> change(without(voters, voter.node())));
            return;
        }
        voters.current().stream()
                .filter(voter -> surplus.contains(voter.node()) && !voter.equals(member.self()))
                .min(Comparator.comparing(this::mayAnswer).thenComparing(leadership::stores))
                .ifPresentOrElse(
                        voter -> change(without(voters, voter.node())),
                        () -> leadership.successors(0).stream().findFirst().ifPresent(leadership::transfer));
    }

    private void noteSilence(List<Integer> surplus) {
        List<MemberId> silent = member.log().voters().current().stream()
                .filter(voter -> surplus.contains(voter.node()) && !mayAnswer(voter))
                .toList();
        silentSinceMs.keySet().retainAll(silenceTerm == member.status().term() ? silent : List.of());
        silenceTerm = member.status().term();
        silent.forEach(voter -> silentSinceMs.putIfAbsent(voter, loop.elapsedMs()));
    }

    /** It makes no change that would leave too few voters that are known to store entries. */
    private void change(List<MemberId> next) {
        if (Voters.of(next).isQuorum(leadership::stores)) {
            leadership.withLeader(leader -> leader.changeVoters(next));
        }
    }

    private void teach() {
        leadership.withLeader(leader ->
                leader.setLearners(learners.values().stream().map(Learner::id).toList()));
    }

    /** True too of a voter that a new leader has yet to hear from. */
    private boolean mayAnswer(MemberId voter) {
        return voter.equals(member.self())
                || leadership.followers().anyMatch(follower -> follower.id().equals(voter) && follower.isAnswering());
    }

    private static List<MemberId> without(Voters voters, int node) {
        return voters.current().stream().filter(voter -> voter.node() != node).toList();
    }
}
