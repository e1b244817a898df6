package clickledger.server.admin.metrics;

import clickledger.cluster.aside.SetAside;
import clickledger.cluster.backup.ContinuousBackup;
import clickledger.cluster.config.Member;
import clickledger.cluster.host.Doubts;
import clickledger.cluster.host.DutyCounts;
import clickledger.cluster.host.HostReport;
import clickledger.cluster.members.Healing;
import clickledger.cluster.net.AvoidedNodes;
import clickledger.cluster.net.Detours;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.ReplicaReport;
import clickledger.cluster.offload.OffloadService;
import clickledger.cluster.time.ClockStatus;
import clickledger.core.clicks.ClickShardStatus;
import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.ledger.CountReads;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Reconciliation;
import clickledger.core.time.GetClusterTime;
import clickledger.server.admin.health.CertificateWatch;
import clickledger.server.admin.health.ShardView;
import clickledger.server.admin.health.SideDisks;
import clickledger.server.billing.SealCache;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Values;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a node reports of its peers and its own replicas. Only its leader reports a ledger shard, and only the control
 * shard's leader the time and the seals. A replica that doesn't answer is left out.
 */
final class ClusterMetrics {
    private static final long TIMEOUT_MS = 1_000;
    private static final int NEWEST_RULES = 1_000;

    private final NodeServices node;
    private final SealCache seals;
    private final Samples samples = new Samples();

    private ClusterMetrics(NodeServices node, SealCache seals) {
        this.node = node;
        this.seals = seals;
    }

