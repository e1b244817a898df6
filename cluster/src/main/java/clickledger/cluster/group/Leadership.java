package clickledger.cluster.group;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.StallTimer;
import clickledger.cluster.net.Duty;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.raft.Follower;
import clickledger.raft.Log;
import clickledger.raft.MemberId;
import clickledger.raft.Payload;
import clickledger.raft.Raft;
import clickledger.raft.RaftLeader;
import clickledger.raft.Voters;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a member can do or know only while it leads. It runs on the node's loop. */
public final class Leadership {
    /** A follower that lacks more would hold up proposals for too long while it takes over. */
    private static final long MAX_SUCCESSOR_LAG_BYTES = 16 << 20;

    /** A follower that lacks entries and stores none for this long is not counted on. */
    private static final long STORING_MS = 1000;

    /** Counts wait for the followers that compute, so one that is this far behind should be relieved. */
    private static final int LAG_TICKS = (int) (1000 / RaftNetwork.TICK_MS);

    private final Raft raft;
    private final NodeLoop loop;
    private final Consumer<Runnable> steps;

    /** By node, since a node has one incarnation at a time. */
    private final Map<Integer, Heard> heard = new HashMap<>();

    private final Map<MemberId, StallTimer> stored = new HashMap<>();

    /** The commit index at each of this term's last ticks. */
    private final ArrayDeque<Long> committed = new ArrayDeque<>();

    /** These wait while the lead is being passed on. If that fails they are appended after all, in their order. */
    private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();

    private final ArrayDeque<CompletableFuture<Long>> reads = new ArrayDeque<>();
    private final ArrayDeque<RollCall> rollCalls = new ArrayDeque<>();
    private StallTimer commits = new StallTimer(RaftNetwork.TICK_MS);
    private @Nullable RaftLeader leader;
    private @Nullable LateFollowers late;
    private IntFunction<Duty> duties = _ -> Duty.COMPUTING;
    private boolean ended;

    private record Heard(MemberId member, Fitness fitness, long sinceMs) {}

    private record RollCall(long round, CompletableFuture<Done> over) {}

    private record Proposal(Payload payload, Runnable onRefused) {}

    Leadership(Raft raft, NodeLoop loop, Consumer<Runnable> steps) {
        this.raft = raft;
        this.loop = loop;
        this.steps = steps;
    }

    public static Refusal notLeader() {
        return new Refusal(Refusal.Code.NOT_LEADER, "this replica does not lead");
    }

    /** Whether it has won an election, though it may not have committed anything yet. */
    public boolean isElected() {
        return leader != null;
    }

    public boolean isTransferring() {
        return leader != null && leader.isTransferring();
    }

    /** Appends a command if this member still leads in that term. {@code onRefused} hears if it certainly was not stored, and must not call back. */
    public void propose(long term, Payload payload, Runnable onRefused) {
        if (leadsIn(term)) {
            steps.accept(() -> proposals.add(new Proposal(payload, onRefused)));
        } else {
            onRefused.run();
        }
    }

    /** Gives an index that covers all that was committed before the call, or fails with {@code NOT_LEADER}. */
    public CompletableFuture<Long> readIndex(long term) {
        if (!leadsIn(term)) {
            return CompletableFuture.failedFuture(notLeader());
        }
        CompletableFuture<Long> read = new CompletableFuture<>();
        reads.add(read);
        // Completed in a task of its own, since whoever waits for it may call the core.
        withLeader(current -> current.read(index -> {
            CompletableFuture<Long> confirmed = reads.removeFirst();
            loop.execute(() -> confirmed.complete(index));
        }));
        return read;
    }

    /** Completes once a quorum has shown after the call that it knows no later term, or fails with {@code NOT_LEADER}. */
    public CompletableFuture<Done> confirm() {
        RaftLeader asked = leader;
        if (asked == null) {
            return CompletableFuture.failedFuture(notLeader());
        }
        long round = asked.round() + 1;
        return rollCall().thenApply(done -> {
            Predicate<MemberId> follows = voter -> voter.equals(raft.self())
                    || followers().anyMatch(follower -> follower.id().equals(voter) && follower.round() >= round);
            if (!asked.equals(leader) || !raft.log().voters().isQuorum(follows)) {
                throw notLeader();
            }
            return done;
        });
    }

