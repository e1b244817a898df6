package clickledger.cli.api;

import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The line that tells how far a long command is: {@code 1,200,000 of 5,000,000 rows (24%), 600,000 a second, 6 s left}. A
 * short command shows none, and a long one ever fewer. Any thread may call it, once for a batch of items.
 */
public final class Progress {
    private static final long SHORTEST_PAUSE_NS = Duration.ofSeconds(2).toNanos();
    private static final long LONGEST_PAUSE_NS = Duration.ofMinutes(1).toNanos();

    private final String items;
    private final Consumer<String> lines;
    private final LongSupplier clockNs;
    private final long startNs;
    private long dueAfterNs = SHORTEST_PAUSE_NS;
    private long done;
    private long expected;

    Progress(String items, Consumer<String> lines, LongSupplier clockNs) {
        this.items = items;
        this.lines = lines;
        this.clockNs = clockNs;
        this.startNs = clockNs.getAsLong();
    }

    /** Adds to the total. Without one, the line has no share and no time left. */
    public synchronized void expect(long count) {
        expected += count;
    }

    public void add(long count) {
        add(count, "");
    }

    /** The remark ends the line, if one is due. */
    public synchronized void add(long count, String remark) {
        done += count;
        long elapsedNs = clockNs.getAsLong() - startNs;
        if (elapsedNs >= dueAfterNs) {
            dueAfterNs = elapsedNs + Math.clamp(elapsedNs / 10, SHORTEST_PAUSE_NS, LONGEST_PAUSE_NS);
            lines.accept(line(done * 1e9 / elapsedNs) + (remark.isEmpty() ? "" : "; " + remark));
        }
    }

    private String line(double perSecond) {
        if (done == 0 || done > expected) {
            return String.format(Locale.ROOT, "%,d %s, %,.0f a second", done, items, perSecond);
        }
        long leftS = (long) Math.ceil((expected - done) / perSecond);
        return String.format(
                Locale.ROOT,
                "%,d of %,d %s (%d%%), %,.0f a second, %s left",
                done,
                expected,
                items,
                100 * done / expected,
                perSecond,
                leftS < 120 ? leftS + " s" : Math.round(leftS / 60.0) + " min");
    }
}
