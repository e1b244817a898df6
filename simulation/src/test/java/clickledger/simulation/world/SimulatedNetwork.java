package clickledger.simulation.world;

import clickledger.cluster.host.NumberList;
import clickledger.cluster.net.Frame;
import clickledger.cluster.net.Wiring;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;

/** Carries requests and answers, encoded as on the wire. It loses, repeats, delays and so reorders them. */
public final class SimulatedNetwork {
    /** The sender of the clients' requests, which no partition separates from any node. */
    public static final int OUTSIDE = 0;

    public interface Watcher {
        void sent(int from, int to, Request<?> request);
    }

    private record Link(int from, int to) {}

    /** The way of a message. {@code relay} runs a task on the node that it passes through, if that runs. */
    record Path(int from, int via, int to, Executor relay) {
        static Path direct(int from, int to) {
            return new Path(from, Wiring.DIRECT, to, Runnable::run);
        }

        Path back() {
            return new Path(to, via, from, relay);
        }

        private List<Link> hops() {
            return via == Wiring.DIRECT ? List.of(ends()) : List.of(new Link(from, via), new Link(via, to));
        }

        private Link ends() {
            return new Link(from, to);
        }
    }

    private record Impairment(int delayMs, double lossShare) {}

    private static final int RESEND_MS = 200;
    private static final int USUAL_DELAY_MS = 4;
    private static final int LONGEST_DELAY_MS = 4000;
    private static final int STARVED_MS = 4000;

    /** TCP loses a message only with its connection, and the transport fails the calls of one that goes silent. */
    private static final int SILENCE_MS = 20_000;

    private final Scheduler scheduler;
    private final Set<Link> cut = new HashSet<>();
    private final Set<Link> cutLinks = new HashSet<>();
    private final Set<Link> starvedLinks = new HashSet<>();
    private final Set<Integer> withoutBulk = new HashSet<>();
    private final Set<Link> withoutData = new HashSet<>();
    private final Map<Integer, Impairment> impairments = new HashMap<>();
    private final Map<Link, PartDice> dice = new HashMap<>();
    private Watcher watcher = (_, _, _) -> {};
    private double trouble;
    private int distanceMs;
    private Layout layout = Layout.oneSite(0);
    private long heldUntilMs;
    private long calmSinceMs;

