package clickledger.storage.clicks;

import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.ClickShardStatus;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.storage.ids.SegmentedIdIndex;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Times a follower's loop as it applies a leader's log: {@code ApplyBenchmark VOIDED_SHARE LATE_SHARE zipf|flat}. */
public final class ApplyBenchmark {
    private static final int ENTRIES = 200;
    private static final int ENTRY_ATTEMPTS = 4000;
    private static final int ENTRY_MS = 10;
    private static final int ADS = 3_000_000;

    private ApplyBenchmark() {}

    public static void main(String[] args) {
        LoneShard shard = shard();
        lead(shard, Double.parseDouble(args[0]), Double.parseDouble(args[1]), args[2].equals("flat"));
        ClickShardStatus.Counters ofLeader = shard.status().counters();
        long[] bestNs = new long[shard.log.size()];
        Arrays.fill(bestNs, Long.MAX_VALUE);
        for (int pass = 0; pass < 8; pass++) {
            LoneShard follower = shard();
            follower.lead(false);
            for (int index = 0; index < bestNs.length; index++) {
                long startNs = cpuNs();
                follower.apply(shard.log.get(index));
                bestNs[index] = Math.min(bestNs[index], cpuNs() - startNs);
            }
            assertThat(follower.status().counters()).isEqualTo(ofLeader);
        }
        long totalNs = Arrays.stream(bestNs).sum();
        System.out.printf(
                "%.1f ns and %.3f rows an attempt%n",
                (double) totalNs / ofLeader.attempts(), (double) ofLeader.deltaRows() / ofLeader.attempts());
    }

    /** All entries fit one segment, so that no file is written. */
    private static LoneShard shard() {
        return new LoneShard(
                LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 1_000_000),
                ClickShard.DEFAULT_MAX_OUTBOX_BYTES,
                SegmentedIdIndex.factory(512 << 20, 128 << 20));
    }

    private static long cpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static void lead(LoneShard shard, double voided, double late, boolean flat) {
        SplittableRandom random = new SplittableRandom(1);
        for (int entry = 0; entry < ENTRIES; entry++) {
            List<Attempt> attempts = new ArrayList<>();
            List<FraudVerdict> voids = new ArrayList<>();
            for (int i = 0; i < ENTRY_ATTEMPTS; i++) {
                String id = new UUID(random.nextLong(), random.nextLong()).toString();
                long skewed = random.nextInt(5) < 2 ? ADS + 1L : (long) Math.pow(ADS, random.nextDouble());
                long ad = flat ? 1L + random.nextInt(ADS) : skewed;
                long timeMs = START_MS - (random.nextDouble() < late ? random.nextLong(21_600_000) : 0);
                attempts.add(
                        new Attempt(id, 1 + ad % 400_000, ad, timeMs, 10_000L + random.nextInt(2_000_000), "pub-88"));
                if (random.nextDouble() < voided) {
                    voids.add(new FraudVerdict("v-" + id, id, FraudVerdict.Action.VOID, "bots", timeMs, "analyst"));
                }
            }
            shard.call(LoneShard.request(attempts));
            if (!voids.isEmpty()) {
                shard.call(new StoreVerdicts(voids));
            }
            shard.loop().run(ENTRY_MS / 2);
        }
        shard.settle();
    }
}
