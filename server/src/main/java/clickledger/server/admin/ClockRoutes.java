package clickledger.server.admin;

import clickledger.cluster.time.ClockStatus;
import clickledger.core.replica.Request;
import clickledger.core.tokens.Role;
import clickledger.server.http.Call;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.Route;
import clickledger.server.http.Values;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The cluster time against the wall clock, and an operator's word that a leap of the wall clock is real. */
public record ClockRoutes(NodeServices node) {
    /**
     * @param now null until the node has the cluster time
     * @param lagMs how far the cluster time is behind the wall clock; negative if it is ahead
     * @param nextStep the time to confirm next, or null unless the lag is over 12 h
     * @param leaptMs the sum of all forward leaps of the cluster time
     */
    record ClockView(
            @Nullable Instant now,
            Instant wallClock,
            long lagMs,
            @Nullable Instant nextStep,
            long leaptMs) {
        static ClockView of(ClockStatus status) {
            return new ClockView(
                    status.nowMs() == null ? null : Instant.ofEpochMilli(status.nowMs()),
                    Instant.ofEpochMilli(status.wallMs()),
                    status.lagMs(),
                    status.nextStep().orElse(null),
                    status.leaptMs());
        }
    }

    record Confirmation(@Nullable String now) {}

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/clock", "The cluster time, and how far it is from the machines' clocks")
                        .keepsClicksComing()
                        .allow(Role.BACKUP)
                        .json(ClockView.class, _ -> ask(new ClockStatus.Read())),
                Route.post("/v1/clock/confirm", "Move the cluster time to the machines' clocks, or a step toward them")
                        .keepsClicksComing()
                        .audited()
                        .takes(Confirmation.class)
                        .json(ClockView.class, this::confirm));
    }

    private CompletableFuture<ClockView> confirm(Call call) {
        long nowMs = Values.timeMs(
                "now", Values.required("now", call.json(Confirmation.class).now()));
        call.noteForAudit("now " + Instant.ofEpochMilli(nowMs));
        return ask(new ClockStatus.Confirm(nowMs));
    }

    private CompletableFuture<ClockView> ask(Request<ClockStatus> request) {
        if (node.spec().manualClock()) {
            throw Problem.conflict("this cluster has a manual clock, which POST /v1/clock moves");
        }
        return node.shards()
                .callNode(node.self(), request, NodeServices.READ_TIMEOUT_MS)
                .thenApply(ClockView::of);
    }
}
