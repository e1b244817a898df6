package clickledger.simulation;

import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Replica;
import clickledger.simulation.world.Layout;
import clickledger.simulation.world.World;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The cluster on which a schedule runs.
 *
 * @param miscounting whether the fast path is made to err, so that sealing has to adjust
 * @param clickIds how many ids the clients use; the fewer, the more duplicates and verdicts meet
 */
record Setup(ClusterSpec spec, Layout layout, boolean miscounting, int clickIds) {
    /** Two days before New York's clocks go back. */
    private static final long CREATED_MS = Instant.parse("2027-11-05T12:00:00Z").toEpochMilli();

    private static final List<BillingCalendar> CALENDARS = List.of(
            BillingCalendar.of(ZoneId.of("UTC"), 22_500_000, CREATED_MS),
            BillingCalendar.of(ZoneId.of("America/New_York"), 22_500_000, CREATED_MS),
            BillingCalendar.of(ZoneId.of("Asia/Kolkata"), 600_000, CREATED_MS));

    Setup(ClusterSpec spec, int nodes, boolean miscounting, int clickIds) {
        this(spec, Layout.oneSite(nodes), miscounting, clickIds);
    }

    static Setup draw(long seed) {
        SplittableRandom random = new SplittableRandom(seed).split();
        ClusterSpec spec = new ClusterSpec(
                "simulated",
                CREATED_MS,
                random.nextInt(5) < 3,
                pick(random, CALENDARS),
                "USD",
                2,
                1 + random.nextInt(3),
                1 + random.nextInt(2),
                pick(random, List.of(ClusterSpec.Salting.values())),
                random.nextLong(),
                pick(random, List.of(4, 16, 64)));
        return new Setup(
                spec, pick(random, List.of(3, 3, 3, 4, 5)), random.nextInt(7) == 0, pick(random, List.of(6, 40, 200)));
    }

    /** Three nodes on the manual clock, with one click shard and two ledger shards. */
    static Setup small(int segmentRows, boolean miscounting, int clickIds) {
        ClusterSpec spec = new ClusterSpec(
                "simulated",
                CREATED_MS,
                true,
                CALENDARS.getFirst(),
                "USD",
                2,
                1,
                2,
                ClusterSpec.Salting.HOT,
                1,
                segmentRows);
        return new Setup(spec, 3, miscounting, clickIds);
    }

    /** It begins at noon, and its first day is cut at 06:15. */
    static Setup onTheRealClock() {
        ClusterSpec spec = new ClusterSpec(
                "simulated", CREATED_MS, false, CALENDARS.getFirst(), "USD", 2, 3, 2, ClusterSpec.Salting.HOT, 1, 16);
        return new Setup(spec, 3, false, 200);
    }

    static ClusterSpec oneShardOfEachKind() {
        return shardsOfEachKind(1);
    }

    static ClusterSpec shardsOfEachKind(int shards) {
        return new ClusterSpec(
                "simulated",
                CREATED_MS,
                true,
                CALENDARS.getFirst(),
                "USD",
                2,
                shards,
                shards,
                ClusterSpec.Salting.HOT,
                1,
                16);
    }

    Setup withSpec(ClusterSpec other) {
        return new Setup(other, layout, miscounting, clickIds);
    }

    Setup in(Layout other) {
        return new Setup(spec, other, miscounting, clickIds);
    }

    int nodes() {
        return layout.zones().size();
    }

    Replica.Factory replicas() {
        return miscounting ? PlantedBug.DELTAS_COUNT_TWICE.in(soundReplicas()) : soundReplicas();
    }

    Replica.Factory soundReplicas() {
        return Product.withRoster(Product.replicas(), World.founding(spec, layout));
    }

    private static <T> T pick(SplittableRandom random, List<T> from) {
        return from.get(random.nextInt(from.size()));
    }
}
