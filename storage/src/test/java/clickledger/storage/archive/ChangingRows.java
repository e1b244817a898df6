package clickledger.storage.archive;

import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import java.util.SplittableRandom;
import java.util.UUID;

/** Rows whose shape changes every few pages, so that each encoding meets each other one in a column. */
final class ChangingRows {
    private ChangingRows() {}

    /** Hashes are pinned to these rows. */
    static SampleSegment of(long seed, int attempts) {
        SplittableRandom random = new SplittableRandom(seed);
        SampleSegment rows = new SampleSegment();
        long stampMs = 1_799_150_400_000L;
        while (rows.attempts.size() < attempts) {
            int ids = random.nextInt(6);
            int sources = random.nextInt(7);
            int shift = random.nextInt(1, Long.SIZE);
            int verdictsOneIn = 1 << random.nextInt(10);
            int end = Math.min(attempts, rows.attempts.size() + 1 + random.nextInt(3000));
            for (int row = rows.attempts.size(); row < end; row++) {
                stampMs += random.nextInt(100) == 0 ? 10 : 0;
                String id = id(ids, row, random);
                String source = source(sources, row, random);
                long eventTimeMs = random.nextLong() >> (shift - 1);
                long ad = 1 + (random.nextLong() >>> shift >>> 1);
                rows.add(stampMs, new Attempt(id, 1 + row / 700, ad, eventTimeMs, random.nextInt(1 << 20), source));
                if (row == 0 || random.nextInt(verdictsOneIn) == 0) {
                    Long given = source == null ? null : eventTimeMs;
                    rows.add(stampMs, new FraudVerdict("v" + row, id, FraudVerdict.Action.VOID, source, given, "rule"));
                }
            }
        }
        return rows;
    }

    private static String id(int shape, int row, SplittableRandom random) {
        String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
        return switch (shape) {
            case 0 -> "c" + row;
            case 1 -> new UUID(7, row).toString();
            case 2 -> random.nextInt(300) == 0 ? "x".repeat(1 + random.nextInt(128)) : uuid;
            default -> uuid;
        };
    }

    private static String source(int shape, int row, SplittableRandom random) {
        return switch (shape) {
            case 0 -> null;
            case 1 -> "";
            case 2 -> random.nextInt(9) == 0 ? null : "pub-" + random.nextInt(1000);
            case 3 -> "pub-" + row / 11;
            case 4 -> "https://example.org/" + row;
            // These two have one hash.
            case 5 -> random.nextInt(5) == 0 ? "b" : "a\0";
            default -> random.nextInt(9) == 0 ? "é" : null;
        };
    }
}
