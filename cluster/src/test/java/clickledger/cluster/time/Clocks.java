package clickledger.cluster.time;

import clickledger.core.model.ClickRules;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Some machines with a {@link NodeClock} each, whose time moves only when the test says so. */
final class Clocks {
    static final long SECOND = 1000;
    static final long MINUTE = 60 * SECOND;
    static final long HOUR = 60 * MINUTE;
    static final long DAY = 24 * HOUR;

    final List<Box> boxes;
    long trueMs = 1_800_000_000_000L;
    long roundMs = 500;
    int replicas = 5;
    /** How long a heartbeat takes to its peer. The answer takes no time. */
    long delayMs;
    /** Null if the shards are spread over all nodes. */
    List<Integer> votersOfEveryShard;

    private final boolean local;
    private final List<Integer> ids;

    enum Answer {
        ACCEPTED,
        RETRY,
        REJECTED
    }

    final class Box {
        final int id;
        long wallErrorMs;
        long monotonicErrorMs;
        boolean cutOff;
        NodeClock clock;
        NodeClock.Kept saved;

        Box(int id) {
            this.id = id;
        }

        void start() {
            monotonicErrorMs = id * HOUR - trueMs;
            clock = new NodeClock(
                    new NodeClock.Surroundings(
                            id,
                            local,
                            () -> trueMs + wallErrorMs,
                            this::elapsedMs,
                            ids::size,
                            agreeing -> agreeing.size() > Math.min(replicas, ids.size()) / 2,
                            agreeing -> votersOfEveryShard != null && agreeing.containsAll(votersOfEveryShard),
                            next -> saved = next),
                    saved);
        }

        void stop() {
            clock = null;
        }

        OptionalLong nowMs() {
            return clock == null ? OptionalLong.empty() : clock.trustedNowMs(ids);
        }

        /** How far its cluster time is ahead of the true time. */
        long errorMs() {
            return nowMs().orElseThrow() - trueMs;
        }

        /** Answers as a click shard's leader would. */
        List<Answer> offer(long... eventTimesMs) {
            OptionalLong nowMs = nowMs();
            return Arrays.stream(eventTimesMs)
                    .mapToObj(timeMs -> nowMs.isEmpty() ? Answer.RETRY : answer(timeMs - nowMs.getAsLong()))
                    .toList();
        }

        private Answer answer(long aheadMs) {
            if (aheadMs < -ClickRules.MAX_AGE_MS || aheadMs > clock.lagMs() + ClickRules.MAX_AHEAD_MS) {
                return Answer.REJECTED;
            }
            return aheadMs > ClickRules.MAX_AHEAD_MS ? Answer.RETRY : Answer.ACCEPTED;
        }

        private long elapsedMs() {
            return trueMs + monotonicErrorMs;
        }
    }

    /** None has started. */
    Clocks(int nodes, boolean local) {
        this.local = local;
        ids = IntStream.rangeClosed(1, nodes).boxed().toList();
        boxes = ids.stream().map(Box::new).toList();
    }

    static Clocks running(int nodes, boolean local) {
        Clocks clocks = new Clocks(nodes, local);
        clocks.boxes.forEach(Box::start);
        clocks.run(10 * SECOND);
        return clocks;
    }

    Box box(int id) {
        return boxes.get(id - 1);
    }

    void setAllWallErrors(long errorMs) {
        boxes.forEach(box -> box.wallErrorMs = errorMs);
    }

    /** Stops all for a time, and starts them again. */
    void outage(long forMs) {
        boxes.forEach(Box::stop);
        trueMs += forMs;
        boxes.forEach(Box::start);
    }

    void run(long forMs) {
        run(forMs, () -> {});
    }

    void run(long forMs, Runnable afterEachRound) {
        for (long endMs = trueMs + forMs; trueMs < endMs; ) {
            trueMs += roundMs;
            boxes.stream().filter(box -> box.clock != null).forEach(this::beat);
            afterEachRound.run();
        }
    }

    List<Long> errorsMs() {
        return boxes.stream().filter(box -> box.clock != null).map(Box::errorMs).toList();
    }

    private void beat(Box box) {
        box.clock.tick();
        for (Box peer : boxes) {
            if (peer != box && peer.clock != null && !peer.cutOff && !box.cutOff) {
                box.clock.heard(peer.id, peer.clock.reading(), box.elapsedMs() - delayMs);
            }
        }
    }
}
