package clickledger.cluster.members;

import clickledger.cluster.config.Member;
import clickledger.cluster.members.Roster.Duty;
import clickledger.cluster.members.Roster.Seat;
import clickledger.cluster.members.Roster.Target;
import clickledger.core.io.FormatGate;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.replica.TermScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For one term of the control leader, it drains a node that has long been down, and resumes it when it is back. The {@link Mover} does the
 * rest. The nodes keep the {@link Absences} and the roster the outcome, so a new leader misses nothing.
 */
final class Healer {
    private static final Logger AUDIT = LoggerFactory.getLogger("clickledger.audit");
    private static final long ROUND_MS = 2000;
    private static final long TIMEOUT_MS = 5000;

    /** A node that starts and dies again would otherwise call off its moves. */
    private static final long BACK_FOR_MS = 30_000;

    /** Asking for room reads files on every node. */
    private static final long REPLAN_MS = 20_000;

    private final ControlContext control;
    private final ReplicaContext context;
    private final Shards shards;
    private final TermScope term;
    private final Planner planner;
    private final Supplier<Roster> rosters;
    private final Supplier<CompletableFuture<?>> catchUp;
    private final Map<Member, Long> backSinceMs = new HashMap<>();
    private final Map<Member, Wait> waits = new HashMap<>();
    private long planAtMs = Long.MIN_VALUE;

    /** Why the replicas of a node that is down stay. It is blocked if its time has come. */
    private record Wait(String why, boolean blocked) {}

    /** @param catchUp has the control shard take any newer roster from the nodes */
    Healer(ControlContext control, Planner planner, Supplier<Roster> rosters, Supplier<CompletableFuture<?>> catchUp) {
        this.control = control;
        this.planner = planner;
        this.rosters = rosters;
        this.catchUp = catchUp;
        context = control.replica();
        shards = context.shards();
        term = new TermScope(context.loop());
        term.schedule(ROUND_MS, this::round);
    }

    void stop() {
        term.end();
    }

    Healing report() {
        Roster roster = rosters.get();
        List<String> notes = new ArrayList<>();
        List<Integer> blocked = new ArrayList<>();
        for (Member node : missing(roster)) {
            Wait wait =
                    hasSpareNode(roster) ? waits.get(node) : new Wait("stay, since no other node can take them", false);
            if (wait != null) {
                notes.add("node " + node.id() + " is down, and its replicas " + wait.why());
                if (wait.blocked()) {
                    blocked.add(node.id());
                }
            }
        }
        lost(roster).forEach(node -> notes.add(noteOnLost(node.id(), roster)));
        return new Healing(lost(roster).stream().map(Member::id).toList(), blocked, notes);
    }

    private String noteOnLost(int node, Roster roster) {
        if (shards.isUp(node)) {
            return "node " + node + " is back, and is resumed "
                    + hindrance(roster).map(why -> "later, since " + why).orElse("within a minute");
        }
        long left = roster.targets().stream()
                .filter(target -> voters(target).contains(node) || isLeaderless(target, roster))
                .count();
        return "node " + node + " is lost, and its replicas "
                + (left > 0
                        ? "are moving to other nodes, with " + left
                                + " to go; to follow it, run: clickledger nodes wait"
                        : "are on other nodes now; start it, replace it, or run: clickledger nodes remove " + node);
    }

    private void round() {
        context.loop().whenDone(step(rosters.get()), (_, _) -> term.schedule(ROUND_MS, this::round));
    }

    private CompletableFuture<?> step(Roster roster) {
        long nowMs = context.loop().elapsedMs();
        List<Member> back =
                lost(roster).stream().filter(node -> shards.isUp(node.id())).toList();
        backSinceMs.keySet().retainAll(back);
        waits.keySet().retainAll(missing(roster));
        for (Member node : back) {
            if (nowMs - backSinceMs.computeIfAbsent(node, _ -> nowMs) >= BACK_FOR_MS
                    && hindrance(roster).isEmpty()) {
                return resume(node.id(), roster);
            }
        }
        return missing(roster).isEmpty() || !hasSpareNode(roster) || !context.allows(FormatGate.HEALING)
                ? CompletableFuture.completedFuture(Done.DONE)
                : Witnesses.ask(shards, roster).thenCompose(witnesses -> judge(roster, witnesses));
    }

    private CompletableFuture<?> resume(int node, Roster roster) {
        RosterChange change = new RosterChange.AtVersion(roster.version(), new RosterChange.Assign(node, Duty.ACTIVE));
        return shards.callLeader(ShardId.CONTROL, change, TIMEOUT_MS)
                .thenRun(() -> AUDIT.info("healing: node {} is back, and is resumed", node));
    }