    public void transfer(MemberId successor) {
        withLeader(current -> current.transfer(successor));
    }

    public void stepDown() {
        withLeader(_ -> raft.stepDown());
    }

    /** Says how to tell the duty of a node's replica. */
    public void setDuties(IntFunction<Duty> ofNode) {
        duties = ofNode;
    }

    /** The {@link #candidates} that could take over now. */
    public List<MemberId> successors(long fitForMs) {
        return candidates(fitForMs).stream()
                .filter(member -> duties.apply(member.node()) == Duty.COMPUTING)
                .toList();
    }

    /** Whether a follower on that node has answered lately. */
    public boolean hears(int node) {
        return followers().anyMatch(follower -> follower.id().node() == node && follower.isAnswering());
    }

    /** Whether a follower on that node lacks what was committed a second ago, as behind a link that is too thin. */
    public boolean lags(int node) {
        return committed.size() == LAG_TICKS
                && followers()
                        .anyMatch(follower ->
                                follower.id().node() == node && follower.matchIndex() < committed.getFirst());
    }

    /** The voters that have been fit to lead for at least {@code fitForMs}, the most up to date first. Some must warm first. */
    public List<MemberId> candidates(long fitForMs) {
        Log log = raft.log();
        return followers()
                .filter(follower ->
                        follower.isAnswering() && log.voters().current().contains(follower.id()))
                .filter(follower -> follower.matchIndex() >= log.baseIndex()
                        && log.bytesBetween(follower.matchIndex(), log.lastIndex()) <= MAX_SUCCESSOR_LAG_BYTES)
                .filter(follower -> lastHeard(follower.id())
                        .filter(last -> last.fitness().fitToLead() && loop.elapsedMs() - last.sinceMs() >= fitForMs)
                        .isPresent())
                .sorted(Comparator.comparingLong(Follower::matchIndex).reversed())
                .map(Follower::id)
                .toList();
    }

    public boolean isAvoided(MemberId member) {
        return lastHeard(member).filter(last -> last.fitness().avoided()).isPresent();
    }

    /** Whether a commit would need a voter whose disk is at the reserve, because too few of the others store entries. */
    public boolean quorumLacksRoom(boolean ownDiskLow) {
        Predicate<MemberId> low = voter -> voter.equals(raft.self())
                ? ownDiskLow
                : lastHeard(voter).filter(last -> last.fitness().diskLow()).isPresent();
        Voters voters = raft.log().voters();
        return voters.all().stream().anyMatch(low)
                && !voters.isQuorum(low.negate().and(this::stores));
    }

    /** For how long it has had entries to commit, and has committed none. */
    public long stalledMs() {
        return commits.stalledMs();
    }

    /** Whether the voters that answer, and say that they are fit to lead, are a quorum without this one. */
    public boolean othersAreFit() {
        List<MemberId> fit = followers()
                .filter(follower -> follower.isAnswering()
                        && lastHeard(follower.id())
                                .filter(last -> last.fitness().fitToLead())
                                .isPresent())
                .map(Follower::id)
                .toList();
        return raft.log().voters().isQuorum(fit::contains);
    }

    /** Whether a follower that may be back soon still needs the entry at {@code index}. */
    public boolean isAwaited(long index) {
        return followers().anyMatch(follower -> follower.matchIndex() < index);
    }

    /** Whether it has shown in this term that it takes entries, and still does. Silence is no evidence, however short. */
    boolean stores(MemberId member) {
        return member.equals(raft.self())
                || followers().anyMatch(follower -> follower.id().equals(member) && stores(follower));
    }

    /** Whether it stores nothing, and says that no copy of files is the reason. */
    boolean isSick(MemberId member) {
        return !stores(member)
                && lastHeard(member)
                        .filter(last -> last.fitness().pastCopying())
                        .isPresent();
    }

