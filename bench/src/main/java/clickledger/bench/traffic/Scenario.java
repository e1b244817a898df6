package clickledger.bench.traffic;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** The named shapes of a run. Each takes the peak rate and the length of its main part. */
public enum Scenario {
    /** The peak, without a break. */
    STEADY(Duration.ofMinutes(1)),
    /** The daily curve: a tenth of the peak on average, and the viral ad during half an hour around the peak. */
    DAY(Duration.ofDays(1)),
    /** The viral ad turns hot and cold, twice. */
    VIRAL_AD(Duration.ofMinutes(2)),
    /** Fills the id index for four fifths of the time; then every second attempt repeats any earlier id. */
    DEDUPE_STATE(Duration.ofMinutes(18)),
    /** One partition idle, then one shard idle, then only clicks that are nearly 6 h late, then ordinary traffic. */
    IDLE_AND_STORM(Duration.ofMinutes(4)),
    /** Every second click is voided a week later. */
    OLD_VERDICTS(Duration.ofSeconds(85)),
    /** The peak, on a young cluster and on one with a fabricated past. Only {@code bench} can make those. */
    AGED(Duration.ofMinutes(1));

    public static final String WARM_UP = "warm-up";

    private static final long DAY_MS = Duration.ofDays(1).toMillis();
    private static final long WEEK_MS = 7 * DAY_MS;
    private static final int HISTORY_HOURS = 23;
    private static final long AFTER_STORM_MS = 50_000;
    private static final int CURVE_POINTS = 288;
    private static final long CURVE_STEP_MS = DAY_MS / CURVE_POINTS;
    private static final int PEAK_STARTS_AT = 20 * CURVE_POINTS / 24;
    private static final double[] PEAK_SHAPE = {0.4, 0.7, 1, 1, 0.7, 0.4};

    private final Duration defaultDuration;

    Scenario(Duration defaultDuration) {
        this.defaultDuration = defaultDuration;
    }

    public Duration defaultDuration() {
        return defaultDuration;
    }

    /** Whether it spans so much time that it is meant for a manual clock. */
    public boolean spansDays() {
        return this == DAY || this == OLD_VERDICTS;
    }

    /** The name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** The number of click shards is asked for only if the scenario idles one. */
    public List<Stretch> stretches(double peak, Duration duration, Mix mix, IntSupplier clickShards) {
        long ms = duration.toMillis();
        return switch (this) {
            case STEADY, AGED -> List.of(new Stretch("steady", ms, peak, mix));
            case DAY -> dailyCurve(peak, ms, mix);
            case VIRAL_AD ->
                List.of(
                        new Stretch("cold", ms / 4, peak, mix.withViral(0)),
                        new Stretch("hot", ms / 4, peak, mix),
                        new Stretch("cold again", ms / 4, peak, mix.withViral(0)),
                        new Stretch("hot again", ms / 4, peak, mix));
            case DEDUPE_STATE ->
                List.of(
                        new Stretch("fill", ms / 5 * 4, peak, mix),
                        new Stretch("replay", ms / 5, peak, mix.with(new Mix.Retries(0.5, 1))));
            case IDLE_AND_STORM -> {
                Mix.Late storm = new Mix.Late(1, Duration.ofHours(5), Duration.ofHours(6));
                yield List.of(
                        new Stretch("idle partition", ms / 4, peak, mix.with(Idle.partition(0))),
                        new Stretch("idle shard", ms / 4, peak, mix.with(Idle.shard(0, clickShards.getAsInt()))),
                        new Stretch("late storm", ms / 4, peak, mix.with(storm)),
                        new Stretch("recovery", ms / 4, peak, mix));
            }
            case OLD_VERDICTS ->
                List.of(
                        new Stretch("clicks", ms, peak, mix.withVoided(0.5)),
                        new Stretch("quiet week", WEEK_MS - ms, 0, mix),
                        new Stretch("verdicts", ms, 0, mix));
        };
    }

    /** How long after its click a void comes; each delay is as likely. Over a day: at once, 2 min, 30 min, 3 h. */
    public List<Long> voidDelaysMs(Duration duration) {
        long ms = duration.toMillis();
        return this == OLD_VERDICTS ? List.of(WEEK_MS) : List.of(0L, ms / 720, ms / 48, ms / 8);
    }

    /** Rises to the peak over three quarters of the time, so that the servers' JIT compilers can keep up. */
    public static List<Stretch> warmUp(double peak, Duration duration, Mix mix) {
        long seconds = duration.toSeconds();
        return IntStream.rangeClosed(1, Math.toIntExact(seconds))
                .mapToObj(second -> new Stretch(WARM_UP, 1000, peak * Math.min(1, second / (0.75 * seconds)), mix))
                .toList();
    }

    /**
     * Part of the warm-up: the last 23 hours in order, as late clicks. Ordinary traffic follows until the ledger's storm
     * is over. The oldest clicks may be retried, so the whole run must end within the hour.
     */
    public static List<Stretch> history(long attempts, double rate, double peak, Mix mix) {
        long hourMs = Math.max(1, Math.round(attempts / rate * 1000 / HISTORY_HOURS));
        List<Stretch> stretches = new ArrayList<>();
        for (int hours = HISTORY_HOURS; hours > 0; hours--) {
            Mix.Late late = new Mix.Late(1, Duration.ofHours(hours - 1), Duration.ofHours(hours));
            stretches.add(new Stretch(WARM_UP, hourMs, rate, mix.with(late)));
        }
        stretches.add(new Stretch(WARM_UP, AFTER_STORM_MS, peak, mix));
        return stretches;
    }

    private static List<Stretch> dailyCurve(double peak, long durationMs, Mix mix) {
        double[] swell = new double[CURVE_POINTS];
        double swellSum = 0;
        double leftForSwell = CURVE_POINTS / 10.0;
        for (int point = 0; point < CURVE_POINTS; point++) {
            if (inPeak(point)) {
                leftForSwell -= PEAK_SHAPE[point - PEAK_STARTS_AT];
            } else {
                // Lowest at 04:00 and highest at 16:00.
                swell[point] = 1 - 0.7 * StrictMath.cos(2 * Math.PI * (point - 48) / CURVE_POINTS);
                swellSum += swell[point];
            }
        }
        List<Stretch> curve = new ArrayList<>();
        for (long startMs = 0; startMs < durationMs; startMs += CURVE_STEP_MS) {
            int point = (int) (startMs / CURVE_STEP_MS % CURVE_POINTS);
            double height = inPeak(point) ? PEAK_SHAPE[point - PEAK_STARTS_AT] : swell[point] * leftForSwell / swellSum;
            long lengthMs = Math.min(CURVE_STEP_MS, durationMs - startMs);
            curve.add(new Stretch("day", lengthMs, peak * height, inPeak(point) ? mix : mix.withViral(0)));
        }
        return curve;
    }

    private static boolean inPeak(int point) {
        return point >= PEAK_STARTS_AT && point < PEAK_STARTS_AT + PEAK_SHAPE.length;
    }
}
