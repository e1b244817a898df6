package clickledger.simulation.world;

import clickledger.core.io.Wire;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One shard's replicated log: what Raft guarantees, without Raft. There is one committed sequence; only a leader that
 * reaches a majority extends it; and of a deposed leader's uncommitted entries, any prefix may survive.
 */
public final class Group {
    private static final int HEARTBEAT_MS = 150;
    private static final int ELECTION_TIMEOUT_MS = 500;
    private static final int STEP_DOWN_MS = 3000;

    private final World world;
    private final Scheduler scheduler;
    private final ShardId shard;
    private final List<Member> members = new ArrayList<>();

    /** The entry at index i is element i - 1. A term's first is null, which gives the indexes their gaps. */
    private final List<byte[]> log = new ArrayList<>();

    private final Map<Integer, byte[]> results = new HashMap<>();
    private Term term;

    Group(World world, ShardId shard, List<Node> nodes) {
        this.world = world;
        this.shard = shard;
        scheduler = world.scheduler();
        nodes.forEach(node -> members.add(new Member(world, this, node)));
        scheduler.after(scheduler.random().nextInt(HEARTBEAT_MS), this::heartbeat);
    }

    public ShardId shard() {
        return shard;
    }

    public List<Member> members() {
        return members;
    }

    /** Null if the node has no replica of this shard. */
    public Member on(int node) {
        return members.stream()
                .filter(member -> member.node().id() == node)
                .findAny()
                .orElse(null);
    }

    /** Elects the member, if it could win. The old leader hears of it a little later, if at all. */
    public void elect(Member candidate) {
        if (candidate.sound()
                && candidate.logged() == log.size()
                && reachesMajority(candidate)
                && !candidate.inOffice()) {
            if (term != null) {
                int surviving = scheduler.random().nextInt(term.uncommitted.size() + 1);
                term.uncommitted.subList(0, surviving).forEach(proposal -> log.add(proposal.entry()));
            }
            log.add(null);
            scheduler.trace(() -> "node " + candidate.node().id() + " leads " + shard + " from " + log.size());
            term = new Term(candidate, log.size(), scheduler.nowMs());
            candidate.takeOffice(term);
            // Winning stands for having committed the first entry, so a majority has it from now on.
            members.stream().filter(member -> reaches(candidate, member)).forEach(member -> send(candidate, member));
        }
    }

    /** Elects the member as soon as it could win, and says whether it leads the present term. */
    public boolean passLeadTo(Member member) {
        elect(member);
        return term != null && term.equals(member.term());
    }

    /** Before anything has run: the log begins behind a restored checkpoint, as entry 1. */
    void seed(Disk backup, byte[] state) {
        log.add(null);
        for (Member member : members) {
            member.disk().install(backup);
            member.disk().save(new Checkpoint(1, state, backup.checkpoint().files()));
            member.store(1);
        }
    }

    byte[] entry(int index) {
        return log.get(index - 1);
    }

    void applied(int index, Object result) {
        byte[] encoded = Wire.pack(result);
        byte[] first = results.putIfAbsent(index, encoded);
        scheduler.check(
                first == null || Arrays.equals(first, encoded),
                Invariant.REPLICAS_AGREE,
                () -> "entry " + index + " of " + shard + " gave " + result + ", and something else before");
    }

    void replicateSoon() {
        scheduler.after(1 + scheduler.random().nextInt(scheduler.chance(0.02) ? 400 : 8), this::replicate);
    }

    private void heartbeat() {
        replicate();
        for (Member member : members) {
            Term believed = member.term();
            if (believed != null && (silentMs(believed) > STEP_DOWN_MS || member.hasWrongClock())) {
                member.stepDown();
            }
        }
        if (term == null || silentMs(term) > ELECTION_TIMEOUT_MS) {
            elect(members.get(scheduler.random().nextInt(members.size())));
        }
        scheduler.after(HEARTBEAT_MS, this::heartbeat);
    }

    private long silentMs(Term of) {
        return scheduler.nowMs() - of.lastMajorityMs;
    }

    @SuppressWarnings("ReferenceEquality") // A term is one object.
    private void replicate() {
        if (term == null || term.leader.term() != term || !reachesMajority(term.leader)) {
            return;
        }
        Member leader = term.leader;
        term.lastMajorityMs = scheduler.nowMs();
        for (Term.Proposal proposal : term.uncommitted) {
            log.add(proposal.entry());
            term.unapplied.put(log.size(), proposal.result());
        }
        term.uncommitted.clear();
        for (Member member : members) {
            if (!reaches(leader, member)) {
                continue;
            }
            if (member != leader) {
                member.stepDown();
            }
            send(leader, member);
            member.applyThrough(log.size());
        }
        leader.confirmBarriers(log.size());
    }

    /** The leader has trimmed its log up to its checkpoint, so a member that is further behind gets the files. */
    private void send(Member leader, Member to) {
        if (to.logged() < leader.checkpointIndex()) {
            to.install(leader);
        }
        to.store(log.size());
    }

    private boolean reachesMajority(Member from) {
        int votes = 0;
        for (Member member : members) {
            votes += member.sound() && reaches(from, member) ? 1 : 0;
        }
        return votes > members.size() / 2;
    }

    private boolean reaches(Member from, Member to) {
        return from.node().running()
                && to.node().running()
                && world.network().connects(from.node().id(), to.node().id());
    }
}