    /**
     * Completes once each follower has answered a heartbeat that left after this call, or has fallen silent; or once the lead is
     * lost. Until then one that has just died would count.
     */
    CompletableFuture<Done> rollCall() {
        if (leader == null) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        RollCall call = new RollCall(leader.round() + 1, new CompletableFuture<>());
        rollCalls.add(call);
        withLeader(RaftLeader::heartbeat);
        return call.over();
    }

    void tick() {
        if (leader != null) {
            for (Follower follower : leader.followers()) {
                stored.computeIfAbsent(follower.id(), _ -> new StallTimer(RaftNetwork.TICK_MS))
                        .look(follower.matchIndex(), raft.log().lastIndex());
            }
            commits.look(raft.log().commitIndex(), raft.log().lastIndex());
            committed.add(raft.log().commitIndex());
            if (committed.size() > LAG_TICKS) {
                committed.removeFirst();
            }
        }
    }

    /** Call it within a step of the member. */
    void heartbeat() {
        if (leader != null && late != null) {
            List<MemberId> storing = new ArrayList<>();
            for (Follower follower : leader.followers()) {
                Duty duty = duties.apply(follower.id().node());
                if (duty == Duty.STORING || duty == Duty.WARMING) {
                    storing.add(follower.id());
                }
            }
            late.setStoring(storing);
            leader.heartbeat();
        }
    }

    Stream<Follower> followers() {
        return leader == null ? Stream.empty() : leader.followers().stream();
    }

    void withLeader(Consumer<RaftLeader> call) {
        RaftLeader current = leader;
        if (current != null) {
            steps.accept(() -> call.accept(current));
        }
    }

    /** The last entry that all the followers that answer have, or {@code Long.MAX_VALUE} if there are none. */
    long sentToAllIndex() {
        long index = Long.MAX_VALUE;
        if (leader != null) {
            for (Follower follower : leader.followers()) {
                index = follower.isAnswering() ? Math.min(index, follower.matchIndex()) : index;
            }
        }
        return index;
    }

    void heard(MemberId member, Fitness fitness) {
        Heard known = heard.get(member.node());
        boolean same = known != null
                && known.member().equals(member)
                && known.fitness().fitToLead() == fitness.fitToLead()
                && known.fitness().avoided() == fitness.avoided();
        heard.put(
                member.node(), new Heard(member, fitness, known != null && same ? known.sinceMs() : loop.elapsedMs()));
    }

    /** Follows each call of the core. */
    void settle() {
        RaftLeader current = ended ? null : raft.leader();
        if (!Objects.equals(current, leader)) {
            leader = current;
            late = current == null ? null : new LateFollowers(current, loop, steps);
            // What a member said before this term says little about it now.
            heard.clear();
            stored.clear();
            committed.clear();
            commits = new StallTimer(RaftNetwork.TICK_MS);
            proposals.forEach(proposal -> proposal.onRefused().run());
            proposals.clear();
            reads.forEach(read -> loop.execute(() -> read.completeExceptionally(notLeader())));
            reads.clear();
        }
        while (!rollCalls.isEmpty() && isOver(rollCalls.getFirst())) {
            RollCall call = rollCalls.removeFirst();
            loop.execute(() -> call.over().complete(Done.DONE));
        }
        while (current != null && !proposals.isEmpty() && !current.isTransferring()) {
            Proposal next = proposals.removeFirst();
            if (!current.propose(next.payload())) {
                next.onRefused().run();
            }
        }
        if (late != null) {
            late.settle();
        }
    }

    void end() {
        ended = true;
        settle();
    }

    private boolean isOver(RollCall call) {
        return followers().allMatch(follower -> follower.round() >= call.round() || !follower.isAnswering());
    }

    private boolean stores(Follower follower) {
        StallTimer headway = stored.get(follower.id());
        return follower.isAnswering()
                && follower.matchIndex() >= 0
                && (headway == null || headway.stalledMs() < STORING_MS);
    }

    private boolean leadsIn(long term) {
        return leader != null && leader.isReady() && leader.term() == term;
    }

    private Optional<Heard> lastHeard(MemberId member) {
        return Optional.ofNullable(heard.get(member.node()))
                .filter(last -> last.member().equals(member));
    }
}
