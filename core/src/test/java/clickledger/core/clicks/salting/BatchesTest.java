package clickledger.core.clicks.salting;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ClusterSpec.Salting;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class BatchesTest {
    private static final int PERIOD = 20_823;

    private final NavigableMap<Long, List<String>> ofLeader = new TreeMap<>();
    private final NavigableMap<Long, List<String>> ofOther = new TreeMap<>();

    static LongStream seeds() {
        return LongStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aReplicaThatSumsLateGetsTheLeadersBytes(long seed) {
        Random random = new Random(seed);
        Salting salting = List.of(Salting.values()).get((int) seed % 3);
        Batches leader = batches(salting, ofLeader);
        Batches other = batches(salting, ofOther);
        leader.lead(true);
        long closed = 0;
        long delivered = 0;
        for (int step = 0; step < 300; step++) {
            switch (random.nextInt(12)) {
                case 0 -> other.lead(random.nextInt(4) == 0);
                case 1 -> other.sumThrough(closed - random.nextInt(3));
                case 2 -> assertThat(other.isFull()).isEqualTo(leader.isFull());
                case 3, 4 -> {
                    delivered = random.nextLong(delivered, closed + 1);
                    other.dropThrough(delivered);
                }
                case 5, 6, 7 -> {
                    leader.close(++closed, step, 2L * step);
                    other.close(closed, step, 2L * step);
                }
                default ->
                    add(random, random.nextBoolean() ? HeldChanges.CHUNK_CHANGES : random.nextInt(3000), leader, other);
            }
        }
        other.lead(true);

        assertThat(ofLeader).containsAllEntriesOf(ofOther);
        assertThat(ofOther.tailMap(delivered, false)).isEqualTo(ofLeader.tailMap(delivered, false));
    }

    @ParameterizedTest
    @EnumSource(Salting.class)
    void rowsAreCountedBeforeTheirBatchCloses(Salting salting) {
        List<Long> sums = new ArrayList<>();
        Batches leader = new Batches(spec(salting, 8000), new HeavyHitters(HeavyHitters.State.empty()), parts -> {
            for (DeltaBatch part : parts) {
                for (DeltaRows row = new DeltaRows(part.rows()); row.next(); ) {
                    sums.add(row.count());
                }
            }
        });
        leader.lead(true);
        add(new Random(1), 5001, leader);

        RowCounts counts = leader.takeCounts();
        leader.close(1, 0, 0);

        long salted = sums.stream()
                .filter(count -> count > 1 || salting == Salting.ALL)
                .mapToLong(count -> count)
                .sum();
        assertThat(counts).isEqualTo(new RowCounts(salted, sums.size()));
        assertThat(leader.takeCounts()).isEqualTo(RowCounts.NONE);
    }

    @Test
    void aFollowerNeverSumsABatchThatIsDelivered() {
        Batches follower = batches(Salting.HOT, ofOther);
        for (long number = 1; number <= 4; number++) {
            add(new Random(number), 100, follower);
            follower.close(number, 0, 0);
        }
        follower.dropThrough(3);
        follower.lead(true);

        // It starts to hold changes at its first close.
        assertThat(ofOther.keySet()).containsExactly(1L, 4L);
    }

    /** The number is from release 0.2.0's own code. */
    @Test
    void aBatchOf020IsFullWhereItWasThenAndLaterOnesHoldMore() {
        Batches batches = batches(Salting.HOT, 1_000_000, ofLeader);
        batches.sumAs020(true);
        assertThat(changesUntilFull(batches)).isEqualTo(544896);

        batches.close(1, 0, 0);
        batches.sumAs020(false);
        assertThat(changesUntilFull(batches)).isGreaterThan(544896);
    }

    private static int changesUntilFull(Batches batches) {
        Random random = new Random(1);
        int added = 0;
        for (; !batches.isFull(); added++) {
            long adId = random.nextInt(3) == 0 ? random.nextInt(3000) : random.nextInt(1 << 30);
            batches.add(adId % 13 + 1, adId, PERIOD * 1440, PERIOD, 0, random.nextInt(1_000_000));
        }
        return added;
    }

    private static ClusterSpec spec(Salting salting, int segmentRows) {
        BillingCalendar calendar = BillingCalendar.of(ZoneOffset.UTC, 0, 0);
        return new ClusterSpec("test", 0, true, calendar, "USD", 2, 1, 3, salting, 42, segmentRows);
    }

    private static void add(Random random, int changes, Batches... replicas) {
        for (int i = 0; i < changes; i++) {
            long adId = 1L + random.nextInt(random.nextBoolean() ? 3 : 5000);
            int minute = PERIOD * 1440 - random.nextInt(3);
            int kind = random.nextInt(4);
            long costMicros = random.nextInt(1_000_000);
            for (Batches replica : replicas) {
                replica.add(adId % 13 + 1, adId, minute, PERIOD, kind, costMicros);
            }
        }
    }

    private static Batches batches(Salting salting, NavigableMap<Long, List<String>> made) {
        return batches(salting, 8000, made);
    }

    private static Batches batches(Salting salting, int segmentRows, NavigableMap<Long, List<String>> made) {
        return new Batches(spec(salting, segmentRows), new HeavyHitters(HeavyHitters.State.empty()), parts -> {
            long number = parts.getFirst().number();
            assertThat(made.tailMap(number)).as("batches come in order").isEmpty();
            for (DeltaBatch part : parts) {
                made.computeIfAbsent(number, _ -> new ArrayList<>())
                        .add(part.throughMs() + " " + part.endPosition() + " " + Arrays.hashCode(part.rows()));
            }
        });
    }
}
