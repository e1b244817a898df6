package clickledger.cluster.host;

import clickledger.cluster.group.Leadership;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.life.Demand;
import clickledger.cluster.life.Event;
import clickledger.cluster.life.FollowerChoice;
import clickledger.cluster.life.State;
import clickledger.cluster.machine.StallTimer;
import clickledger.cluster.net.Duty;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.io.FormatGate;
import clickledger.core.replica.Compute;
import clickledger.core.replica.Done;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has one replica compute or only store, as its {@link Demand} says. While it leads, it asks the followers of its {@link
 * FollowerChoice} to compute. Both go by heartbeats, which may be wrong: that costs time or CPU, and never a check. It runs on the node's
 * loop, except where a method says otherwise.
 */
final class DutyKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(DutyKeeper.class);

    /** For so long a replica that changes its duty still says that it serves. Else one node's death would make all others unready. */
    private static final long GRACE_MS = 60_000;

    /** The leader's results wait for a replica that warms, so one that applies nothing for so long must say that it doesn't serve. */
    private static final long STANDSTILL_MS = 4000;

    /** A follower that applies nothing for so long has another warm, well before it stops serving. */
    private static final long RELIEF_MS = 1500;

    /** Beyond what storing costs, a lead takes about three times the CPU of a follower that computes. */
    private static final long LOAD_OF_A_LEAD = 3;

    private static final long ASK_AGAIN_MS = 500;
    private static final long SUCCESSOR_POLL_MS = 5;

    private final HostServices services;
    private final ReplicaKeeper keeper;
    private final ShardId shard;
    private final LeaderSpread spread;
    private final Demand demand = new Demand();
    private final FollowerChoice choice;
    private final StallTimer replay = new StallTimer(RaftHost.CHECK_MS);

    /** Storing, warming, building, computing: a replica takes them in this order, and begins with the third. */
    private volatile Duty duty = Duty.BUILDING;

    private volatile boolean isInGrace;
    private long switchingMs;
    private boolean kindCanStore;
    private boolean seeksSuccessor;
    private Set<Integer> asked = Set.of();
    private long askedMs;

    DutyKeeper(HostServices services, ReplicaKeeper keeper, ShardId shard, LeaderSpread spread) {
        this.spread = spread;
        this.services = services;
        this.keeper = keeper;
        this.shard = shard;
        choice = new FollowerChoice(shard.index());
    }

    void opened(RaftMember member) {
        member.leadership().setDuties(node -> {
            ReplicaReport report = services.peers().replica(node, shard);
            return report == null ? Duty.COMPUTING : report.duty();
        });
    }

    void loaded(Replica.Factory factory) {
        kindCanStore = factory.storing(shard).isPresent();
    }

    /** Follows the replica's life. */
    void entered(State state) {
        switch (state) {
            case State.Switching(boolean toStoring) -> {
                duty = toStoring ? Duty.STORING : Duty.WARMING;
            }
            case State.Serving _ -> {
                if (duty == Duty.WARMING) {
                    LOG.info("{} computes, after warming for {} ms", shard, switchingMs);
                    services.duties().warmed();
                    duty = Duty.BUILDING;
                }
                checkBuild();
                isInGrace = false;
            }
            case State.Stopping _ -> {
                isInGrace = false;
                duty = Duty.BUILDING;
                demand.need();
            }
            default -> {}
        }
    }

    /** Whether it can't lead yet, and has no other way to say that to nodes of 0.4.1 than by not catching up. */
    boolean hidesBuild() {
        ReplicaInstance instance = keeper.instance();
        return instance != null && !instance.onlyStores && !instance.canLead() && !tellsOfBuilds();
    }

    private boolean tellsOfBuilds() {
        return services.peers().directory().allows(FormatGate.SERVING_WHILE_BUILDING);
    }

    /** Whether it is between two duties, and has not been for long. For any thread. */
    boolean isSwitching() {
        return isInGrace;
    }

    /** Adds the duty to what the instance says, or to what stands for none. For any thread. */
    ReplicaReport describe(Supplier<ReplicaReport> plain) {
        // Read on both sides, since the grace begins before an instance ends, and ends after the next one serves.
        boolean wasInGrace = isInGrace;
        ReplicaReport report = plain.get();
        RaftMember member = keeper.member();
        boolean switching = wasInGrace || isInGrace;
        Duty now = duty == Duty.BUILDING && !(shard.kind() == ShardId.Kind.CLICK && tellsOfBuilds())
                ? Duty.COMPUTING
                : duty;
        if (report.leading() || member == null || (now == Duty.COMPUTING && !switching)) {
            return report;
        }
        if (now == Duty.BUILDING && !switching) {
            return report.asBuilding();
        }
        RaftMember.Status status = member.status();
        return new ReplicaReport(
                shard,
                report.serving() || switching,
                false,
                status.term(),
                report.appliedIndex(),
                status.voterNodes(),
                now == Duty.STORING,
                now == Duty.WARMING,
                false,
                now == Duty.BUILDING,
                report.lacksOldFiles());
    }

    /** Answers {@link Compute}. */
    Done compute() {
        demand.ask();
        follow("it is needed");
        return Done.DONE;
    }

    void check(RaftMember member) {
        checkGrace(member);
        checkBuild();
        if (!kindCanStore) {
            demand.need();
            follow("every replica of its kind computes");
            return;
        }
        List<Integer> voters = member.status().voterNodes();
        Map<Integer, ReplicaReport> reports = services.peers().replicas(shard);
        takeTurn(member, voters, reports);
        if ((duty == Duty.COMPUTING || duty == Duty.BUILDING) && replay.stalledMs() == RELIEF_MS) {
            Compute.askAllThatStore(services.shards(), shard);
        }
        if (member.leadership().isElected()) {
            elected();
            askFollowers(member.leadership(), voters, reports);
        }
        demand.setAvoided(isAvoided(services.self()));
        demand.look(others(voters, reports), RaftHost.CHECK_MS);
        Optional<String> stuck = whyStuck();
        stuck.ifPresent(_ -> demand.failedToStore());
        Optional<String> need = stuck.or(() -> ownNeed(member));
        need.ifPresent(_ -> demand.need());
        follow(need.orElse("too few others compute"));
    }

    /** No entry may come to tell a replica that has been elected meanwhile that it leads. */
    private void checkBuild() {
        ReplicaInstance instance = keeper.instance();
        if (instance == null) {
            return;
        }
        if (duty == Duty.COMPUTING && !instance.canLead()) {
            // A new shard's replica that lags gets its first state only now.
            duty = Duty.BUILDING;
        } else if (duty == Duty.BUILDING && instance.canLead()) {
            duty = Duty.COMPUTING;
            services.peers().announce();
        }
        if (instance.member.leadership().isElected() && !instance.isLeading() && instance.canLead()) {
            instance.applier.wake();
        }
    }

    private void checkGrace(RaftMember member) {
        ReplicaInstance instance = keeper.instance();
        if (instance != null && instance.isOpen()) {
            replay.look(instance.appliedIndex(), member.log().commitIndex());
        } else {
            replay.look(0, 0);
        }
        switchingMs += RaftHost.CHECK_MS;
        if (switchingMs >= GRACE_MS || replay.stalledMs() >= STANDSTILL_MS) {
            isInGrace = false;
        }
    }

    /** Clicks must not wait for a replica to warm, so one that can't lead passes the lead on as soon as it can. */
    void elected() {
        checkBuild();
        if (!seeksSuccessor && duty != Duty.COMPUTING) {
            seekSuccessor();
            demand.need();
            follow("it has won an election");
        }
    }

    private void seekSuccessor() {
        RaftMember member = keeper.member();
        ReplicaInstance instance = keeper.instance();
        seeksSuccessor = false;
        checkBuild();
        if (member == null
                || !member.leadership().isElected()
                || duty == Duty.COMPUTING
                || (instance != null && instance.isLeading())) {
            return;
        }
        seeksSuccessor = true;
        Leadership leadership = member.leadership();
        if (!leadership.isTransferring()) {
            leadership.successors(0).stream().findFirst().ifPresent(leadership::transfer);
        }
        services.loop().schedule(SUCCESSOR_POLL_MS, this::seekSuccessor);
    }

    /** A shard that is still being born gets its files through its own logic. */
    private boolean mayStore() {
        return keeper.folder.checkpoint() != null && services.shardMap().has(shard);
    }

    private Optional<String> whyStuck() {
        return Optional.ofNullable(keeper.instance())
                .flatMap(ReplicaInstance::whyStuck)
                .map(why -> "it can't take the others' checkpoints: " + why);
    }

    /** Why it must compute, whatever the others do. */
    private Optional<String> ownNeed(RaftMember member) {
        ReplicaInstance instance = keeper.instance();
        if (member.leadership().isElected()) {
            return Optional.of("it has won an election");
        }
        if (duty == Duty.STORING) {
            return Optional.empty();
        }
        // It would drop its table of ids, and need it again in seconds.
        if (shard.kind() == ShardId.Kind.CLICK && spread.awaitsLead(shard)) {
            return Optional.of("the lead is to come home");
        }
        // The next instance would not know which files are overdue, and the node would pass for healthy.
        boolean isSettled = instance != null
                && instance.hasCaughtUp()
                && !instance.detector.hasDisputes()
                && instance.overdueFiles().isEmpty()
                && mayStore();
        return isSettled ? Optional.empty() : Optional.of("its own state is not settled");
    }

    private void follow(String whyItComputes) {
        ReplicaInstance instance = keeper.instance();
        boolean toStoring = !demand.computes();
        if (instance == null || instance.ending.isDone() || instance.onlyStores == toStoring) {
            return;
        }
        if (toStoring) {
            LOG.info("{} only stores from now on, since enough others compute", shard);
        } else {
            LOG.info("{} begins to warm, since {}", shard, whyItComputes);
        }
        if (instance.isServing()) {
            switchingMs = 0;
            isInGrace = services.shards().servingNodes(shard).contains(services.self());
        }
        keeper.on(new Event.Switch(toStoring));
    }

    private Demand.Others others(List<Integer> voters, Map<Integer, ReplicaReport> reports) {
        int needed = FollowerChoice.computingOf(voters.size());
        int relied = 0;
        int computing = 0;
        int warming = 0;
        boolean hasLeader = false;
        for (int node : voters) {
            ReplicaReport report = reports.get(node);
            if (node != services.self() && report != null && report.serving()) {
                hasLeader |= report.leading();
                warming += report.warming() ? 1 : 0;
                computing += report.computes() ? 1 : 0;
                relied += report.canLead() && !isAvoided(node) ? 1 : 0;
            }
        }
        if (computing >= needed) {
            return relied >= needed && hasLeader ? Demand.Others.ENOUGH : Demand.Others.BARELY_ENOUGH;
        }
        return computing + warming >= needed ? Demand.Others.ENOUGH_ONCE_WARM : Demand.Others.TOO_FEW;
    }

    /** It sends nothing while exactly the chosen ones compute, since none of them is spare then. */
    private void askFollowers(Leadership leadership, List<Integer> voters, Map<Integer, ReplicaReport> reports) {
        List<FollowerChoice.Follower> followers = inTurnAfter(services.self(), voters)
                .map(node -> follower(node, leadership.hears(node) ? reports.get(node) : null, leadership.lags(node)))
                .toList();
        Set<Integer> chosen = choice.choose(followers, RaftHost.CHECK_MS);
        boolean someMustWarm = followers.stream().anyMatch(one -> chosen.contains(one.node()) && !one.computes());
        boolean someAreSpare =
                mayStore() && followers.stream().anyMatch(one -> !chosen.contains(one.node()) && one.computes());
        if ((someMustWarm || someAreSpare) && (!chosen.equals(asked) || services.nowMs() - askedMs >= ASK_AGAIN_MS)) {
            asked = chosen;
            askedMs = services.nowMs();
            chosen.forEach(node -> Compute.ask(services.shards(), shard, node));
        }
    }

    private FollowerChoice.Follower follower(int node, @Nullable ReplicaReport report, boolean lags) {
        Map<Integer, Peers.NodeView> views = new HashMap<>();
        services.peers().nodes().forEach(view -> views.put(view.member().id(), view));
        Peers.NodeView view = views.get(node);
        Peers.NodeView own = views.get(services.self());
        if (report == null || !report.serving() || view == null || own == null) {
            return new FollowerChoice.Follower(node, FollowerChoice.Health.OUT, false, false, 0);
        }
        long load = view.replicas().stream()
                .filter(other ->
                        other.shard().kind() == shard.kind() && !other.shard().equals(shard) && !other.storing())
                .mapToLong(other -> other.leading() ? LOAD_OF_A_LEAD : 1)
                .sum();
        return new FollowerChoice.Follower(
                node,
                isAvoided(node) || lags ? FollowerChoice.Health.AVOIDED : FollowerChoice.Health.SOUND,
                !report.storing(),
                view.member().zone().equals(own.member().zone()),
                load);
    }

    /** If the leader falls silent, those that can lead stand first, and of them the near ones. Ledgers go round the other way, or one node would win all of its leads. */
    private void takeTurn(RaftMember member, List<Integer> voters, Map<Integer, ReplicaReport> reports) {
        services.peers().leader(shard).ifPresent(leader -> {
            List<Integer> ring = inTurnAfter(leader, voters).toList();
            List<Integer> order = shard.kind() == ShardId.Kind.LEDGER ? ring.reversed() : ring;
            List<Integer> near = services.nearVoters(shard, voters);
            int turn = order.stream()
                    .sorted(Comparator.comparingInt((Integer node) -> readinessOf(reports.get(node)))
                            .thenComparing(node -> !near.contains(node)))
                    .toList()
                    .indexOf(services.self());
            member.timing().setTurns(byPlace -> turn < 0 ? byPlace : turn);
        });
    }

    /** The least is the nearest to leading. */
    private static int readinessOf(@Nullable ReplicaReport report) {
        return report == null || !report.computes() ? 2 : report.canLead() ? 0 : 1;
    }

    /** The other voters, going round from that node, so that none is first in every shard. */
    private static Stream<Integer> inTurnAfter(int first, List<Integer> voters) {
        return Stream.concat(
                voters.stream().filter(node -> node > first), voters.stream().filter(node -> node < first));
    }

    private boolean isAvoided(int node) {
        return services.peers().avoided().contains(node);
    }
}