    static CompletableFuture<Samples> gather(NodeServices node, SealCache seals) {
        ClusterMetrics metrics = new ClusterMetrics(node, seals);
        List<CompletableFuture<?>> asked = new ArrayList<>();
        List<Peers.NodeView> nodes = node.nodes().get();
        for (Peers.NodeView view : nodes) {
            metrics.peer(view);
            if (view.member().id() == node.self()) {
                view.replicas().forEach(replica -> asked.add(metrics.replica(replica)));
            }
        }
        asked.add(node.shards()
                .callNode(node.self(), new HostReport.Read(), TIMEOUT_MS)
                .thenAccept(metrics::host));
        asked.add(node.shards()
                .callNode(node.self(), new SetAside.Read(), TIMEOUT_MS)
                .thenAccept(metrics::setAside));
        asked.add(node.shards()
                .callNode(node.self(), new Doubts.Read(), TIMEOUT_MS)
                .thenAccept(metrics::doubts));
        asked.add(node.shards()
                .callNode(node.self(), new DutyCounts.Read(), TIMEOUT_MS)
                .thenAccept(metrics::duties));
        if (!node.spec().manualClock()) {
            asked.add(node.shards()
                    .callNode(node.self(), new ClockStatus.Read(), TIMEOUT_MS)
                    .thenAccept(metrics::clock));
        }
        asked.add(node.shards()
                .callNode(node.self(), new SideDisks.Read(), TIMEOUT_MS)
                .thenAccept(metrics::sideDisks));
        asked.add(node.shards()
                .callNode(node.self(), new CertificateWatch.Read(), TIMEOUT_MS)
                .thenAccept(metrics::certificate));
        asked.add(node.shards()
                .callNode(node.self(), new ContinuousBackup.Read(), TIMEOUT_MS)
                .thenAccept(metrics::backup));
        asked.add(node.shards()
                .callNode(node.self(), new OffloadService.Read(), TIMEOUT_MS)
                .thenAccept(metrics::offload));
        asked.add(node.shards()
                .callNode(node.self(), new Detours.Read(), TIMEOUT_MS)
                .thenAccept(report -> metrics.links(nodes, report)));
        node.shardMap().allShards().forEach(shard -> metrics.group(shard, ShardView.of(shard, nodes)));
        return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> metrics.samples);
    }

    private void setAside(SetAside.Report report) {
        samples.gauge(
                "set_aside_histories",
                "Dropped histories with rows that their shard may have confirmed, and lacks.",
                Labels.EMPTY,
                report.items().size());
    }

    private void peer(Peers.NodeView view) {
        Labels peer = Labels.of("node", Integer.toString(view.member().id()));
        samples.gauge("node_up", "Whether the node answers this one.", peer, flag(view.state() != Peers.State.DOWN));
        samples.gauge(
                "node_ready", "Whether all the node's replicas serve.", peer, flag(view.state() == Peers.State.READY));
        for (AvoidedNodes.Kind kind : AvoidedNodes.Kind.values()) {
            samples.gauge(
                    "node_avoided",
                    "Whether leads and clients avoid the node, because it is slow, draining or stopping.",
                    peer.add("kind", kind.name().toLowerCase(Locale.ROOT)),
                    flag(view.avoided() != null && view.avoided().kind() == kind));
        }
    }

    private void links(List<Peers.NodeView> nodes, Detours.Report report) {
        List<Member> members = nodes.stream().map(Peers.NodeView::member).toList();
        for (Member self :
                members.stream().filter(any -> any.id() == node.self()).toList()) {
            for (Member peer : members) {
                samples.gauge(
                        "link_detoured",
                        "Whether this node reaches that one through a third, because their link is cut, lossy or too thin.",
                        Labels.of("to", Integer.toString(peer.id()), "link", linkBetween(self, peer)),
                        flag(report.detours().stream().anyMatch(detour -> detour.to() == peer.id())));
            }
        }
    }

    /** The same at both ends, and for all links between two zones, so that a cut cable raises one alert. */
    private static String linkBetween(Member one, Member other) {
        return Stream.of(one, other)
                .map(end -> one.zone().equals(other.zone()) ? Member.ownZone(end.id()) : end.zone())
                .sorted()
                .collect(Collectors.joining(" and "));
    }

    private void host(HostReport host) {
        Labels none = Labels.EMPTY;
        samples.gauge("disk_free_bytes", "Free space on the data disk.", none, host.diskFreeBytes());
        samples.gauge("disk_reserve_bytes", "Below this, writes are refused.", none, host.diskReserveBytes());
        samples.counter("replica_failures", "Replicas that stopped by an error.", none, host.replicaFailures());
        samples.counter("repaired_files", "Damaged files copied again from a peer.", none, host.repairedFiles());
        samples.gauge(
                "damaged_files",
                "Files that no peer could repair.",
                none,
                host.damagedFiles().size());
        samples.gauge(
                "old_days_left_bytes",
                "What new replicas have yet to copy of the old days.",
                none,
                host.oldBytesLeft());
        samples.gauge(
                "halted_replicas",
                "Replicas that can't run from their state, and have none to copy.",
                none,
                host.halts().size());
        samples.gauge("cold_disk_hangs", "Whether it gives no answer.", none, flag(host.coldDiskHangs()));
        for (HostReport.Mended mend : host.mends()) {
            mends(Labels.of("shard", mend.shard().toString(), "kind", mend.kind()), mend.count(), mend.lastAtMs());
        }
        if (host.mends().isEmpty()) {
            // An alert on a metric that is absent can't be told from one that is misspelt.
            mends(Labels.of("shard", "none", "kind", "none"), 0, 0);
        }
        if (!node.spec().manualClock()) {
            samples.gauge("clock_agrees", "Whether it is within 2 s of most nodes'.", none, flag(host.clockAgrees()));
        }
    }

    private void duties(DutyCounts.Report report) {
        Labels none = Labels.EMPTY;
        samples.counter("replica_warm_ups", "Storing replicas that began to compute.", none, report.warmUps());
        samples.counter(
                "copied_checkpoints", "Checkpoints that storing replicas took over.", none, report.checkpoints());
        samples.counter("copied_checkpoint_bytes", "Their files, without the archive.", none, report.copiedBytes());
    }

    private void doubts(Doubts.Report report) {
        samples.gauge(
                "replicas_in_doubt",
                "Replicas of leaderless shards that wait for proof that their disk is no old copy.",
                Labels.EMPTY,
                report.shards().size());
    }

    private void mends(Labels what, long count, long lastAtMs) {
        samples.counter("mends", "Wrong values that this node found and put right.", what, count);
        samples.gauge("mend_timestamp_seconds", "When it last did.", what, seconds(lastAtMs));
    }

    private void clock(ClockStatus clock) {
        samples.gauge(
                "clock_lag_seconds",
                "How far the cluster time is behind most machines' clocks; negative if it is ahead.",
                Labels.EMPTY,
                seconds(clock.lagMs()));
    }

    private void offload(OffloadService.Report report) {
        samples.gauge(
                "offload_failing",
                "Whether this node's last look at the buckets of old days, or its last offload, has failed.",
                Labels.EMPTY,
                flag(report.failure() != null));
        samples.gauge(
                "offload_copies_missing",
                "Whether a bucket of old days has yet to be filled, or the scrub has found a file lost.",
                Labels.EMPTY,
                flag(!report.dangers().isEmpty()));
    }

    private void backup(ContinuousBackup.Report report) {
        samples.gauge(
                "backup_complete_through_seconds",
                "The time up to which the newest snapshot in backup.url is complete, or 0 if none is known.",
                Labels.EMPTY,
                report.completeThroughMs() == null ? 0 : report.completeThroughMs() / 1000.0);
        samples.gauge(
                "backup_interval_seconds",
                "How often a snapshot is due, or 0 without a backup.url.",
                Labels.EMPTY,
                report.intervalMs() / 1000.0);
        samples.gauge(
                "backup_failing",
                "Whether this node's last backup, or look at the bucket, has failed.",
                Labels.EMPTY,
                flag(report.failure() != null));
    }

    private void certificate(CertificateWatch.Report report) {
        samples.gauge(
                "certificate_invalid",
                "Whether the one that it shows clients has expired, or is not valid yet.",
                Labels.EMPTY,
                flag(report.problem() != null));
        samples.gauge(
                "certificate_refused",
                "Whether it keeps its old certificates, because its files now hold ones that would not work.",
                Labels.EMPTY,
                flag(report.refusal() != null));
    }

    private void sideDisks(SideDisks.Report report) {
        report.disks().forEach(this::sideDisk);
        samples.gauge(
                "cold_disk_absent", "Whether it is not mounted.", Labels.EMPTY, flag(report.coldAbsence() != null));
    }

    private void sideDisk(SideDisks.Space space) {
        Labels disk = Labels.of("disk", Values.nameOf(space.use()));
        samples.gauge(
                "side_disk_free_bytes", "Free space on the cold or the configuration disk.", disk, space.freeBytes());
        samples.gauge("side_disk_low", "Whether that disk is nearly full.", disk, flag(space.low()));
    }

    private void group(ShardId id, ShardView view) {
        Labels shard = Labels.of("shard", id.toString());
        samples.gauge("shard_has_leader", "Whether this node hears a leader.", shard, flag(view.leader() != null));
        samples.gauge(
                "shard_voters", "The replicas that vote.", shard, view.voters().size());
        samples.gauge(
                "shard_serving_voters", "Those of them that this node hears serving.", shard, view.servingVoters());
    }

    private CompletableFuture<?> replica(ReplicaReport replica) {
        ShardId id = replica.shard();
        Labels shard = Labels.of("shard", id.toString());
        samples.gauge("replica_serving", "0 while it starts or catches up.", shard, flag(replica.serving()));
        samples.gauge("replica_leading", "Whether it leads its shard.", shard, flag(replica.leading()));
        samples.gauge("replica_term", "Its Raft term, which rises with each election.", shard, replica.term());
        samples.gauge("replica_applied_index", "Its last applied log entry.", shard, replica.appliedIndex());
        samples.gauge(
                "replica_computing", "0 while it only stores the log, or warms.", shard, flag(replica.computes()));
        samples.gauge(
                "replica_building",
                "1 while it can't lead for want of its table of ids.",
                shard,
                flag(replica.building()));
        if (replica.storing() || replica.warming() || (id.kind() != ShardId.Kind.CLICK && !replica.leading())) {
            return CompletableFuture.completedFuture(samples);
        }
        return switch (id.kind()) {
            case CLICK -> askHere(id, new ReadClickStatus()).thenAccept(status -> clicks(shard, status));
            case LEDGER -> askHere(id, new CountReads.ReadStatus()).thenAccept(status -> ledger(shard, status));
            case CONTROL -> CompletableFuture.allOf(control(), lastSeal(), rules(), healing());
        };
    }

    private void clicks(Labels shard, ClickShardStatus status) {
        ClickShardStatus.Counters counted = status.counters();
        samples.counter("shard_attempts", "Stored attempts.", shard, counted.attempts());
        samples.counter("shard_clicks", "Attempts that were counted.", shard, counted.clicks());
        samples.counter("shard_duplicates", "Attempts that were duplicates.", shard, counted.duplicates());
        samples.counter("shard_invalid_attempts", "Attempts that were too old or early.", shard, counted.invalid());
        samples.counter("shard_late_clicks", "Clicks that were late.", shard, counted.late());
        samples.counter("shard_salted_clicks", "Clicks sent inside a partial count.", shard, counted.salted());
        samples.counter("shard_verdicts", "Stored verdicts.", shard, counted.verdicts());
        samples.counter("shard_voided_clicks", "Clicks that turned void.", shard, counted.voided());
        samples.counter("shard_reinstated_clicks", "Void clicks that count again.", shard, counted.reinstated());
        samples.counter("shard_delta_rows", "Rows sent to ledger shards.", shard, counted.deltaRows());
        samples.counter("shard_refused_items", "Items refused as overloaded.", shard, status.refusedItems());
        samples.gauge("shard_stamp_timestamp_seconds", "The latest stamp.", shard, seconds(status.stampMs()));
        samples.gauge(
                "shard_hot_ads",
                "Ads that are salted now.",
                shard,
                status.hotAds().size());
        samples.gauge("shard_outbox_bytes", "Batches that a ledger shard still lacks.", shard, status.outboxBytes());
        samples.gauge(
                "shard_unarchived_segments", "Not yet Parquet on a majority.", shard, status.unarchivedSegments());
        samples.gauge("shard_queued_bytes", "Admitted and not yet proposed.", shard, status.queuedBytes());
        samples.gauge(
                "shard_checkpoint_duration_seconds",
                "How long the latest checkpoint took.",
                shard,
                seconds(status.lastCheckpointMs()));
    }

    private void ledger(Labels shard, CountReads.Status status) {
        samples.gauge("ledger_watermark_timestamp_seconds", "The watermark.", shard, seconds(status.watermarkMs()));
        samples.counter("ledger_entries", "Published entries.", shard, status.entries());
        samples.counter("ledger_publishes", "Publishes that had entries.", shard, status.publishes());
        samples.counter("ledger_applied_delta_bytes", "Deltas received.", shard, status.appliedDeltaBytes());
        samples.gauge("ledger_pending_bytes", "Deltas that wait for the next publish.", shard, status.pendingBytes());
        samples.gauge(
                "shard_checkpoint_duration_seconds",
                "How long the latest checkpoint took.",
                shard,
                seconds(status.lastCheckpointMs()));
        samples.gauge("ledger_runs", "Files of entries.", shard, status.runs());
        samples.gauge("ledger_stored_bytes", "The size of those files.", shard, status.storedBytes());
    }

    private CompletableFuture<?> control() {
        return askHere(ShardId.CONTROL, new GetClusterTime())
                .thenAcceptBoth(seals.oldestUnsealed(TIMEOUT_MS), (time, period) -> {
                    long cutMs = node.spec().calendar().cutMs(period.period());
                    samples.gauge(
                            "cluster_timestamp_seconds", "The cluster time.", Labels.EMPTY, seconds(time.nowMs()));
                    samples.gauge(
                            "seal_delay_seconds",
                            "How long the oldest unsealed period is past its cut; 0 before it.",
                            Labels.EMPTY,
                            seconds(Math.max(0, time.nowMs() - cutMs)));
                });
    }

    private CompletableFuture<?> lastSeal() {
        return seals.oldestUnsealed(TIMEOUT_MS)
                .thenCompose(next -> next.period() == node.spec().firstPeriod()
                        ? CompletableFuture.completedFuture(Optional.<Reconciliation>empty())
                        : seals.of(next.period() - 1).thenApply(seal -> Optional.of(seal.recount())))
                .thenAccept(recount -> {
                    findings("attempts", recount.map(Reconciliation::attempts));
                    findings("conflicts", recount.map(Reconciliation::conflicts));
                    findings("unmatched_verdicts", recount.map(Reconciliation::unmatchedVerdicts));
                    findings("adjustments", recount.map(Reconciliation::adjustments));
                });
    }

    private void findings(String field, Optional<Long> count) {
        samples.gauge(
                "seal_last_" + field,
                "That field of the last sealed period's recount.",
                Labels.EMPTY,
                count.orElse(0L));
    }

    private CompletableFuture<?> healing() {
        return askHere(ShardId.CONTROL, new Healing.Read()).thenAccept(healing -> {
            samples.gauge(
                    "healing_lost_nodes",
                    "Nodes that were down for so long that their replicas were given to others.",
                    Labels.EMPTY,
                    healing.lost().size());
            samples.gauge(
                    "healing_blocked_nodes",
                    "Nodes that have been down for heal.after, and whose replicas can't move.",
                    Labels.EMPTY,
                    healing.blocked().size());
        });
    }

    private CompletableFuture<?> rules() {
        return askHere(ShardId.CONTROL, new RuleRequests.ListRules(Long.MAX_VALUE, NEWEST_RULES))
                .thenAccept(newest -> samples.gauge(
                        "rules_failed",
                        "Fraud rules among the newest " + NEWEST_RULES + " that have failed, and are not retracted.",
                        Labels.EMPTY,
                        newest.rules().stream()
                                .filter(rule -> rule.outcome().state() == Rule.State.FAILED)
                                .count()));
    }

    private <R> CompletableFuture<R> askHere(ShardId shard, Request<R> request) {
        return node.shards().callReplica(node.self(), shard, request, TIMEOUT_MS);
    }

    private static int flag(boolean value) {
        return value ? 1 : 0;
    }

    private static double seconds(long ms) {
        return ms / 1000.0;
    }
}
