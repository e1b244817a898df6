package clickledger.bench.rig.past;

import clickledger.core.model.Attempt;
import clickledger.core.model.ClusterSpec;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An invented history of one shard, with many files and few clicks. Day 0 runs from the cluster's creation to its first
 * cut. All but the last day are sealed.
 *
 * @param segmentsPerDay each has a file of attempts and one of verdicts
 * @param realDays how many of the last days have files with their own rows. Earlier files are stand-ins: sound Parquet
 *     with the listed size and hashes, but with other rows than their manifest claims
 */
public record Past(ClusterSpec spec, int days, int segmentsPerDay, int realDays, int segmentsPerRealDay) {
    /** What each of five shards rolls at 2.2 billion attempts a day. */
    public static final int FULL_SEGMENTS_PER_DAY = 500;

    /** As far back as any verdict reaches. */
    public static final int FULL_REAL_DAYS = 64;

    /** It has a click in every segment. */
    public static final long BUSY_ADVERTISER = 1;

    public static final int ADVERTISERS = 500;
    public static final int CLICKS_PER_SEGMENT = 4;
    public static final long COST_MICROS = 10_000;

    /** What a stand-in's manifest claims, so that positions rise as they would at full size. */
    static final int CLAIMED_ATTEMPTS = 880_000;

    public Past {
        if (spec.clickShards() != 1 || !spec.manualClock() || days < 1 || realDays < 1) {
            throw new IllegalArgumentException("a past needs one shard, a manual clock and at least one real day");
        }
        realDays = Math.min(realDays, days);
    }

    public Past(ClusterSpec spec, int days, int segmentsPerDay, int realDays) {
        this(spec, days, segmentsPerDay, realDays, segmentsPerDay);
    }

    public int period(int day) {
        return spec.firstPeriod() + day;
    }

    /** The cluster time at its end. */
    public long endMs() {
        return startMs(days);
    }

    public long archiveFiles() {
        return 2 * firstSegment(days);
    }

    public long endPosition() {
        return firstPosition(firstSegment(days));
    }

    /** The stamp of all the segment's rows, and the event time of its clicks. */
    public long stampMs(long segment) {
        long real = segment - firstSegment(firstRealDay());
        int day = (int) (real < 0 ? segment / segmentsPerDay : firstRealDay() + real / segmentsPerRealDay);
        return startMs(day) + (startMs(day + 1) - startMs(day)) * (segment - firstSegment(day)) / segmentsOn(day);
    }

    public long firstSegment(int day) {
        int earlier = Math.min(day, firstRealDay());
        return (long) earlier * segmentsPerDay + (long) (day - earlier) * segmentsPerRealDay;
    }

    long segmentsOn(int day) {
        return firstSegment(day + 1) - firstSegment(day);
    }

    /** The first is the busy advertiser's. */
    public List<Attempt> clicks(long segment) {
        return IntStream.range(0, CLICKS_PER_SEGMENT)
                .mapToObj(row -> {
                    long advertiser = BUSY_ADVERTISER + (row == 0 ? 0 : 1 + (3 * segment + row) % (ADVERTISERS - 1));
                    return new Attempt(
                            "past-" + segment + "-" + row, advertiser, advertiser, stampMs(segment), COST_MICROS, null);
                })
                .toList();
    }

    public int firstRealDay() {
        return days - realDays;
    }

    long startMs(int day) {
        return day == 0 ? spec.createdAtMs() : spec.calendar().cutMs(period(day - 1));
    }

    /** Every segment ends with one verdict. */
    long firstPosition(long segment) {
        long standIns = Math.min(segment, firstSegment(firstRealDay()));
        return standIns * CLAIMED_ATTEMPTS + (segment - standIns) * CLICKS_PER_SEGMENT + segment;
    }
}
