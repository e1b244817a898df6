package clickledger.simulation.world;

import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One shard on one node, through all its lives: opens the replica, and feeds it the log and its requests. */
public final class Member {
    private record Barrier(int index, CompletableFuture<Done> passed) {}

    private static final int ENTRIES_PER_TASK = 16;

    private final World world;
    private final Scheduler scheduler;
    private final Group group;
    private final Node node;
    private final List<Barrier> confirmed = new ArrayList<>();
    private Disk disk;
    private boolean sound = true;
    private int logged;

    // The rest is lost in a crash.
    private SimulatedLoop loop;
    private Replica replica;
    private Term term;
    private int applied;
    private int committed;
    private boolean applying;

    Member(World world, Group group, Node node) {
        this.world = world;
        this.group = group;
        this.node = node;
        scheduler = world.scheduler();
        disk = new Disk(scheduler);
        node.host(this);
    }

    public Node node() {
        return node;
    }

    public Disk disk() {
        return disk;
    }

    public boolean believesItLeads() {
        return term != null && term.announced;
    }

    boolean serving() {
        return replica != null && sound;
    }

    boolean sound() {
        return sound;
    }

    boolean inOffice() {
        return term != null;
    }

    Term term() {
        return term;
    }

    int logged() {
        return logged;
    }

    int checkpointIndex() {
        return disk.checkpoint() == null ? 0 : (int) disk.checkpoint().index();
    }

    boolean hasWrongClock() {
        return !world.spec().manualClock() && world.trustedNowMs(group, node).isEmpty();
    }

    void open() {
        SimulatedLoop life = new SimulatedLoop(scheduler, node, group.shard().toString());
        loop = life;
        applied = checkpointIndex();
        committed = applied;
        Checkpoint checkpoint = disk.checkpoint();
        life.execute(() -> replica = world.open(new Context(world, group, this, life), checkpoint));
    }

    void stop() {
        if (loop != null) {
            loop.stop();
        }
        Replica stopped = replica;
        if (stopped != null) {
            // Later, since a crash comes in the middle of the replica's own code.
            scheduler.after(0, stopped::close);
        }
        replica = null;
        term = null;
        applying = false;
        confirmed.clear();
    }

    void emptyDisk() {
        disk = new Disk(scheduler);
        logged = 0;
        sound = false;
    }

    void install(Member from) {
        scheduler.trace(() -> "node " + node.id() + " installs " + group.shard() + " at " + from.checkpointIndex());
        stop();
        disk.install(from.disk);
        open();
    }

    void store(int throughIndex) {
        logged = throughIndex;
    }

    void applyThrough(int index) {
        committed = index;
        if (!applying && applied < committed) {
            applying = true;
            int lagMs = term != null ? 0 : scheduler.random().nextInt(scheduler.chance(0.01) ? 3000 : 30);
            loop.schedule(lagMs, this::applySome);
        }
    }

    void takeOffice(Term won) {
        term = won;
    }

    void stepDown() {
        Term ended = term;
        term = null;
        if (ended != null) {
            confirmed.forEach(barrier -> ended.barriers.add(barrier.passed()));
            confirmed.clear();
            // Which of the two the replica hears first is left open.
            boolean failuresFirst = scheduler.chance(0.5);
            if (failuresFirst) {
                loop.execute(ended::failAllWaiting);
            }
            if (ended.announced) {
                loop.execute(() -> replica.leadershipChanged(false));
            }
            if (!failuresFirst) {
                loop.execute(ended::failAllWaiting);
            }
        }
    }

    CompletableFuture<Object> propose(byte[] entry) {
        if (!believesItLeads()) {
            return notLeader();
        }
        Term.Proposal proposal = new Term.Proposal(entry.clone(), new CompletableFuture<>());
        term.uncommitted.add(proposal);
        group.replicateSoon();
        return proposal.result();
    }

    CompletableFuture<Done> readBarrier() {
        if (!believesItLeads()) {
            return notLeader();
        }
        CompletableFuture<Done> passed = new CompletableFuture<>();
        term.barriers.add(passed);
        group.replicateSoon();
        return passed;
    }

    void confirmBarriers(int commitIndex) {
        if (!term.barriers.isEmpty()) {
            term.barriers.forEach(passed -> confirmed.add(new Barrier(commitIndex, passed)));
            term.barriers.clear();
            loop.execute(this::passBarriers);
        }
    }

    CompletableFuture<?> handle(Request<?> request) {
        if (!serving()) {
            return Caller.absent();
        }
        SimulatedLoop life = loop;
        CompletableFuture<Object> answer = new CompletableFuture<>();
        life.execute(() -> answerOf(request).whenComplete((value, failure) -> {
            if (failure != null) {
                life.expectRefusal(failure);
            }
            life.step("answers " + request.getClass().getSimpleName() + (failure == null ? "" : ": " + failure));
            if (failure == null) {
                answer.complete(value);
            } else {
                answer.completeExceptionally(failure);
            }
        }));
        return answer;
    }

    private CompletableFuture<?> answerOf(Request<?> request) {
        try {
            return replica.handle(request);
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private void applySome() {
        SimulatedLoop life = loop;
        for (int count = 0; count < ENTRIES_PER_TASK && applied < committed; count++) {
            int index = ++applied;
            byte[] entry = group.entry(index);
            if (entry != null) {
                life.step("applies " + index);
                Object result = replica.apply(index, entry.clone());
                group.applied(index, result);
                CompletableFuture<Object> proposer = term == null ? null : term.unapplied.remove(index);
                if (proposer != null) {
                    life.execute(() -> proposer.complete(result));
                }
            } else if (term != null && term.firstIndex == index) {
                term.announced = true;
                replica.leadershipChanged(true);
            }
        }
        if (applied < committed) {
            life.execute(this::applySome);
        } else {
            applying = false;
            sound = true;
        }
        passBarriers();
    }

    private void passBarriers() {
        while (!confirmed.isEmpty() && confirmed.getFirst().index() <= applied) {
            confirmed.removeFirst().passed().complete(Done.DONE);
        }
    }

    private <T> CompletableFuture<T> notLeader() {
        CompletableFuture<T> refused = new CompletableFuture<>();
        loop.execute(() -> refused.completeExceptionally(new Refusal(Refusal.Code.NOT_LEADER, "it doesn't lead")));
        return refused;
    }
}
