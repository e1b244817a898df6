package clickledger.server.admin;

import clickledger.cluster.backup.ShardsBackupSource;
import clickledger.cluster.files.RemoteReplica;
import clickledger.cluster.net.Peers;
import clickledger.cluster.time.ClockStatus;
import clickledger.core.backup.Gap;
import clickledger.core.clicks.outbox.HoldBatches;
import clickledger.core.io.Wire;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetFirstOwnPeriod;
import clickledger.core.time.GetClusterTime;
import clickledger.core.tokens.Role;
import clickledger.server.http.Call;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Problem;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import clickledger.server.http.Values;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The steps that {@code clickledger backup} takes, and the gap that a restore leaves. */
public final class BackupRoutes {
    private static final String CBOR = "application/cbor";
    private static final String SHARD = "/v1/backup/shards/{shard}";
    private static final long MAX_HOLD_SECONDS = 600;
    private static final Parameter NODE = Parameter.required("node", "The node whose replica is read.");

    private final NodeServices node;

    /** The {@code nodes} serve now. A file that all {@code voters} lack is lost, so none is listed until one has its old days. */
    record Holders(List<Integer> nodes, List<Integer> voters) {}

    record Logged(long index) {}

    record Hold(@Nullable Long seconds) {}

    record Lease(@Nullable Long index, @Nullable Long seconds) {}

    /**
     * @param series of the invoices that this cluster issues, from {@code firstPeriod} on
     * @param supersededPeriods those of them that the old cluster may have invoiced too. Nobody knows how far its time had
     *     leapt, so these are all that had begun when it stopped, and it may have invoiced later ones
     */
    record GapView(
            String oldClusterId,
            Instant completeThrough,
            @Nullable String acceptedBy,
            String series,
            LocalDate firstPeriod,
            List<LocalDate> supersededPeriods) {}

    record Acceptance(@Nullable String completeThrough) {}

