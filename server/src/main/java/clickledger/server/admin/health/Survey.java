package clickledger.server.admin.health;

import clickledger.cluster.aside.SetAside;
import clickledger.cluster.backup.ContinuousBackup;
import clickledger.cluster.host.Doubts;
import clickledger.cluster.host.HostReport;
import clickledger.cluster.members.Healing;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.net.Detours;
import clickledger.cluster.net.Peers.NodeView;
import clickledger.cluster.offload.OffloadService;
import clickledger.cluster.time.ClockStatus;
import clickledger.core.clicks.ClickShardStatus;
import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.growth.HandOver;
import clickledger.core.io.FormatGate;
import clickledger.core.ledger.CountReads;
import clickledger.core.model.Birth;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.time.GetClusterTime;
import clickledger.server.billing.SealCache;
import clickledger.server.http.NodeServices;
import clickledger.server.ingest.GatewayReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one node could find out about the cluster within a second. Whoever didn't answer is simply absent, because a
 * survey is wanted most when there is no quorum.
 */
public record Survey(Progress progress, Details details) {
    private static final long TIMEOUT_MS = 1_000;

    /**
     * How far the cluster has got.
     *
     * @param nowMs the cluster time; this node's own, if the clock is real and the control shard didn't answer
     * @param clock this node's; null on a manual clock
     */
    public record Progress(
            ClusterSpec spec,
            ShardMap shardMap,
            List<NodeView> nodes,
            @Nullable Long nowMs,
            @Nullable ClockStatus clock,
            @Nullable PeriodStatus nextSeal,
            Map<ShardId, CountReads.Status> ledgers) {}

    /**
     * What each click shard and node says of itself.
     *
     * @param roster null if the control shard didn't answer
     * @param fenced the births that a click shard has logged, and the map has yet to gain
     */
    public record Details(
            @Nullable Roster roster,
            List<Birth> fenced,
            Map<ShardId, ClickShardStatus> clicks,
            Map<Integer, HostReport> hosts,
            Map<Integer, GatewayReport> gateways,
            Map<Integer, SideDisks.Report> sideDisks,
            Map<Integer, SetAside.Report> setAside,
            Map<Integer, CertificateWatch.Report> certificates,
            Map<Integer, Doubts.Report> doubts,
            Map<Integer, ContinuousBackup.Report> backups,
            Map<Integer, OffloadService.Report> offloads,
            Map<Integer, Detours.Report> detours,
            @Nullable Healing healing) {

        /** How many each shard ought to have. */
        @Nullable
        Integer replicas() {
            return roster == null ? null : roster.replicas();
        }

        boolean hasLost(int node) {
            return roster != null
                    && roster.find(node)
                            .filter(seat -> seat.duty() == Roster.Duty.LOST)
                            .isPresent();
        }

        List<SideDisks.Space> sideDisksOf(int node) {
            SideDisks.Report report = sideDisks.get(node);
            return report == null ? List.of() : report.disks();
        }
    }

    public static CompletableFuture<Survey> take(NodeServices node, SealCache seals) {
        return progress(node, seals).thenCombine(details(node), Survey::new);
    }

    public static CompletableFuture<Progress> progress(NodeServices node, SealCache seals) {
        var time = ifAnswered(ask(node, ShardId.CONTROL, new GetClusterTime()).thenApply(GetClusterTime.Now::nowMs));
        var nextSeal = ifAnswered(seals.oldestUnsealed(TIMEOUT_MS));
        var ledgers = fromEach(node.shardMap().ledgerShards(), shard -> ask(node, shard, new CountReads.ReadStatus()));
        var clock = ifAnswered(node.shards().callNode(node.self(), new ClockStatus.Read(), TIMEOUT_MS));
        return CompletableFuture.allOf(time, nextSeal, ledgers, clock).thenApply(_ -> {
            ClockStatus own = node.spec().manualClock() ? null : clock.join().orElse(null);
            return new Progress(
                    node.spec(),
                    node.shardMap(),
                    node.nodes().get(),
                    time.join().orElse(own == null ? null : own.nowMs()),
                    own,
                    nextSeal.join().orElse(null),
                    ledgers.join());
        });
    }

