package clickledger.server.admin.health;

import clickledger.cluster.config.Tolerance;
import clickledger.cluster.host.HostReport;
import clickledger.cluster.members.Healing;
import clickledger.cluster.members.Roster;
import clickledger.cluster.net.AvoidedNodes;
import clickledger.cluster.net.Detours;
import clickledger.cluster.net.Peers;
import clickledger.core.clicks.ClickShardStatus;
import clickledger.core.io.FormatGate;
import clickledger.core.ledger.CountReads;
import clickledger.core.replica.ShardId;
import clickledger.server.billing.SealCache;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Route;
import clickledger.server.ingest.GatewayReport;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The operator's view of the cluster, as one node sees it. What is out of reach is null.
 *
 * @param measuredAt real time, by which the differences between two answers' totals become rates
 * @param survives in words, what may be destroyed now, and once all replicas serve
 * @param growth in words, how the click shards are growing, or that they should
 * @param healing in words, what becomes of the replicas of each node that is down or was
 */
public record Health(
        boolean healthy,
        int node,
        @Nullable Instant now,
        Instant measuredAt,
        List<Diagnosis.Check> checks,
        @Nullable String survives,
        @Nullable String growth,
        List<String> healing,
        List<NodeHealth> nodes,
        List<BadLink> badLinks,
        List<ClickShard> clickShards,
        List<LedgerShard> ledgerShards,
        List<HotAd> hotAds,
        List<Mend> mends,
        Upgrade upgrade,
        @Nullable BackupHealth backup,
        @Nullable OffloadHealth offload) {

    private static final Duration MENDS_SHOWN_FOR = Duration.ofDays(7);

    /** A kind of state that a replica has found wrong and put right within the last week, and how often it ever has. */
    record Mend(String shard, int node, String kind, long count, Instant lastAt, String lastDetail) {}

    /** The link by which one node calls another, and the node that carries its traffic meanwhile. */
    record BadLink(int from, int to, int via, Detours.Cause cause) {}

    record NodeHealth(
            int id,
            Peers.State state,
            String url,
            String zone,
            AvoidedNodes.@Nullable Why avoided,
            @Nullable Long diskFreeBytes,
            @Nullable Boolean diskLow,
            @Nullable Boolean clockAgrees,
            @Nullable Long refusedRequests,
            List<SideDisks.Space> sideDisks,
            CertificateWatch.@Nullable CertificatesInUse certificates) {

        static NodeHealth of(Peers.NodeView view, Survey.Details details) {
            HostReport host = details.hosts().get(view.member().id());
            GatewayReport gateway = details.gateways().get(view.member().id());
            CertificateWatch.Report certificate =
                    details.certificates().get(view.member().id());
            return new NodeHealth(
                    view.member().id(),
                    view.state(),
                    view.member().url(),
                    view.member().zone(),
                    view.avoided(),
                    host == null ? null : host.diskFreeBytes(),
                    host == null ? null : host.diskLow(),
                    host == null ? null : host.clockAgrees(),
                    gateway == null ? null : gateway.refusedRequests(),
                    details.sideDisksOf(view.member().id()),
                    certificate == null ? null : certificate.inUse());
        }
    }

    /** The nodes whose replicas apply the log, are about to, or only store it. */
    record Duties(List<Integer> computing, List<Integer> warming, List<Integer> storing) {
        static Duties of(ShardView view) {
            return new Duties(view.computing(), view.warming(), view.storing());
        }
    }

    record ClickShard(
            String shard,
            @Nullable Integer leader,
            @JsonUnwrapped Duties duties,
            @Nullable ClickFigures figures) {}

    record ClickFigures(
            @JsonUnwrapped ClickShardStatus.Counters counters,
            long refusedItems,
            long outboxBytes,
            long unarchivedSegments,
            long lastCheckpointMs,
            Instant stamp,
            @Nullable String refusing) {

        static ClickFigures of(ClickShardStatus status) {
            return new ClickFigures(
                    status.counters(),
                    status.refusedItems(),
                    status.outboxBytes(),
                    status.unarchivedSegments(),
                    status.lastCheckpointMs(),
                    Instant.ofEpochMilli(status.stampMs()),
                    status.refusing());
        }
    }

    record LedgerShard(
            String shard,
            @Nullable Integer leader,
            @JsonUnwrapped Duties duties,
            @Nullable LedgerFigures figures) {}

    record LedgerFigures(
            Instant watermark,
            @Nullable Long lagMs,
            long entries,
            long pendingBytes,
            long appliedBytes,
            long storedBytes,
            long lastCheckpointMs) {
        static LedgerFigures of(CountReads.Status status, @Nullable Long nowMs) {
            return new LedgerFigures(
                    Instant.ofEpochMilli(status.watermarkMs()),
                    nowMs == null ? null : Math.max(0, nowMs - status.watermarkMs()),
                    status.entries(),
                    status.pendingBytes(),
                    status.appliedDeltaBytes(),
                    status.storedBytes(),
                    status.lastCheckpointMs());
        }
    }

    /**
     * An ad that some click shards sum before sending. Clicks go to shards by their ids, so each shard's are a sample of all, and
     * the ad's share is the mean of its salts'. A shard that doesn't name it has seen too few to be sure, which is not none.
     */
    record HotAd(Id advertiserId, Id adId, double share, List<Salt> salts) {}

    /** A click shard that keeps a partial count of a hot ad, and the ad's share of that shard's clicks. */
    record Salt(String shard, double share) {}

    private record Ad(long advertiserId, long adId) {}

    public static Route route(NodeServices node, SealCache seals) {
        return Route.get(
                        "/v1/health", "Whether the cluster is accepting, replicated, fresh and sealing, and if not why")
                .diagnoses()
                .json(
                        Health.class,
                        _ -> Survey.take(node, seals)
                                .thenCombine(
                                        Upgrade.survey(node), (survey, upgrade) -> of(survey, upgrade, node.self())));
    }

    static Health of(Survey survey, Upgrade upgrade, int self) {
        List<Diagnosis.Check> checks = Diagnosis.of(survey);
        Long nowMs = survey.progress().nowMs();
        Instant measuredAt = Instant.ofEpochMilli(System.currentTimeMillis());
        return new Health(
                checks.stream().allMatch(Diagnosis.Check::ok),
                self,
                nowMs == null ? null : Instant.ofEpochMilli(nowMs),
                measuredAt,
                checks,
                survives(survey.progress()),
                GrowthAdvice.of(survey),
                healing(survey),
                survey.progress().nodes().stream()
                        .map(view -> NodeHealth.of(view, survey.details()))
                        .toList(),
                badLinks(survey.details()),
                survey.progress().shardMap().clickShards().stream()
                        .map(shard -> clickShard(shard, survey))
                        .toList(),
                survey.progress().shardMap().ledgerShards().stream()
                        .map(shard -> ledgerShard(shard, survey.progress()))
                        .toList(),
                hotAds(survey),
                mends(survey.details(), measuredAt.minus(MENDS_SHOWN_FOR)),
                upgrade,
                BackupHealth.of(survey),
                OffloadHealth.of(survey));
    }

    private static List<String> healing(Survey survey) {
        Roster roster = survey.details().roster();
        if (roster != null
                && !roster.allows(FormatGate.HEALING)
                && survey.progress().nodes().stream().anyMatch(node -> node.state() == Peers.State.DOWN)) {
            return List.of("no replica moves by itself until the upgrade is finished");
        }
        Healing healing = survey.details().healing();
        return healing == null ? List.of() : healing.notes();
    }

    private static @Nullable String survives(Survey.Progress progress) {
        List<ShardView> shards = progress.shardMap().allShards().stream()
                .map(shard -> ShardView.of(shard, progress.nodes()))
                .toList();
        List<List<Integer>> groups = shards.stream().map(ShardView::voters).toList();
        if (groups.stream().anyMatch(List::isEmpty)) {
            return null;
        }
        Tolerance whole = Tolerance.of(
                groups, progress.nodes().stream().map(Peers.NodeView::member).toList());
        int spareCopies = progress.shardMap().allShards().stream()
                .map(shard -> OldDayCopies.of(shard, progress.nodes()))
                .filter(copies -> copies.underWay() > 0)
                .mapToInt(copies -> copies.whole() - 1)
                .min()
                .orElse(Integer.MAX_VALUE);
        int spareVoters = shards.stream().mapToInt(ShardView::spareVoters).min().orElseThrow();
        if (spareCopies >= spareVoters
                && shards.stream()
                        .allMatch(
                                shard -> shard.servingVoters() == shard.voters().size())) {
            return whole.inWords();
        }
        int spare = Math.min(spareVoters, spareCopies);
        return (spare > 0 ? "the loss of " + spare + " more now" : "NO further loss now")
                + "; once all replicas serve, " + whole.inWords();
    }

    private static ClickShard clickShard(ShardId shard, Survey survey) {
        ClickShardStatus status = survey.details().clicks().get(shard);
        ShardView view = ShardView.of(shard, survey.progress().nodes());
        return new ClickShard(
                shard.toString(), view.leader(), Duties.of(view), status == null ? null : ClickFigures.of(status));
    }

    private static LedgerShard ledgerShard(ShardId shard, Survey.Progress progress) {
        CountReads.Status status = progress.ledgers().get(shard);
        ShardView view = ShardView.of(shard, progress.nodes());
        return new LedgerShard(
                shard.toString(),
                view.leader(),
                Duties.of(view),
                status == null ? null : LedgerFigures.of(status, progress.nowMs()));
    }

    private static List<BadLink> badLinks(Survey.Details details) {
        return new TreeMap<>(details.detours())
                .entrySet().stream()
                        .flatMap(node -> node.getValue().detours().stream()
                                .map(detour -> new BadLink(node.getKey(), detour.to(), detour.via(), detour.cause())))
                        .toList();
    }

    private static List<Mend> mends(Survey.Details details, Instant since) {
        return details.hosts().entrySet().stream()
                .flatMap(host -> host.getValue().mends().stream()
                        .map(mend -> new Mend(
                                mend.shard().toString(),
                                host.getKey(),
                                mend.kind(),
                                mend.count(),
                                Instant.ofEpochMilli(mend.lastAtMs()),
                                mend.lastDetail())))
                .filter(mend -> mend.lastAt().isAfter(since))
                .sorted(Comparator.comparing(Mend::lastAt).reversed())
                .toList();
    }

    private static List<HotAd> hotAds(Survey survey) {
        Map<ShardId, ClickShardStatus> answered = survey.details().clicks();
        Map<Ad, List<Salt>> salts = new LinkedHashMap<>();
        for (ShardId shard : survey.progress().shardMap().clickShards()) {
            ClickShardStatus status = answered.get(shard);
            for (ClickShardStatus.HotAd hot : status == null ? List.<ClickShardStatus.HotAd>of() : status.hotAds()) {
                salts.computeIfAbsent(new Ad(hot.advertiserId(), hot.adId()), _ -> new ArrayList<>())
                        .add(new Salt(shard.toString(), hot.share()));
            }
        }
        return salts.entrySet().stream()
                .map(ad -> new HotAd(
                        new Id(ad.getKey().advertiserId()),
                        new Id(ad.getKey().adId()),
                        ad.getValue().stream()
                                .mapToDouble(Salt::share)
                                .average()
                                .orElseThrow(),
                        ad.getValue()))
                .sorted(Comparator.comparingDouble(HotAd::share).reversed())
                .toList();
    }
}
