package clickledger.server.admin.health;

import clickledger.cluster.net.AvoidedNodes;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.Peers.NodeView;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.time.SetClock;
import clickledger.core.tokens.Role;
import clickledger.server.admin.auth.TokenCache;
import clickledger.server.billing.SealCache;
import clickledger.server.http.Call;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.Route;
import clickledger.server.http.Values;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The cluster as a whole: its status, this node's readiness, and the manual clock. */
public final class ClusterRoutes {
    private final NodeServices node;
    private final SealCache seals;
    private final TokenCache tokens;
    private final long startedNanos = System.nanoTime();
    private volatile boolean wasReady;

    /**
     * The cluster as one node sees it. What needs a shard that doesn't answer is null.
     *
     * @param node the node that answered
     * @param watermark the lowest of all ledger shards
     */
    record Status(
            @Nullable Instant now,
            @Nullable Instant watermark,
            int node,
            String clusterId,
            boolean manualClock,
            boolean forTests,
            int clickShards,
            int ledgerShards,
            Billing billing,
            @Nullable NextSeal nextSeal,
            List<Node> nodes,
            List<Shard> shards) {}

    record Zone(List<BillingCalendar.Offset> offsets) {}

    record Billing(String zone, long graceMs, String currency, int currencyDigits, LocalDate firstPeriod) {
        static Billing of(ClusterSpec spec) {
            return new Billing(
                    spec.calendar().zone(),
                    spec.calendar().graceMs(),
                    spec.currency(),
                    spec.currencyDigits(),
                    LocalDate.ofEpochDay(spec.firstPeriod()));
        }
    }

    /** The oldest period that is not sealed. */
    record NextSeal(LocalDate period, PeriodStatus.State state, Instant cut, List<String> waitingFor) {}

    record Node(int id, Peers.State state, String url, String zone, AvoidedNodes.@Nullable Why avoided) {
        static Node of(NodeView view) {
            return new Node(
                    view.member().id(),
                    view.state(),
                    view.member().url(),
                    view.member().zone(),
                    view.avoided());
        }
    }

    /** Only a ledger shard has a watermark. */
    record Shard(
            String shard,
            @JsonUnwrapped ShardView replicas,
            @Nullable Instant watermark) {}

    record Liveness(boolean live) {}

    record Readiness(boolean ready) {}

    record ClockSetting(@Nullable String now) {}

    record Clock(Instant now) {}

    public ClusterRoutes(NodeServices node, SealCache seals, TokenCache tokens) {
        this.node = node;
        this.tokens = tokens;
        this.seals = seals;
    }

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/status", "Time, watermark, nodes and shards; answered without a quorum too")
                        .diagnoses()
                        .allow(Role.values())
                        .json(Status.class, _ -> Survey.progress(node, seals).thenApply(this::status)),
                Route.get(
                                "/v1/zone",
                                "The billing zone's offsets from UTC, as they were fixed when the cluster was created")
                        .allow(Role.values())
                        .json(
                                Zone.class,
                                _ -> CompletableFuture.completedFuture(
                                        new Zone(node.spec().calendar().offsets()))),
                Route.get("/health/ready", "Whether this node should be sent requests")
                        .open()
                        .json(Readiness.class, _ -> CompletableFuture.completedFuture(readiness())),
                Route.get("/health/live", "Whether this node's process answers at all")
                        .open()
                        .json(Liveness.class, _ -> CompletableFuture.completedFuture(new Liveness(true))),
                Route.post("/v1/clock", "Move a manual clock forward")
                        .audited()
                        .takes(Clock.class)
                        .json(Clock.class, this::setClock));
    }

    private Status status(Survey.Progress progress) {
        ClusterSpec spec = node.spec();
        Map<ShardId, Instant> watermarks = new HashMap<>();
        progress.ledgers()
                .forEach((shard, ledger) -> watermarks.put(shard, Instant.ofEpochMilli(ledger.watermarkMs())));
        return new Status(
                progress.nowMs() == null ? null : Instant.ofEpochMilli(progress.nowMs()),
                watermarks.size() == node.shardMap().ledgerShards().size()
                        ? Collections.min(watermarks.values())
                        : null,
                node.self(),
                spec.clusterId(),
                spec.manualClock(),
                node.forTests(),
                node.shardMap().clickShards().size(),
                node.shardMap().ledgerShards().size(),
                Billing.of(spec),
                progress.nextSeal() == null ? null : nextSeal(progress.nextSeal()),
                progress.nodes().stream().map(Node::of).toList(),
                node.shardMap().allShards().stream()
                        .map(shard -> new Shard(
                                shard.toString(), ShardView.of(shard, progress.nodes()), watermarks.get(shard)))
                        .toList());
    }

    private NextSeal nextSeal(PeriodStatus status) {
        return new NextSeal(
                LocalDate.ofEpochDay(status.period()),
                status.state(),
                Instant.ofEpochMilli(node.spec().calendar().cutMs(status.period())),
                status.waitingFor());
    }

    private Readiness readiness() {
        long runningMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedNanos);
        Ready.obstacle(node.nodes().get(), node.cutOffFrom().get(), node.self(), runningMs)
                .or(() -> wasReady
                        ? Optional.empty()
                        : Ready.whyStillStarting(node.nodes().get(), node.self(), runningMs))
                .ifPresent(obstacle -> {
                    throw Problem.unavailable(obstacle);
                });
        if (!tokens.isLoaded()) {
            throw Problem.unavailable("this node has not got the tokens from the control shard yet");
        }
        Ready.whyAvoided(node.nodes().get(), node.self()).ifPresent(why -> {
            throw new Problem(503, "avoided", why);
        });
        wasReady = true;
        return new Readiness(true);
    }

    private CompletableFuture<Clock> setClock(Call call) {
        if (!node.spec().manualClock()) {
            throw Problem.conflict("this cluster runs on the real clock; only one made with --manual-clock can be set");
        }
        long nowMs = Values.timeMs(
                "now", Values.required("now", call.json(ClockSetting.class).now()));
        call.noteForAudit("now " + Instant.ofEpochMilli(nowMs));
        return node.ask(ShardId.CONTROL, new SetClock(nowMs)).thenApply(_ -> new Clock(Instant.ofEpochMilli(nowMs)));
    }
}