    SimulatedNetwork(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** The probability, each, that a message is lost, repeated or held for seconds. */
    public void setTrouble(double probability) {
        troubledUntil(trouble > 0 ? LONGEST_DELAY_MS : 0);
        trouble = probability;
    }

    /** From now on every message takes so much longer. */
    public void lengthen(int byMs) {
        distanceMs += byMs;
    }

    public void watch(Watcher requests) {
        watcher = requests;
    }

    public void setDistances(Layout between) {
        layout = between;
    }

    /** All that the node sends takes so much longer, and that share of it waits for TCP to send it again. */
    public void impair(int node, int delayMs, double lossShare) {
        scheduler.trace(() -> "node " + node + " sends with a delay of " + delayMs + " ms and a loss of " + lossShare);
        impairments.put(node, new Impairment(delayMs, lossShare));
    }

    /** Nothing gets through by any route. */
    public void cut(int from, int to) {
        scheduler.trace(() -> "nothing gets from node " + from + " to node " + to);
        cut.add(new Link(from, to));
    }

    /** Only the link is cut, so a third node may still carry the traffic. */
    public void cutLink(int from, int to) {
        scheduler.trace(() -> "the link from node " + from + " to node " + to + " is cut");
        cutLinks.add(new Link(from, to));
    }

    /** As on a link that is lossy or too thin, data waits in a long queue, which heartbeats and votes pass. */
    public void starveLink(int from, int to) {
        scheduler.trace(() -> "the link from node " + from + " to node " + to + " is starved");
        starvedLinks.add(new Link(from, to));
    }

    public void mendLink(int from, int to) {
        scheduler.trace(() -> "the link from node " + from + " to node " + to + " is mended");
        troubledUntil(starvedLinks.remove(new Link(from, to)) ? STARVED_MS : 0);
        cutLinks.remove(new Link(from, to));
    }

    /** Heartbeats and votes still pass, but no new connection on the data lane does any better. */
    public void silenceDataLane(int from, int to) {
        scheduler.trace(() -> "no data gets from node " + from + " to node " + to);
        withoutData.add(new Link(from, to));
    }

    /** Entries still reach the node, but it can fetch no file or checkpoint. */
    public void silenceBulkLaneOf(int node) {
        withoutBulk.add(node);
    }

    public void heal() {
        scheduler.trace(() -> "the network heals");
        if (isBroken()) {
            troubledUntil(starvedLinks.isEmpty() ? 0 : STARVED_MS);
        }
        cut.clear();
        cutLinks.clear();
        starvedLinks.clear();
        withoutData.clear();
        withoutBulk.clear();
    }

    /** Cuts the node off from the others, both ways. */
    public void isolate(SimulatedNode node) {
        for (SimulatedNode other : node.world().nodes()) {
            if (other.id() != node.id()) {
                cut(node.id(), other.id());
                cut(other.id(), node.id());
            }
        }
    }

    boolean isSilent(int from, int to) {
        return !withoutData.isEmpty() && withoutData.contains(new Link(from, to));
    }

    /** Whether a request on that lane, or its answer, would be lost or wait in a queue. */
    boolean holdsUp(Path path, Request.Lane lane) {
        return isBroken()
                && (isBlocked(path, lane)
                        || Stream.of(path, path.back())
                                .anyMatch(way -> cut.contains(way.ends())
                                        || isStarved(way, lane)
                                        || way.hops().stream().anyMatch(hop -> !passes(hop.from(), hop.to()))));
    }

    private boolean isBroken() {
        return !(cut.isEmpty() && withoutData.isEmpty() && cutLinks.isEmpty() && starvedLinks.isEmpty());
    }

    /** For how long it has carried every message promptly. */
    long calmForMs() {
        return isBroken() ? 0 : untroubledForMs();
    }

    /** Likewise, between these two nodes. */
    long calmForMs(int one, int other) {
        return Stream.of(new Link(one, other), new Link(other, one))
                        .anyMatch(link -> !passes(link.from(), link.to())
                                || withoutData.contains(link)
                                || starvedLinks.contains(link))
                ? 0
                : untroubledForMs();
    }

    private long untroubledForMs() {
        return trouble == 0 && distanceMs == 0 ? Math.max(0, scheduler.nowMs() - calmSinceMs) : 0;
    }

    /** A dead leader's late heartbeats put off an election, so the trouble lasts until the last held message has come. */
    private void troubledUntil(long afterMs) {
        calmSinceMs = Math.max(calmSinceMs, scheduler.nowMs() + afterMs);
    }

    /** Whether every request that a client gave up on has had the time to arrive and take effect. */
    public boolean holdsNothingBack() {
        return scheduler.nowMs() > heldUntilMs;
    }

    void post(Path path, Request<?> request, Function<Request<?>, CompletableFuture<?>> server) {
        sendRequest(path, request, () -> {
            var _ = server.apply(path.from() == path.to() ? request : copy(request));
        });
    }

    <R> CompletableFuture<R> call(
            Path path,
            Request<R> request,
            long timeoutMs,
            Executor caller,
            Function<Request<?>, CompletableFuture<?>> server) {
        int from = path.from();
        int to = path.to();
        CompletableFuture<R> answer = new CompletableFuture<>();
        Runnable serve =
                () -> server.apply(from == to ? request : copy(request)).handle((value, failure) -> {
                    @SuppressWarnings("unchecked") // A replica answers each request with its answer type.
                    R typed = (R) (failure != null || from == to ? value : copy(value));
                    carry(
                            path.back(),
                            request.lane(),
                            () -> caller.execute(() -> {
                                if (failure == null) {
                                    answer.complete(typed);
                                } else {
                                    answer.completeExceptionally(Refusal.of(failure));
                                }
                            }));
                    return null;
                });
        sendRequest(path, request, serve);
        scheduler.after(Math.min(timeoutMs, SILENCE_MS), () -> {
            if (!answer.isDone()) {
                if (from == OUTSIDE) {
                    heldUntilMs = scheduler.nowMs() + 2 * LONGEST_DELAY_MS;
                }
                caller.execute(() -> answer.completeExceptionally(new Refusal(Refusal.Code.UNKNOWN, "no answer")));
            }
        });
        return answer;
    }

    /** A client's repeats are its own retries, so that "certainly not stored" can be checked. */
    private void sendRequest(Path path, Request<?> request, Runnable arrival) {
        int from = path.from();
        int to = path.to();
        if (isBlocked(path, request.lane())) {
            return;
        }
        if (from != to && withoutBulk.contains(from) && request.lane() == Request.Lane.BULK) {
            return;
        }
        watcher.sent(from, to, request);
        carry(path, request.lane(), arrival);
        if (from != OUTSIDE && from != to && diceOf(from, to).chance(trouble)) {
            scheduler.after(diceOf(from, to).nextInt(LONGEST_DELAY_MS), () -> carry(path, request.lane(), arrival));
        }
    }

    private boolean isBlocked(Path path, Request.Lane lane) {
        return lane == Request.Lane.DATA
                && !withoutData.isEmpty()
                && (withoutData.contains(path.ends()) || path.hops().stream().anyMatch(withoutData::contains));
    }

    private boolean isStarved(Path path, Request.Lane lane) {
        return !starvedLinks.isEmpty()
                && (lane == Request.Lane.DATA || lane == Request.Lane.BULK)
                && path.hops().stream().anyMatch(starvedLinks::contains);
    }

    private void carry(Path path, Request.Lane lane, Runnable arrival) {
        Runnable queued = isStarved(path, lane) ? () -> scheduler.after(STARVED_MS, arrival) : arrival;
        if (path.via() == Wiring.DIRECT) {
            send(path.from(), path.to(), queued);
        } else if (!cut.contains(path.ends())) {
            send(path.from(), path.via(), () -> path.relay().execute(() -> send(path.via(), path.to(), queued)));
        }
    }

    private void send(int from, int to, Runnable arrival) {
        PartDice link = diceOf(from, to);
        if (from == to) {
            scheduler.after(0, arrival);
        } else if (passes(from, to) && !link.chance(trouble)) {
            int delayMs = 1 + link.nextInt(link.chance(trouble) ? LONGEST_DELAY_MS : USUAL_DELAY_MS);
            Impairment impaired = impairments.get(from);
            if (impaired != null) {
                delayMs += impaired.delayMs() + (link.chance(impaired.lossShare()) ? RESEND_MS : 0);
            }
            scheduler.after(distanceMs + layout.roundTripMs(from, to) / 2 + delayMs, arrival);
        }
    }

    private PartDice diceOf(int from, int to) {
        return dice.computeIfAbsent(new Link(from, to), _ -> scheduler.dice("link from " + from + " to " + to));
    }

    private boolean passes(int from, int to) {
        return !isBroken() || !(cut.contains(new Link(from, to)) || cutLinks.contains(new Link(from, to)));
    }

    @SuppressWarnings("unchecked") // It is decoded as its own class.
    private <T> T copy(T message) {
        if (message instanceof NumberList.Numbers) {
            // It doesn't ship, and encoding it would take a tenth of a schedule's time.
            return message;
        }
        try {
            return (T) Frame.of(0, message).message();
        } catch (RuntimeException e) {
            throw scheduler.fail(Invariant.NO_REPLICA_FAILS, message + " doesn't survive the wire", e);
        }
    }
}