    private static CompletableFuture<Details> details(NodeServices node) {
        List<Integer> ids =
                node.nodes().get().stream().map(view -> view.member().id()).toList();
        var roster = ifAnswered(ask(node, ShardId.CONTROL, new RosterChange.Read()));
        ShardMap map = node.shardMap();
        var fenced = birthsBeyond(node, map);
        var clicks = fenced.thenCompose(births ->
                        statusOf(node, births.stream().map(Birth::child).toList()))
                .thenCombine(statusOf(node, map.clickShards()), (children, all) -> {
                    all.putAll(children);
                    return all;
                });
        var hosts = fromNodes(node, ids, new HostReport.Read());
        var gateways = fromNodes(node, ids, new GatewayReport.Read());
        var sideDisks = fromNodes(node, ids, new SideDisks.Read());
        var certificates = fromNodes(node, ids, new CertificateWatch.Read());
        var doubts = fromNodes(node, ids, new Doubts.Read());
        var setAside = fromNodes(node, ids, new SetAside.Read());
        var backups = fromNodes(node, ids, new ContinuousBackup.Read());
        var offloads = fromNodes(node, ids, new OffloadService.Read());
        var detours = fromNodes(node, node.allows(FormatGate.DETOURS) ? ids : List.of(), new Detours.Read());
        var healing = node.allows(FormatGate.HEALING)
                ? ifAnswered(ask(node, ShardId.CONTROL, new Healing.Read()))
                : CompletableFuture.completedFuture(Optional.<Healing>empty());
        return CompletableFuture.allOf(
                        healing,
                        detours,
                        offloads,
                        backups,
                        doubts,
                        setAside,
                        roster,
                        clicks,
                        hosts,
                        gateways,
                        certificates,
                        sideDisks)
                .thenApply(_ -> new Details(
                        roster.join().orElse(null),
                        fenced.join(),
                        clicks.join(),
                        hosts.join(),
                        gateways.join(),
                        sideDisks.join(),
                        setAside.join(),
                        certificates.join(),
                        doubts.join(),
                        backups.join(),
                        offloads.join(),
                        detours.join(),
                        healing.join().orElse(null)));
    }

    private static CompletableFuture<List<Birth>> birthsBeyond(NodeServices node, ShardMap map) {
        return fromEach(map.clickShards(), shard -> ask(node, shard, new HandOver.ReadBirths()))
                .thenApply(known -> known.values().stream()
                        .flatMap(ofShard -> ofShard.births().stream())
                        .filter(birth -> !map.has(birth.child()))
                        .toList());
    }

    private static CompletableFuture<Map<ShardId, ClickShardStatus>> statusOf(NodeServices node, List<ShardId> shards) {
        return fromEach(shards, shard -> ask(node, shard, new ReadClickStatus()));
    }

    static <R> CompletableFuture<Map<Integer, R>> fromNodes(NodeServices node, List<Integer> ids, Request<R> request) {
        return fromEach(ids, id -> node.shards().callNode(id, request, TIMEOUT_MS));
    }

    private static <R> CompletableFuture<R> ask(NodeServices node, ShardId shard, Request<R> request) {
        return node.shards().callLeader(shard, request, TIMEOUT_MS);
    }

    private static <K, R> CompletableFuture<Map<K, R>> fromEach(List<K> keys, Function<K, CompletableFuture<R>> ask) {
        Map<K, R> answers = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(keys.stream()
                        .map(key -> ask.apply(key).thenAccept(answer -> answers.put(key, answer)))
                        .toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> answers);
    }

    private static <T> CompletableFuture<Optional<T>> ifAnswered(CompletableFuture<T> answer) {
        return answer.thenApply(Optional::of).exceptionally(_ -> Optional.empty());
    }
}
