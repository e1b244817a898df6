package clickledger.storage.clicks;

import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.SampleRows.click;
import static clickledger.storage.clicks.SampleRows.voidOf;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.SerialReplica;
import clickledger.core.clicks.archive.DropInherited;
import clickledger.core.clicks.growth.HandOver;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.KeyRange;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.time.AdvanceClock;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.ids.SegmentedIdIndex;
import clickledger.storage.verdicts.RunVerdictStore;
import clickledger.testkit.BorderTraffic;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A leader with several entries in flight logs the findings of one that waits for each. */
@Tag("slow")
class InFlightPropertyTest {
    private static final int STEPS = 1500;

    /** Replicas let go of older rows at different moments, and may then find differently whatever is in flight. */
    private static final long LAST_MS = IdIndex.HISTORY_MS - ClickRules.HORIZON_MS;

    private static final ShardId CHILD = ShardId.click(1);

    private record Proposed(byte[] entry, CompletableFuture<Object> outcome) {}

    private record Sent(long ticket, Request<?> write, CompletableFuture<?> answer) {}

    private final ArrayDeque<Proposed> inFlight = new ArrayDeque<>();
    private final List<Sent> sent = new ArrayList<>();
    private LoneShard shard;
    private SerialReplica serial;
    private Random random;
    private BorderTraffic traffic;
    private long nowMs = START_MS;
    private int followers;
    private int followersWithVerdicts;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 48));
    }

    @AfterEach
    void close() {
        serial.close();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void findingsAreThoseOfALeaderThatWaits(int seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        boolean manualClock = seed % 2 == 0;
        int backfillsOneIn = List.of(Integer.MAX_VALUE, 6, 60).get(seed % 3);
        String zone = random.nextBoolean() ? "UTC" : "America/New_York";
        begin(LoneShard.spec(manualClock, zone, ClusterSpec.Salting.HOT, 30 + random.nextInt(600)), 10);
        traffic = new BorderTraffic(random, shard.spec().calendar(), 3 + random.nextInt(60));
        for (int step = 0; step < STEPS; step++) {
            if (!manualClock && step == STEPS * 3 / 4) {
                long border = KeyRange.ALL.end() / 4 * 3;
                var _ = shard.send(new HandOver.Fence(1, CHILD, border, nowMs, new DropInherited(0)))
                        .thenCompose(_ -> shard.send(new HandOver.Release(CHILD)));
            }
            step(backfillsOneIn);
            shard.loop().run(random.nextInt(9));
        }
        while (sent.stream().anyMatch(one -> !one.answer().isDone())) {
            commit(inFlight.size());
            shard.loop().run(20);
        }

        assertThat(followers).isGreaterThan(40);
        assertThat(followersWithVerdicts).isGreaterThan(10);
        for (Sent one : sent) {
            Stored logged = serial.answers.get(one.ticket());
            if (logged != null && !one.answer().isCompletedExceptionally()) {
                assertThat(one.answer().resultNow()).usingRecursiveComparison().isEqualTo(logged);
            }
        }
    }

    @Test
    void aRetryAndAVoidFollowTheirClickWithoutWaitingForIt() {
        begin(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 1000), 10);
        // A shard's first verdict waits for an entry that begins the turns.
        var _ = sendAndRun(new StoreVerdicts(List.of(voidOf("v", "other", START_MS))));
        commit(2);
        shard.loop().run(20);
        var first = sendAndRun(LoneShard.request(List.of(click("c", START_MS))));
        var verdict = sendAndRun(new StoreVerdicts(List.of(voidOf("v", "c", START_MS))));
        var retry = sendAndRun(LoneShard.request(List.of(click("c", START_MS))));
        assertThat(inFlight).hasSize(4);

        commit(4);
        assertThat(Stream.of(first, verdict, retry)
                        .map(answer -> shard.await(answer).status(0)))
                .containsExactly(ItemStatus.ACCEPTED, ItemStatus.ACCEPTED, ItemStatus.DUPLICATE);
    }

    @Test
    void withinOneSiteAnEntryWaitsForTheOneBefore() {
        begin(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 1000), 1);
        var _ = sendAndRun(LoneShard.request(List.of(click("c", START_MS))));
        assertThat(inFlight).hasSize(1);
    }

    @Test
    void soItDoesUntilAnUpgradeIsFinished() {
        begin(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 1000), 10);
        shard.formatVersion = 4;
        commit(1);
        var _ = sendAndRun(LoneShard.request(List.of(click("c", START_MS))));
        var _ = sendAndRun(LoneShard.request(List.of(click("d", START_MS))));
        assertThat(inFlight).hasSize(1);
    }

    @Test
    void aRetryInFlightKeepsItsClickWithinTheHorizon() {
        begin(LoneShard.spec(false, "UTC", ClusterSpec.Salting.HOT, 1000), 10);
        var _ = sendAndRun(LoneShard.request(List.of(click("c", nowMs))));
        var _ = sendAndRun(new StoreVerdicts(List.of(voidOf("v", "other", nowMs))));
        settleAt(START_MS + ClickRules.HORIZON_MS);
        var _ = sendAndRun(LoneShard.request(List.of(click("c", nowMs))));
        moveClockTo(nowMs + 1);
        var verdict = sendAndRun(new StoreVerdicts(List.of(voidOf("v", "c", null))));
        assertThat(SerialReplica.hasVerdicts(inFlight.getLast().entry())).isTrue();

        commit(inFlight.size());
        assertThat(shard.await(verdict).status(0)).isEqualTo(ItemStatus.ACCEPTED);
    }

    @Test
    void aClickInFlightLeavesTheHorizonOnADayOf25Hours() {
        begin(LoneShard.spec(false, "America/New_York", ClusterSpec.Salting.HOT, 1000), 10);
        BillingCalendar calendar = shard.spec().calendar();
        int period = calendar.firstUncutPeriod(START_MS);
        while (calendar.cutMs(period + 1) - calendar.cutMs(period) <= ClickRules.HORIZON_MS) {
            period++;
        }
        settleAt(calendar.cutMs(period));
        var _ = sendAndRun(LoneShard.request(List.of(click("c", nowMs))));
        moveClockTo(nowMs + ClickRules.HORIZON_MS + 1);
        var again = sendAndRun(LoneShard.request(List.of(click("c", nowMs))));

        settleAt(nowMs);
        assertThat(shard.await(again).status(0)).isEqualTo(ItemStatus.ACCEPTED);
    }

    /** Commits all that waits, and then a tick with that stamp. */
    private void settleAt(long timeMs) {
        for (int round = 0; round < 4; round++) {
            commit(inFlight.size());
            shard.loop().run(20);
        }
        moveClockTo(timeMs);
        shard.loop().run(500);
        while (!inFlight.isEmpty()) {
            commit(1);
        }
    }

    private CompletableFuture<Stored> sendAndRun(Request<Stored> write) {
        CompletableFuture<Stored> answer = shard.send(write);
        shard.loop().run(20);
        return answer;
    }

    /** It leaves a tick in flight. */
    private void begin(ClusterSpec spec, long roundTripMs) {
        ClickShard.Builder parts = new ClickShard.Builder(
                SegmentedIdIndex.factory(64 << 20, 64 << 20),
                RunVerdictStore.FACTORY,
                new ParquetArchive(),
                ClickShard.DEFAULT_MAX_OUTBOX_BYTES);
        LoneShard follower = new LoneShard(spec);
        serial = new SerialReplica(follower, parts);
        shard = new LoneShard(spec);
        shard.checksSavedFiles = false;
        shard.roundTripMs = roundTripMs;
        shard.consensus = entry -> {
            followers += inFlight.isEmpty() ? 0 : 1;
            followersWithVerdicts += !inFlight.isEmpty() && SerialReplica.hasVerdicts(entry) ? 1 : 0;
            inFlight.add(new Proposed(entry, new CompletableFuture<>()));
            return inFlight.getLast().outcome();
        };
        shard.loop().run(20);
    }

    private void step(int backfillsOneIn) {
        int count = 1 + random.nextInt(4);
        long ticket = sent.size() + 1L;
        int draw = random.nextInt(200);
        if (draw < 70) {
            boolean backfilled = random.nextInt(backfillsOneIn) == 0;
            send(
                    ticket,
                    LoneShard.request(Stream.generate(
                                            () -> backfilled ? traffic.backfilled(nowMs) : traffic.attempt(nowMs))
                                    .limit(count)
                                    .toList())
                            .withTicket(ticket));
        } else if (draw < 110) {
            send(
                    ticket,
                    new StoreVerdicts(Stream.generate(() -> traffic.verdict(ClickRules.VERSION))
                                    .limit(count)
                                    .toList())
                            .withTicket(ticket));
        } else if (draw < 116 && !sent.isEmpty()) {
            Sent again = sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), 8)));
            send(again.ticket(), again.write());
        } else if (draw < 124) {
            long nextMs = Math.min(traffic.nextTimeMs(nowMs), nowMs + 3 * ClickRules.HORIZON_MS);
            moveClockTo(nextMs - START_MS < LAST_MS ? nextMs : nowMs + 1);
        } else if (draw < 140) {
            // Also back, as a clock that is corrected.
            moveClockTo(nowMs + random.nextInt(4) - 1);
        } else if (draw == 140) {
            var _ = shard.send(new SaveCheckpoint());
        } else if (draw < 143) {
            loseTerm();
        } else {
            commit(random.nextInt(6));
        }
    }

    private void send(long ticket, Request<?> write) {
        sent.add(new Sent(ticket, write, shard.send(write)));
    }

    private void moveClockTo(long timeMs) {
        nowMs = timeMs;
        shard.wallClockMs = OptionalLong.of(nowMs);
        if (shard.spec().manualClock()) {
            var _ = shard.send(new AdvanceClock(nowMs));
        }
    }

    private void commit(int entries) {
        for (int left = entries; left > 0 && !inFlight.isEmpty(); left--) {
            Proposed next = inFlight.remove();
            next.outcome().complete(apply(next.entry()));
        }
    }

    /** The next leader has some of the entries, which this one applies only once it has failed them all. */
    private void loseTerm() {
        shard.lead(false);
        List<Proposed> open = List.copyOf(inFlight);
        inFlight.clear();
        open.forEach(one -> one.outcome().completeExceptionally(new Refusal(Refusal.Code.UNKNOWN, "deposed")));
        open.subList(0, random.nextInt(open.size() + 1)).forEach(one -> apply(one.entry()));
        shard.lead(true);
    }

    private Object apply(byte[] entry) {
        serial.apply(entry);
        return shard.apply(entry);
    }
}
