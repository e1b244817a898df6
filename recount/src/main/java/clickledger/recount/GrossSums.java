package clickledger.recount;

import static clickledger.recount.SliceRules.PARTITIONS;

import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What one file of attempts bills in a slice if every valid one is a click that stays, and the invalid ones that it reports. */
final class GrossSums {

    /** Clicks, cost, the weights, and the weights times the costs. */
    private static final int FIGURES = 4;

    private final SliceRules slice;
    private final GrossSources sources;
    private final ColumnCursor stamps;
    private final ColumnCursor eventTimes;
    private final ColumnCursor advertisers;
    private final ColumnCursor ads;
    private final ColumnCursor costs;
    private final ColumnCursor names;
    private final @Nullable ColumnCursor backfills;

    /** The period's own partitions, and then those of prior periods. */
    private final long[] sums = new long[2 * PARTITIONS * FIGURES];

    /** The clicks and cost of the period's own day, for each entry of the sources' dictionary. */
    private long[] byEntry = {};

    private @Nullable String[] entryNames = {};
    private int group = -1;
    private long unnamedClicks;
    private long unnamedMicros;
    private long invalid;
    private long tooOld;
    private long tooOldMicros;

    GrossSums(FileCursor file, SliceRules slice, GrossSources sources) {
        this.slice = slice;
        this.sources = sources;
        stamps = file.column("stamp_ms");
        eventTimes = file.column("event_time_ms");
        advertisers = file.column("advertiser_id");
        ads = file.column("ad_id");
        costs = file.column("cost_micros");
        names = file.column("source");
        backfills = file.find("backfill");
    }

    /** Takes some rows that every column holds. */
    void add(int first, int rows) {
        if (names.hasEntries && group != names.group) {
            flushEntries();
            group = names.group;
            entryNames = new String[names.dictionarySize];
            byEntry = new long[2 * entryNames.length];
        }
        // All columns but the id have pages of the same rows.
        int at = stamps.seek(first, first);
        for (ColumnCursor column : Arrays.asList(eventTimes, advertisers, ads, costs, names, backfills)) {
            PageBytes.require(
                    column == null || column.seek(first, first) == at, "its columns have pages of other rows");
        }
        for (int i = at; i < at + rows; i++) {
            long stampMs = stamps.values[i];
            long eventTimeMs = eventTimes.values[i];
            if (!SliceRules.isValid(stampMs, eventTimeMs, backfills != null && !backfills.isNull(i))) {
                addInvalid(stampMs, eventTimeMs, costs.values[i]);
            } else if (slice.isBilled(stampMs, eventTimeMs)) {
                addClick(i, eventTimeMs, costs.values[i]);
            }
        }
    }

    private void flushEntries() {
        for (int entry = 0; entry < entryNames.length; entry++) {
            String name = entryNames[entry];
            if (name != null) {
                sources.add(name, slice.borders().startMs(), byEntry[2 * entry], byEntry[2 * entry + 1]);
            }
        }
        entryNames = new String[0];
    }

    /** Call it once, after the last rows. */
    void addTo(RecountedSums into) {
        flushEntries();
        if (unnamedClicks > 0) {
            sources.add("", slice.borders().startMs(), unnamedClicks, unnamedMicros);
        }
        into.add(new Counts(invalid, 0, 0, 0, tooOld, BigInteger.valueOf(tooOldMicros)));
        for (int place = 0; place < 2 * PARTITIONS; place++) {
            int at = FIGURES * place;
            if (sums[at] > 0) {
                into.add(
                        place % PARTITIONS,
                        place >= PARTITIONS,
                        Totals.ofClicks(sums[at], sums[at + 1], sums[at + 2], sums[at + 3]));
            }
        }
    }

    private void addInvalid(long stampMs, long eventTimeMs, long costMicros) {
        if (slice.reportsInvalid(stampMs)) {
            invalid++;
            if (eventTimeMs < stampMs) {
                tooOld++;
                tooOldMicros = Math.addExact(tooOldMicros, costMicros);
            }
        }
    }

    private void addClick(int i, long eventTimeMs, long costMicros) {
        boolean isPrior = eventTimeMs < slice.borders().startMs();
        long weight = SliceRules.weight(advertisers.values[i], ads.values[i], eventTimeMs);
        int at = FIGURES * (SliceRules.partitionOf(advertisers.values[i]) + (isPrior ? PARTITIONS : 0));
        sums[at]++;
        sums[at + 1] = Math.addExact(sums[at + 1], costMicros);
        sums[at + 2] += weight;
        sums[at + 3] += weight * costMicros;
        if (isPrior || !(names.hasEntries || names.isNull(i))) {
            sources.add(names.isNull(i) ? "" : names.text(i), eventTimeMs, 1, costMicros);
        } else if (names.isNull(i)) {
            unnamedClicks++;
            unnamedMicros = Math.addExact(unnamedMicros, costMicros);
        } else {
            int entry = names.entries[i];
            if (byEntry[2 * entry]++ == 0) {
                entryNames[entry] = names.text(i);
            }
            byEntry[2 * entry + 1] = Math.addExact(byEntry[2 * entry + 1], costMicros);
        }
    }
}
