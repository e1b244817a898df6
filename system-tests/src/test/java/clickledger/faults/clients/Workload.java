package clickledger.faults.clients;

import clickledger.faults.history.SentItem;
import clickledger.faults.history.SentItem.Click;
import clickledger.faults.history.SentItem.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Seeded traffic with every awkward case far more often than in life, on few enough ads that all are watched. */
final class Workload {
    /** Far above the load generator's advertisers, so that the two can share a cluster. */
    static final long FIRST_ADVERTISER = 9_000_000_000_001L;

    static final List<Long> ADVERTISERS =
            LongStream.range(FIRST_ADVERTISER, FIRST_ADVERTISER + 8).boxed().toList();
    static final int ADS_EACH = 3;
    static final String ID_PREFIX = "recorded-";

    private static final long MINUTE_MS = 60_000;
    private static final long HOUR_MS = 60 * MINUTE_MS;
    private static final long HORIZON_MS = 24 * HOUR_MS + 5 * MINUTE_MS;
    private static final long[] LATENESS_MS = {10 * MINUTE_MS, 6 * HOUR_MS, 23 * HOUR_MS};

    /** Mostly exact; then a second off, at the horizon's border, and just past it. */
    private static final long[] VOID_TIME_ERRORS_MS = {0, 0, 0, 0, 1000, -1000, HORIZON_MS, HORIZON_MS + 1};

    private final Random random;

    /** Varies the voids without shifting what {@code random} draws. */
    private final Random variations;

    private final ClusterTime time;
    private final List<Click> clicks = new ArrayList<>();
    private final List<Verdict> verdicts = new ArrayList<>();
    private final Queue<Click> voidedAhead = new ArrayDeque<>();
    private long ids;

    Workload(long seed, ClusterTime time) {
        this.random = new Random(seed);
        this.variations = new Random(~seed);
        this.time = time;
    }

    /** Clicks or verdicts for one request. */
    synchronized List<SentItem> nextRequest() {
        return !clicks.isEmpty() && random.nextInt(8) == 0
                ? Stream.<SentItem>generate(this::nextVerdict)
                        .limit(1 + random.nextInt(30))
                        .toList()
                : nextClicks(1 + random.nextInt(80));
    }

    synchronized List<SentItem> nextClicks(int count) {
        return Stream.<SentItem>generate(this::nextClick).limit(count).toList();
    }

    private Click nextClick() {
        int percent = clicks.isEmpty() ? 99 : random.nextInt(100);
        if (percent < 20) {
            return pick(clicks);
        }
        if (percent < 22) {
            Click first = pick(clicks);
            return new Click(first.clickId(), first.advertiser(), first.ad() % ADS_EACH + 1, time.earliestMs(), 77);
        }
        if (percent < 24) {
            return fresh(percent == 22 ? 25 * HOUR_MS : -24 * HOUR_MS);
        }
        Click click;
        if (percent < 26 && !voidedAhead.isEmpty()) {
            click = voidedAhead.remove();
        } else {
            click = fresh(percent < 36 ? LATENESS_MS[random.nextInt(LATENESS_MS.length)] : 0);
        }
        clicks.add(click);
        return click;
    }

    private Verdict nextVerdict() {
        int percent = verdicts.isEmpty() ? 99 : random.nextInt(100);
        if (percent < 15) {
            return pick(verdicts);
        }
        if (variations.nextInt(20) == 0 && !verdicts.isEmpty()) {
            return changed(verdicts.getLast());
        }
        Verdict verdict;
        if (percent < 40) {
            Verdict earlier = pick(verdicts);
            verdict = new Verdict(earlier.clickId(), earlier.verdictId(), true, null, null);
        } else {
            Click click = percent < 50 ? fresh(0) : pick(clicks);
            if (percent < 50) {
                voidedAhead.add(click);
            }
            Long eventMs = random.nextBoolean() ? roughly(click.eventMs()) : null;
            verdict = new Verdict(click.clickId(), "v" + ids++, false, eventMs, advertiserOfVoid(click));
        }
        verdicts.add(verdict);
        return verdict;
    }

    /** A void with the key of an earlier verdict, which may still be in flight, and another time or advertiser. */
    private Verdict changed(Verdict earlier) {
        return variations.nextBoolean()
                ? new Verdict(earlier.clickId(), earlier.verdictId(), false, time.earliestMs(), earlier.advertiser())
                : new Verdict(earlier.clickId(), earlier.verdictId(), false, earlier.eventMs(), FIRST_ADVERTISER);
    }

    private long roughly(long eventMs) {
        return eventMs - VOID_TIME_ERRORS_MS[variations.nextInt(VOID_TIME_ERRORS_MS.length)];
    }

    /** Mostly none or the click's, but sometimes another's. */
    private Long advertiserOfVoid(Click click) {
        int percent = variations.nextInt(100);
        if (percent < 60) {
            return null;
        }
        return percent < 90 ? click.advertiser() : click.advertiser() + 1;
    }

    private Click fresh(long ageMs) {
        boolean viral = random.nextInt(100) < 40;
        return new Click(
                ID_PREFIX + ids++,
                viral ? FIRST_ADVERTISER : ADVERTISERS.get(random.nextInt(ADVERTISERS.size())),
                viral ? 1 : 1 + random.nextInt(ADS_EACH),
                time.earliestMs() - ageMs,
                random.nextInt(3_000_000));
    }

    /** One of the newest few, which may still be in flight, or any since the start. */
    private <T> T pick(List<T> sent) {
        int reach = random.nextBoolean() ? Math.min(sent.size(), 100) : sent.size();
        return sent.get(sent.size() - 1 - random.nextInt(reach));
    }
}
