package clickledger.cluster.host;

import clickledger.cluster.group.RaftMember;
import clickledger.cluster.identity.RetiredLogs;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.Log;
import clickledger.raft.MemberId;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a shard go on from the most advanced log that is left, after most of its voters have lost theirs. Only an operator can know
 * that those won't come back, and says so with a file in the data folder. It runs on the node's loop.
 */
final class ForcedReconfiguration {
    static final String CONSENT = "lost-disks-are-gone";

    private static final Logger LOG = LoggerFactory.getLogger(ForcedReconfiguration.class);
    private static final long TIMEOUT_MS = 1000;
    private static final long RESCUE_TIMEOUT_MS = 120_000;

    /** The latest log first, and the lowest node among equals, so that all nodes choose the same. */
    private static final Comparator<Remains> BEST_FIRST = Comparator.comparingLong(Remains::lastTerm)
            .thenComparingLong(Remains::lastIndex)
            .reversed()
            .thenComparingInt(remains -> remains.member().node());

    @Format(value = "revival.ask", since = 2)
    record Ask(ShardId shard) implements Request<Remains> {}

    /** What a node has of a shard. */
    @Format(value = "revival.remains", since = 2)
    record Remains(MemberId member, long term, long lastIndex, long lastTerm) {
        static Remains of(RaftMember member) {
            Log log = member.log();
            return new Remains(
                    member.self(),
                    member.status().term(),
                    log.lastIndex(),
                    log.baseAt(log.lastIndex()).term());
        }
    }

    /** Tells a node from which log the shard goes on, so that it keeps what its retired logs hold beyond that. */
    @Format(value = "revival.rescue-retired", since = 2)
    record RescueRetired(ShardId shard, long lastIndex, long lastTerm) implements Request<Done> {}

    private final HostServices services;
    private final Map<ShardId, ReplicaKeeper> keepers;
    private final Consumer<ShardId> onAsked;

    /** {@code onAsked} hears of each shard in which another node counts this one as a voter. */
    ForcedReconfiguration(HostServices services, Map<ShardId, ReplicaKeeper> keepers, Consumer<ShardId> onAsked) {
        this.onAsked = onAsked;
        this.services = services;
        this.keepers = keepers;
    }

    void serve() {
        services.transport()
                .serve(Ask.class, (_, ask) -> CompletableFuture.supplyAsync(() -> answer(ask), services.loop()));
        services.transport()
                .serve(
                        RescueRetired.class,
                        (_, ask) -> Steps.done().thenComposeAsync(_ -> noteLoss(ask.shard()), services.loop()));
    }

    /**
     * The consent ends once all the node's replicas serve, so that it can't cover a later loss.
     *
     * @param expectsNoMore whether the node knows that it should have no replicas but those that it has
     */
    CompletableFuture<?> check(boolean expectsNoMore) {
        Disk disk = services.machine().data();
        return services.loop().blocking(() -> disk.exists(CONSENT)).thenCompose(consents -> {
            if (!consents) {
                return Steps.done();
            }
            Collection<ReplicaKeeper> all = keepers.values();
            if ((expectsNoMore || !all.isEmpty()) && all.stream().allMatch(ForcedReconfiguration::serves)) {
                return services.loop().blocking(() -> {
                    disk.delete(CONSENT);
                    return Done.DONE;
                });
            }
            return Futures.each(List.copyOf(all), this::revive).thenApply(_ -> Done.DONE);
        });
    }

    private static boolean serves(ReplicaKeeper keeper) {
        ReplicaInstance instance = keeper.instance();
        RaftMember member = keeper.member();
        return instance != null && member != null && instance.hasCaughtUp() && member.leaderSilenceMs() < TIMEOUT_MS;
    }

    private Remains answer(Ask ask) {
        onAsked.accept(ask.shard());
        ReplicaKeeper keeper = keepers.get(ask.shard());
        RaftMember member = keeper == null ? null : keeper.member();
        if (member == null) {
            throw ReplicaInstance.catchingUp(ask.shard(), services.self());
        }
        return Remains.of(member);
    }

    private CompletableFuture<Done> noteLoss(ShardId shard) {
        return services.loop().blocking(() -> {
            if (!new RetiredLogs(services.machine().data(), shard).paths().isEmpty()) {
                services.mends().add(shard, MendHistory.LOST_DISKS, "it goes on without this node's retired log");
            }
            return Done.DONE;
        });
    }

    /** Every voter's node must answer: one that is away may have its log, and more in it. */
    private CompletableFuture<Done> revive(ReplicaKeeper keeper) {
        RaftMember member = keeper.member();
        if (member == null || !member.status().voterNodes().contains(services.self())) {
            return Steps.done();
        }
        return services.loop()
                .adopt(Futures.each(
                        member.status().voterNodes(),
                        node -> services.transport().call(node, new Ask(keeper.shard), TIMEOUT_MS)))
                .thenCompose(all -> decide(member, all))
                .handle((_, failure) -> {
                    if (failure != null) {
                        LOG.warn(
                                "{} can go on without lost disks only once all its nodes answer: {}",
                                keeper.shard,
                                Refusal.of(failure).getMessage());
                    }
                    return Done.DONE;
                });
    }

    private CompletableFuture<?> decide(RaftMember member, List<Remains> all) {
        List<MemberId> present = all.stream().map(Remains::member).toList();
        Remains best = all.stream().min(BEST_FIRST).orElseThrow();
        if (!best.equals(Remains.of(member)) || member.log().voters().isQuorum(present::contains)) {
            return Steps.done();
        }
        // First, since a replica drops its retired logs once it serves.
        RescueRetired rescue = new RescueRetired(member.shard(), best.lastIndex(), best.lastTerm());
        return services.loop()
                .adopt(Futures.each(present, each -> services.transport().call(each.node(), rescue, RESCUE_TIMEOUT_MS)))
                .thenRun(() -> {
                    if (best.equals(Remains.of(member))) {
                        impose(
                                member,
                                present,
                                all.stream().mapToLong(Remains::term).max().orElseThrow());
                    }
                });
    }

    private void impose(RaftMember member, List<MemberId> present, long latestTerm) {
        long lastIndex = member.log().lastIndex();
        member.impose(present, latestTerm);
        services.mends()
                .add(
                        member.shard(),
                        MendHistory.LOST_DISKS,
                        "most of its voters had lost their logs, so it goes on from this node's entry " + lastIndex
                                + ". What only the lost disks held is gone");
    }
}
