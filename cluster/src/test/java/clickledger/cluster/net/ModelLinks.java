package clickledger.cluster.net;

import static clickledger.cluster.net.RouteChoice.LOOK_MS;
import static clickledger.cluster.net.Wiring.DIRECT;

import clickledger.core.replica.Request.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The ways to one node, for a {@link RouteChoice}. Each connection is a queue that drains at its way's rate. */
final class ModelLinks implements RouteChoice.Means {
    static final long WIDE_BYTES_PER_MS = 100_000;

    private static final long ROUND_TRIP_MS = 100;
    private static final int SMALL_BYTES = 100;

    record Move(long atMs, int via, boolean gently) {}

    private record Message(long sentMs, long endByte, long deadlineMs, CompletableFuture<Object> answer) {}

    final List<Move> moves = new ArrayList<>();

    /** By relay. None passes at 0. */
    final Map<Integer, Long> bytesPerMs = new HashMap<>();

    List<Integer> relays = List.of(3);
    long loadBytesPerMs = 2000;
    boolean nodeAnswers = true;
    boolean tunnelsWork = true;
    boolean copies;
    int pings;
    Detours.Cause found;

    private final RouteChoice choice = new RouteChoice(this);
    private final List<Connection> onward = new ArrayList<>();
    private final Map<Integer, Connection> asides = new HashMap<>();
    private Connection urgent = new Connection(DIRECT, true);
    private Connection data = new Connection(DIRECT, true);
    private long nowMs;

    private final class Connection {
        final int via;
        final boolean isOwn;
        final ArrayDeque<Message> queue = new ArrayDeque<>();
        final List<Message> awaited = new ArrayList<>();
        long sentBytes;
        long carriedBytes;

        Connection(int via, boolean isOwn) {
            this.via = via;
            this.isOwn = isOwn;
        }

        Future<?> send(long bytes, long timeoutMs) {
            sentBytes += bytes;
            queue.add(new Message(nowMs, sentBytes, nowMs + timeoutMs, new CompletableFuture<>()));
            awaited.add(queue.getLast());
            return queue.getLast().answer();
        }

        void drain() {
            if (nodeAnswers && (via == DIRECT || !isOwn || tunnelsWork)) {
                carriedBytes = Math.min(sentBytes, carriedBytes + rateOf(via) * LOOK_MS);
            }
            while (!queue.isEmpty() && queue.getFirst().endByte() <= carriedBytes && waitMs() >= ROUND_TRIP_MS) {
                queue.removeFirst().answer().complete(this);
            }
            awaited.stream()
                    .filter(message -> nowMs >= message.deadlineMs())
                    .forEach(message -> message.answer().cancel(false));
            awaited.removeIf(message -> message.answer().isDone());
        }

        long waitMs() {
            return queue.isEmpty() ? 0 : nowMs - queue.getFirst().sentMs();
        }
    }

    long nowMs() {
        return nowMs;
    }

    int via() {
        return data.via;
    }

    void runFor(long durationMs) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; ) {
            var _ = urgent.send(SMALL_BYTES, 0);
            var _ = data.send(loadBytesPerMs * LOOK_MS, 0);
            nowMs += LOOK_MS;
            List.of(urgent, data).forEach(Connection::drain);
            asides.values().forEach(Connection::drain);
            onward.forEach(Connection::drain);
            onward.removeIf(done -> done.awaited.isEmpty());
            long pieceMs = copies ? Streams.PIECE_BYTES / Math.max(1, rateOf(via())) : 0;
            choice.look(
                    new Wiring.Gauge(urgent.waitMs(), data.waitMs(), pieceMs, data.carriedBytes, urgent.carriedBytes),
                    0);
        }
    }

    @Override
    public List<Integer> relays(boolean lastResort) {
        return relays.stream().filter(relay -> relay != via()).toList();
    }

    @Override
    public Future<?> ping(Lane lane, long timeoutMs) {
        pings++;
        return (lane == Lane.URGENT ? urgent : data).send(SMALL_BYTES, timeoutMs);
    }

    @Override
    public Future<?> pingThrough(int relay, Lane lane, boolean lastResort, long timeoutMs) {
        onward.add(new Connection(relay, false));
        return onward.getLast().send(SMALL_BYTES, timeoutMs);
    }

    @Override
    public Future<?> pingAside(int via, int sentBytes, int answerBytes, long timeoutMs) {
        return asides.computeIfAbsent(via, _ -> new Connection(via, true)).send(SMALL_BYTES + sentBytes, timeoutMs);
    }

    @Override
    public void closeAside() {
        asides.values()
                .forEach(
                        aside -> aside.queue.forEach(message -> message.answer().cancel(false)));
        asides.clear();
    }

    @Override
    public void move(int via, Detours.Cause cause, boolean gently) {
        moves.add(new Move(nowMs, via, gently));
        urgent = new Connection(via, true);
        data = new Connection(via, true);
    }

    @Override
    public void found(Detours.Cause cause) {
        found = cause;
    }

    private long rateOf(int via) {
        return bytesPerMs.getOrDefault(via, WIDE_BYTES_PER_MS);
    }
}
