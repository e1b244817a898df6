package clickledger.simulation.world;

import clickledger.cluster.host.NumberList;
import clickledger.cluster.net.Frame;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;

/** Carries requests and answers, encoded as on the wire. It loses, repeats, delays and so reorders them. */
public final class Network {
    /** The sender of the clients' requests, which no partition separates from any node. */
    public static final int OUTSIDE = 0;

    private record Link(int from, int to) {}

    private record Impairment(int delayMs, double lossShare) {}

    private static final int RESEND_MS = 200;
    private static final int USUAL_DELAY_MS = 4;
    private static final int LONGEST_DELAY_MS = 4000;

    /** TCP loses a message only with its connection, and the transport fails the calls of one that goes silent. */
    private static final int SILENCE_MS = 20_000;

    private final Scheduler scheduler;
    private final Set<Link> cut = new HashSet<>();
    private final Set<Integer> withoutBulk = new HashSet<>();
    private final Set<Link> withoutData = new HashSet<>();
    private final Map<Integer, Impairment> impairments = new HashMap<>();
    private final Map<Link, Dice> dice = new HashMap<>();
    private double trouble;
    private int distanceMs;
    private long heldUntilMs;
    private long calmSinceMs;

    Network(Scheduler scheduler) {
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

    /** All that the node sends takes so much longer, and that share of it waits for TCP to send it again. */
    public void impair(int node, int delayMs, double lossShare) {
        scheduler.trace(() -> "node " + node + " sends with a delay of " + delayMs + " ms and a loss of " + lossShare);
        impairments.put(node, new Impairment(delayMs, lossShare));
    }

    public void cut(int from, int to) {
        scheduler.trace(() -> "nothing gets from node " + from + " to node " + to);
        cut.add(new Link(from, to));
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
        if (!cut.isEmpty() || !withoutData.isEmpty()) {
            troubledUntil(0);
        }
        cut.clear();
        withoutData.clear();
        withoutBulk.clear();
    }

    /** Cuts the node off from the others, both ways. */
    public void isolate(Node node) {
        for (Node other : node.world().nodes()) {
            if (other.id() != node.id()) {
                cut(node.id(), other.id());
                cut(other.id(), node.id());
            }
        }
    }

    boolean isSilent(int from, int to) {
        return !withoutData.isEmpty() && withoutData.contains(new Link(from, to));
    }

    /** For how long it has carried every message promptly. */
    long calmForMs() {
        return cut.isEmpty() && withoutData.isEmpty() ? untroubledForMs() : 0;
    }

    /** Likewise, between these two nodes. */
    long calmForMs(int one, int other) {
        return Stream.of(new Link(one, other), new Link(other, one))
                        .anyMatch(link -> cut.contains(link) || withoutData.contains(link))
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

    void post(int from, int to, Request<?> request, Function<Request<?>, CompletableFuture<?>> server) {
        sendRequest(from, to, request, () -> {
            var _ = server.apply(from == to ? request : copy(request));
        });
    }

    <R> CompletableFuture<R> call(
            int from,
            int to,
            Request<R> request,
            long timeoutMs,
            Executor caller,
            Function<Request<?>, CompletableFuture<?>> server) {
        CompletableFuture<R> answer = new CompletableFuture<>();
        Runnable serve =
                () -> server.apply(from == to ? request : copy(request)).handle((value, failure) -> {
                    @SuppressWarnings("unchecked") // A replica answers each request with its answer type.
                    R typed = (R) (failure != null || from == to ? value : copy(value));
                    send(
                            to,
                            from,
                            () -> caller.execute(() -> {
                                if (failure == null) {
                                    answer.complete(typed);
                                } else {
                                    answer.completeExceptionally(Refusal.of(failure));
                                }
                            }));
                    return null;
                });
        sendRequest(from, to, request, serve);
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
    private void sendRequest(int from, int to, Request<?> request, Runnable arrival) {
        if (isSilent(from, to) && request.lane() == Request.Lane.DATA) {
            return;
        }
        if (from != to && withoutBulk.contains(from) && request.lane() == Request.Lane.BULK) {
            return;
        }
        send(from, to, arrival);
        if (from != OUTSIDE && from != to && diceOf(from, to).chance(trouble)) {
            scheduler.after(diceOf(from, to).nextInt(LONGEST_DELAY_MS), () -> send(from, to, arrival));
        }
    }

    private void send(int from, int to, Runnable arrival) {
        Dice link = diceOf(from, to);
        if (from == to) {
            scheduler.after(0, arrival);
        } else if (passes(from, to) && !link.chance(trouble)) {
            int delayMs = 1 + link.nextInt(link.chance(trouble) ? LONGEST_DELAY_MS : USUAL_DELAY_MS);
            Impairment impaired = impairments.get(from);
            if (impaired != null) {
                delayMs += impaired.delayMs() + (link.chance(impaired.lossShare()) ? RESEND_MS : 0);
            }
            scheduler.after(distanceMs + delayMs, arrival);
        }
    }

    private Dice diceOf(int from, int to) {
        return dice.computeIfAbsent(new Link(from, to), _ -> scheduler.dice("link from " + from + " to " + to));
    }

    private boolean passes(int from, int to) {
        return cut.isEmpty() || !cut.contains(new Link(from, to));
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
