package clickledger.storage.ids;

import clickledger.blocks.AttemptPacker;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Batches for {@link IdIndexBenchmark}: 97% new ids, 2.95% retries of recent ones and 0.05% of any in the horizon. Fields
 * have Lanternfield's sizes: 400,000 advertisers, 3 million ads, 20,000 skewed sources and 5% late clicks.
 */
final class BenchmarkTraffic {
    static final int BATCH_ROWS = 5000;

    private static final int SOURCES = 20_000;
    private static final int RECENT_IDS = 50_000;

    enum Mix {
        USUAL,
        /** Only retries, of any ids in the horizon. */
        OLD,
        /** Only retries, of old ids in the order in which they came. */
        REPLAY
    }

    enum Shape {
        UUID,
        SEQUENTIAL,
        /** 128 characters, which differ only at the end. */
        LONG,
        /** One id, again and again. */
        SAME
    }

    private final Shape shape;
    private final long horizonIds;
    private final SplittableRandom random = new SplittableRandom(1);
    private final AttemptPacker packer = new AttemptPacker();
    private byte[] rows = {};
    private final IntArrayList retries = new IntArrayList();
    private long ids;
    private long replayed;
    private long stampMs;

    BenchmarkTraffic(Shape shape, long horizonIds) {
        this.shape = shape;
        this.horizonIds = horizonIds;
    }

    void nextBatch(Mix mix) {
        retries.clear();
        stampMs = stampOf(ids);
        for (int row = 0; row < BATCH_ROWS; row++) {
            int draw = mix != Mix.USUAL ? 0 : random.nextInt(10_000);
            long reach = Math.min(ids, horizonIds - horizonIds / 100);
            long id;
            if (draw >= 300 || ids == 0) {
                id = ids++;
            } else if (mix == Mix.REPLAY) {
                id = ids - 1 - Math.max(0, reach / 2 - replayed++);
            } else {
                long back = draw < 5 ? random.nextLong(reach) : (long) (random.nextExponential() * RECENT_IDS);
                id = ids - 1 - Math.min(back, reach - 1);
            }
            if (reach > 0 && (draw < 300 || shape == Shape.SAME)) {
                retries.add(row);
            }
            append(id);
        }
        rows = packer.finish();
    }

    AttemptRows rows() {
        return new AttemptRows(rows);
    }

    int[] retries() {
        return retries.toIntArray();
    }

    long ids() {
        return ids;
    }

    long stampMs() {
        return stampMs;
    }

    private void append(long id) {
        SplittableRandom fields = new SplittableRandom(id);
        String text = switch (shape) {
            case UUID -> new UUID(fields.nextLong(), fields.nextLong()).toString();
            case SEQUENTIAL -> Long.toString(id);
            case LONG -> "x".repeat(115) + (1_000_000_000_000L + id);
            case SAME -> "c1";
        };
        long ageMs = fields.nextInt(20) == 0 ? fields.nextLong(6 * 3_600_000L) : fields.nextLong(2000);
        String source = "pub-" + ((int) Math.pow(SOURCES, fields.nextDouble()) - 1);
        new Attempt(
                        text,
                        1 + fields.nextInt(400_000),
                        1 + fields.nextInt(3_000_000),
                        stampMs - ageMs,
                        50_000 + fields.nextInt(2_000_000),
                        source)
                .addTo(packer);
    }

    private long stampOf(long id) {
        return CheckedIndex.START_MS + id * ClickRules.HORIZON_MS / horizonIds;
    }
}
