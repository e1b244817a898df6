package clickledger.server.recount;

import static clickledger.core.model.BillingCalendar.DAY_MS;

import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;

/**
 * One segment of steady traffic, in which each row follows from its position, so that what it bills is known without a
 * recount. Of each block of 1,000 rows, 30 are retries. The first may void an old click, and the last may be a probe.
 *
 * @param voids whether it voids one click in a thousand, evenly over the last 60 days
 * @param probes whether one id is sent twice a day
 */
record VoidedTraffic(long number, int rows, boolean voids, boolean probes) implements RawSegment {
    record Bill(long clicks, long costMicros) {
        Bill plus(Bill other) {
            return new Bill(clicks + other.clicks, costMicros + other.costMicros);
        }
    }

    static final int SEGMENTS_A_DAY = 288;
    static final int BLOCK = 1000;
    static final int FIRST_PERIOD = 21_000;
    static final long GRACE_MS = 22_500_000;

    /** Each day of segments runs from one cut to the next. */
    static final long FIRST_MS = FIRST_PERIOD * DAY_MS + GRACE_MS;

    private static final int VOID_DAYS = 60;
    private static final int FIRST_RETRY = 900;
    private static final int RETRIES = 30;
    private static final int MAX_LATE_MS = 21_600_000;

    @Override
    public SegmentInfo info() {
        int verdicts = 0;
        for (long position = first(); position < first() + rows; position += BLOCK) {
            verdicts += voidedBy(position) < 0 ? 0 : 1;
        }
        return new SegmentInfo(
                number, first(), rows - verdicts, verdicts, stampMs(first()), stampMs(first() + rows - 1));
    }

    @Override
    public void scan(Visitor visitor) {
        for (long position = first(); position < first() + rows; position++) {
            if (voidedBy(position) >= 0) {
                Attempt click = click(voidedBy(position));
                visitor.verdict(
                        position,
                        stampMs(position),
                        new FraudVerdict(
                                "v" + position,
                                click.clickId(),
                                FraudVerdict.Action.VOID,
                                "click farm",
                                click.eventTimeMs(),
                                "fraud"));
            } else {
                Attempt attempt = isProbe(position) ? probe(position) : click(originalOf(position));
                AttemptRows row = new AttemptRows(AttemptRows.pack(List.of(attempt)));
                row.next();
                visitor.attempt(position, stampMs(position), row);
            }
        }
    }

    /** What its rows bill, by period. */
    Map<Integer, Bill> bills() {
        Map<Integer, Bill> bills = new TreeMap<>();
        for (long position = first(); position < first() + rows; position++) {
            boolean isVoid = voidedBy(position) >= 0;
            // Only the very first probe is a click.
            boolean repeats = isProbe(position) ? position >= BLOCK : originalOf(position) != position;
            if (!repeats) {
                Attempt click = isProbe(position) ? probe(position) : click(isVoid ? voidedBy(position) : position);
                int period = (int) (Math.max(click.eventTimeMs(), stampMs(position) - GRACE_MS) / DAY_MS);
                int sign = isVoid ? -1 : 1;
                bills.merge(period, new Bill(sign, sign * click.costMicros()), Bill::plus);
            }
        }
        return bills;
    }

    /** The position of the click that a row voids, or a negative number. Each age has a row of its own in a block. */
    private long voidedBy(long position) {
        long ageDays = position / BLOCK % VOID_DAYS;
        return voids && position % BLOCK == 0 ? position - ageDays * rowsADay() - BLOCK + 1 + ageDays : -1;
    }

    private boolean isProbe(long position) {
        return probes && position % (rowsADay() / 2) == BLOCK - 1;
    }

    /** A tenth of the retries come after up to six hours. */
    private long originalOf(long position) {
        long retry = position % BLOCK - FIRST_RETRY;
        if (retry < 0 || retry >= RETRIES) {
            return position;
        }
        long blocksBack = retry < RETRIES / 10 ? new SplittableRandom(~position).nextLong(rowsADay() / 4 / BLOCK) : 0;
        return position - Math.min(blocksBack, position / BLOCK) * BLOCK - RETRIES;
    }

    private Attempt probe(long position) {
        return new Attempt("probe", 1, 1, stampMs(position), 1, null);
    }

    /** Zipf ads and a viral one, and 5% up to 6 h late. */
    private Attempt click(long position) {
        SplittableRandom random = new SplittableRandom(position);
        long rank = random.nextInt(10) < 4 ? 1 : (long) Math.pow(3e6, random.nextDouble());
        long ad = 1 + rank * 1_000_003 % 3_000_000;
        return new Attempt(
                new UUID(random.nextLong(), random.nextLong()).toString(),
                1 + ad % 400_000,
                ad,
                stampMs(position) - random.nextInt(random.nextInt(20) == 0 ? MAX_LATE_MS : 2000),
                10_000L * (1 + random.nextInt(200)),
                "pub-" + random.nextInt(1000));
    }

    private long first() {
        return number * rows;
    }

    private long rowsADay() {
        return (long) rows * SEGMENTS_A_DAY;
    }

    private long stampMs(long position) {
        return FIRST_MS + position * (DAY_MS / SEGMENTS_A_DAY) / rows;
    }
}