    private CompletableFuture<?> judge(Roster roster, Witnesses witnesses) {
        List<Member> due = new ArrayList<>();
        for (Member node : missing(roster)) {
            waitOf(node, roster, witnesses).ifPresentOrElse(wait -> note(node, wait), () -> due.add(node));
        }
        return due.isEmpty() || context.loop().elapsedMs() < planAtMs
                ? CompletableFuture.completedFuture(Done.DONE)
                : catchUp.get()
                        .thenCompose(_ -> Room.ask(shards, roster))
                        .thenCompose(room -> loseFirstOf(due, roster, room));
    }

    private Optional<Wait> waitOf(Member node, Roster roster, Witnesses witnesses) {
        if (2 * witnesses.byNode().size() <= Roster.staying(roster.seats()).size()) {
            return Optional.of(stay("half of the cluster is out of reach", false));
        }
        if (witnesses.healAfterMs() == Long.MAX_VALUE) {
            return Optional.of(stay("heal.after is never", false));
        }
        Optional<Integer> reaching = witnesses.reaching(node);
        if (reaching.isPresent()) {
            return Optional.of(stay("node " + reaching.get() + " still reaches it", false));
        }
        long leftMs = witnesses.healAfterMs() - witnesses.absentMs(node);
        return hindrance(roster)
                .or(() -> leaderless(roster))
                .or(() -> Optional.of("an upgrade is under way").filter(_ -> witnesses.showAnUpgrade()))
                .map(why -> stay(why, leftMs <= 0))
                .or(() -> Optional.of(new Wait("are due to move in " + inWords(leftMs), false))
                        .filter(_ -> leftMs > 0));
    }

    /** The entry applies only to the roster that was judged. */
    private CompletableFuture<?> loseFirstOf(List<Member> due, Roster roster, Room room) {
        term.requireOpen();
        for (Member node : due.stream().filter(any -> !shards.isUp(any.id())).toList()) {
            try {
                Roster next = planner.lose(node, roster, room);
                return control.propose(next).thenAccept(applied -> {
                    if (applied.equals(true)) {
                        AUDIT.info(
                                "healing: node {} is lost, and its replicas move: {}", node.id(), moves(roster, next));
                    }
                });
            } catch (Refusal noPlace) {
                note(node, stay(String.valueOf(noPlace.getMessage()), true));
                planAtMs = context.loop().elapsedMs() + REPLAN_MS;
            }
        }
        return CompletableFuture.completedFuture(Done.DONE);
    }

    private void note(Member node, Wait wait) {
        if (!wait.equals(waits.put(node, wait)) && wait.blocked()) {
            AUDIT.info("healing: node {} is down, and its replicas {}", node.id(), wait.why());
        }
    }

    /** A move onto a node that is down holds nothing up, since that node may be the next to go. */
    private Optional<String> hindrance(Roster roster) {
        return Outage.of(roster, shards::isUp)
                .or(() -> lost(roster).stream()
                        .map(Member::id)
                        .filter(node -> !shards.isUp(node))
                        .filter(node -> roster.targets().stream()
                                .anyMatch(target -> voters(target).contains(node) && canMove(target)))
                        .findFirst()
                        .map(node -> "the replicas of node " + node + " move first"));
    }

    /** Such a shard can't move, and its voters are unknown. */
    private Optional<String> leaderless(Roster roster) {
        return roster.targets().stream()
                .filter(target -> isLeaderless(target, roster))
                .findFirst()
                .map(target -> target.shard() + " has no leader");
    }

    private boolean isLeaderless(Target target, Roster roster) {
        return voters(target).isEmpty() && roster.shardMap(context.spec()).has(target.shard());
    }

    private boolean canMove(Target target) {
        return target.nodes().stream().allMatch(node -> voters(target).contains(node) || shards.isUp(node));
    }

    private List<Integer> voters(Target target) {
        return shards.votingNodes(target.shard());
    }

    private List<Member> missing(Roster roster) {
        return Roster.active(roster.seats()).stream()
                .filter(node -> !shards.isUp(node.id()))
                .toList();
    }

    private static List<Member> lost(Roster roster) {
        return roster.seats().stream()
                .filter(seat -> seat.duty() == Duty.LOST)
                .map(Seat::member)
                .toList();
    }

    private static boolean hasSpareNode(Roster roster) {
        return Roster.active(roster.seats()).size() > roster.replicas();
    }

    private static Wait stay(String reason, boolean blocked) {
        return new Wait("stay, since " + reason, blocked);
    }

    private static List<String> moves(Roster before, Roster after) {
        return after.targets().stream()
                .flatMap(target -> target.nodes().stream()
                        .filter(node -> !before.nodesOf(target.shard()).contains(node))
                        .map(node -> target.shard() + " to node " + node))
                .toList();
    }

    private static String inWords(long ms) {
        return ms < 120_000 ? Math.ceilDiv(ms, 1000) + " s" : Math.ceilDiv(ms, 60_000) + " min";
    }
}