    public BackupRoutes(NodeServices node) {
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/backup/spec", "What was fixed at the cluster's creation, its secret hash key included")
                        .allow(Role.BACKUP)
                        .audited()
                        .to(CBOR, _ -> CompletableFuture.completedFuture(cbor(node.spec()))),
                Route.post("/v1/backup/hold", "Make the click shards keep the batches they deliver, for some seconds")
                        .allow(Role.BACKUP)
                        .takes(Hold.class)
                        .json(Hold.class, this::hold),
                Route.get(SHARD, "The nodes that serve a shard")
                        .allow(Role.BACKUP)
                        .json(
                                Holders.class,
                                call -> CompletableFuture.completedFuture(new Holders(
                                        node.shards().servingNodes(shard(call)),
                                        ShardsBackupSource.witnesses(node.shards(), shard(call))))),
                Route.post(SHARD + "/checkpoint", "Make a shard's replicas take a checkpoint")
                        .allow(Role.BACKUP)
                        .json(
                                Logged.class,
                                call -> node.ask(shard(call), new SaveCheckpoint())
                                        .thenApply(logged -> new Logged(logged.index()))),
                Route.get(SHARD + "/checkpoint", "One replica's latest checkpoint")
                        .allow(Role.BACKUP)
                        .audited()
                        .query(NODE)
                        .to(CBOR, call -> replica(call).checkpoint().thenApply(BackupRoutes::cbor)),
                Route.post(SHARD + "/lease", "Make one replica keep the files of its checkpoint, for some seconds")
                        .allow(Role.BACKUP)
                        .query(NODE)
                        .takes(Lease.class)
                        .json(Lease.class, this::lease),
                Route.get(SHARD + "/files/{name}", "One mebibyte of a file that a checkpoint names")
                        .allow(Role.BACKUP)
                        .audited()
                        .query(
                                NODE,
                                Parameter.required("size", "The whole file's size in bytes."),
                                Parameter.required("piece", "Which mebibyte, from 1."))
                        .to("application/octet-stream", this::piece),
                Route.get("/v1/gap", "Up to when a restored cluster is complete")
                        .json(
                                GapView.class,
                                _ -> node.ask(ShardId.CONTROL, new Gap.Read()).thenCompose(this::view)),
                Route.post("/v1/gap", "Accept a restored cluster's gap, so that it seals again")
                        .audited()
                        .takes(Acceptance.class)
                        .json(GapView.class, this::accept));
    }

    private CompletableFuture<Hold> hold(Call call) {
        Hold hold = call.json(Hold.class);
        long forMs = millisOf(hold.seconds());
        return Futures.each(node.shardMap().clickShards(), shard -> node.ask(shard, new HoldBatches(forMs)))
                .thenApply(_ -> hold);
    }

    private CompletableFuture<Lease> lease(Call call) {
        Lease lease = call.json(Lease.class);
        long forMs = millisOf(lease.seconds());
        long index = Values.required("index", lease.index());
        return replica(call).lease(index, forMs).thenApply(_ -> lease);
    }

    private static long millisOf(@Nullable Long seconds) {
        if (seconds == null || seconds < 0 || seconds > MAX_HOLD_SECONDS) {
            throw Problem.invalid("seconds must be from 0 to " + MAX_HOLD_SECONDS);
        }
        return seconds * 1000;
    }

    private CompletableFuture<Reply> piece(Call call) {
        long sizeBytes = call.id("size");
        long piece = call.id("piece");
        if (piece > Math.ceilDiv(sizeBytes, RemoteReplica.PIECE_BYTES)) {
            throw Problem.invalid("piece is past the end of the file");
        }
        return replica(call)
                .piece(call.text("name"), sizeBytes, (piece - 1) * RemoteReplica.PIECE_BYTES)
                .thenApply(bytes -> Reply.of(200, "application/octet-stream", bytes));
    }

    private CompletableFuture<GapView> accept(Call call) {
        String time =
                Values.required("complete_through", call.json(Acceptance.class).completeThrough());
        long throughMs = Values.timeMs("complete_through", time);
        call.noteForAudit("complete through " + Instant.ofEpochMilli(throughMs));
        return node.ask(ShardId.CONTROL, new Gap.Accept(throughMs, call.caller().name()))
                .thenCompose(this::view);
    }

    /** A client repeats what is unavailable, and would wait for this very node where another could serve it. */
    private RemoteReplica replica(Call call) {
        RemoteReplica replica =
                new RemoteReplica(node.shards(), shard(call), (int) Math.min(call.id("node"), Integer.MAX_VALUE));
        if (node.nodes().get().stream()
                .anyMatch(view -> view.member().id() == replica.node() && view.state() == Peers.State.DOWN)) {
            throw new Refusal(Refusal.Code.CONFLICT, "node " + replica.node() + " doesn't answer; ask another");
        }
        return replica;
    }

    private ShardId shard(Call call) {
        return node.shardNamed(call.text("shard"), node.shardMap().allShards());
    }

    private CompletableFuture<GapView> view(Gap gap) {
        Long acceptedAtMs = gap.acceptedAtMs();
        CompletableFuture<Long> oldClusterStoppedByMs =
                acceptedAtMs != null ? CompletableFuture.completedFuture(acceptedAtMs) : worldMs();
        return node.ask(ShardId.CONTROL, new GetFirstOwnPeriod())
                .thenCombine(
                        oldClusterStoppedByMs,
                        (first, stoppedByMs) -> new GapView(
                                gap.oldClusterId(),
                                Instant.ofEpochMilli(gap.completeThroughMs()),
                                gap.acceptedBy(),
                                ClusterSpec.seriesOf(node.spec().clusterId()),
                                LocalDate.ofEpochDay(first.period()),
                                IntStream.range(
                                                first.period(),
                                                Math.max(
                                                                first.period(),
                                                                node.spec()
                                                                        .calendar()
                                                                        .periodOf(stoppedByMs))
                                                        + 1)
                                        .mapToObj(LocalDate::ofEpochDay)
                                        .toList()));
    }

    private CompletableFuture<Long> worldMs() {
        CompletableFuture<Long> nowMs =
                node.ask(ShardId.CONTROL, new GetClusterTime()).thenApply(GetClusterTime.Now::nowMs);
        return node.spec().manualClock()
                ? nowMs
                : nowMs.thenCombine(
                        node.shards().callNode(node.self(), new ClockStatus.Read(), NodeServices.READ_TIMEOUT_MS),
                        (timeMs, clock) -> Math.max(timeMs, clock.wallMs()));
    }

    private static Reply cbor(Object value) {
        return Reply.of(200, CBOR, Wire.encode(value));
    }
}
