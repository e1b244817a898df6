package clickledger.recount;

import static clickledger.recount.GatheredRows.Field.ADVERTISER;
import static clickledger.recount.GatheredRows.Field.AD_OR_VERSION;
import static clickledger.recount.GatheredRows.Field.BACKFILL_OR_ACTION;
import static clickledger.recount.GatheredRows.Field.COST;
import static clickledger.recount.GatheredRows.Field.EVENT_TIME;
import static clickledger.recount.GatheredRows.Field.POSITION;
import static clickledger.recount.GatheredRows.Field.SOURCE_OR_VERDICT_ID;
import static clickledger.recount.GatheredRows.Field.STAMP;
import static clickledger.recount.GatheredRows.NULL;
import static clickledger.recount.PeriodBorders.DAY_MS;
import static clickledger.recount.PeriodBorders.HORIZON_MS;

import clickledger.recount.DayLookup.Wanted;
import clickledger.recount.GatheredRows.Field;
import clickledger.recount.SegmentFiles.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The only judgement outside the SQL. An id is <i>plain</i> if it has
 *
 * <ul>
 *   <li>one ordinary click, with a horizon of silence before it;
 *   <li>any ordinary retries within the horizon of that click, with its advertiser, ad and cost;
 *   <li>at most one verdict: a void of the second rules that follows the click and names it exactly, and has no verdict in the memory of
 *       keys before it.
 * </ul>
 *
 * Such an id has no conflict and no unmatched verdict, and needs no old row. The rows of one key are all plain or all left to the SQL.
 */
final class PlainIds {
    private static final int NONE = -1;
    private static final int RULES_VERSION = 2;
    private static final int IDS_AT_ONCE = 250_000;

    private final GatheredRows rows;
    private final SliceRules slice;

    /** By the first row of each key. */
    private final BitSet plain = new BitSet();

    /** What {@link #isPlain} found last. */
    private int click;

    private int verdict;
    private long matchesWeight;

    /** @param old tells which ids may have rows before the files that are read whole */
    PlainIds(GatheredRows rows, SliceRules slice, OldRowFinder old) {
        this.rows = rows;
        this.slice = slice;
        Doubts attempts = new Doubts(Kind.ATTEMPTS, old);
        Doubts verdicts = new Doubts(Kind.VERDICTS, old);
        for (int first = 0; first < rows.size(); first = endOf(first)) {
            if (isPlain(first)) {
                plain.set(first);
                attempts.add(first, click, HORIZON_MS);
                verdicts.add(first, verdict, SliceRules.MEMORY_MS);
            }
        }
        attempts.settle();
        verdicts.settle();
    }

    /** Fills the tables {@code corrections} and {@code matches}. */
    void load(Database database) {
        database.append("corrections", into -> plain.stream().forEach(first -> correct(first, into)));
        database.append("matches", into -> into.accept(new Object[] {matchesWeight}));
    }

    /** Gives the rows of all other ids. */
    void forEachLeft(IntConsumer row) {
        for (int first = 0, end; first < rows.size(); first = end) {
            end = endOf(first);
            if (!plain.get(first)) {
                IntStream.range(first, end).forEach(row);
            }
        }
    }

    private int endOf(int first) {
        int end = first + 1;
        while (end < rows.size() && Note.key(rows.idHash(end)) == Note.key(rows.idHash(first))) {
            end++;
        }
        return end;
    }

    /** An invalid attempt matters to no other row, and a later row to no earlier one. */
    private boolean matters(int row) {
        long stampMs = rows.get(row, STAMP);
        return stampMs < slice.toMs()
                && (!isAttempt(row)
                        || SliceRules.isValid(
                                stampMs, rows.get(row, EVENT_TIME), rows.get(row, BACKFILL_OR_ACTION) != NULL));
    }

    private boolean isAttempt(int row) {
        return rows.file(row).kind() == Kind.ATTEMPTS;
    }

    /** As far as the gathered rows tell. */
    private boolean isPlain(int first) {
        int end = endOf(first);
        findClickAndVerdict(first, end);
        for (int row = first; row < end; row++) {
            if (matters(row)
                    && (click == NONE
                            || (row != click && !rows.haveOneId(row, click))
                            || !(isAttempt(row) ? isUnchanged(row) : row == verdict && voidsTheClick()))) {
                return false;
            }
        }
        return true;
    }

    private void findClickAndVerdict(int first, int end) {
        rows.fetchTexts(first);
        click = NONE;
        verdict = NONE;
        for (int row = first; row < end; row++) {
            if (!matters(row)) {
                continue;
            }
            if (!isAttempt(row)) {
                verdict = row;
            } else if (click == NONE || rows.get(row, POSITION) < rows.get(click, POSITION)) {
                click = row;
            }
        }
    }

    private boolean isUnchanged(int attempt) {
        return rows.get(attempt, BACKFILL_OR_ACTION) == NULL
                && isWithinHorizon(attempt)
                && hasTheClicks(attempt, ADVERTISER)
                && hasTheClicks(attempt, AD_OR_VERSION)
                && hasTheClicks(attempt, COST);
    }

    private boolean voidsTheClick() {
        return rows.get(verdict, AD_OR_VERSION) == RULES_VERSION
                && "void".equals(rows.text(verdict, BACKFILL_OR_ACTION))
                && rows.get(verdict, POSITION) > rows.get(click, POSITION)
                && rows.get(verdict, STAMP) - rows.get(click, EVENT_TIME) <= SliceRules.REACH_MS
                && (rows.get(verdict, ADVERTISER) == NULL || hasTheClicks(verdict, ADVERTISER))
                && (rows.get(verdict, EVENT_TIME) == NULL
                        ? isWithinHorizon(verdict)
                        : hasTheClicks(verdict, EVENT_TIME));
    }

    private boolean isWithinHorizon(int row) {
        return rows.get(row, STAMP) - rows.get(click, STAMP) <= HORIZON_MS;
    }

    private boolean hasTheClicks(int row, Field field) {
        return rows.get(row, field) == rows.get(click, field);
    }

    private void correct(int first, Consumer<@Nullable Object[]> into) {
        int end = endOf(first);
        findClickAndVerdict(first, end);
        for (int row = first; row < end; row++) {
            int billed = row == verdict ? click : row;
            if (row == click || !matters(row) || !slice.isBilled(rows.get(row, STAMP), rows.get(billed, EVENT_TIME))) {
                continue;
            }
            if (row == verdict) {
                matchesWeight += SliceRules.weight(rows.get(verdict, POSITION), rows.get(click, EVENT_TIME), 0);
            }
            into.accept(new @Nullable Object[] {
                rows.get(billed, ADVERTISER),
                rows.get(billed, AD_OR_VERSION),
                rows.get(billed, EVENT_TIME),
                -1L,
                row == verdict ? 1L : 0L,
                -rows.get(billed, COST),
                row == verdict ? null : rows.get(row, POSITION),
                rows.text(billed, SOURCE_OR_VERDICT_ID)
            });
        }
    }

    /** The ids that are plain only if they have no old row of one kind. */
    private final class Doubts {
        private final Kind kind;
        private final OldRowFinder old;
        private final List<Wanted> wanted = new ArrayList<>();
        private final List<Integer> firsts = new ArrayList<>();

        Doubts(Kind kind, OldRowFinder old) {
            this.kind = kind;
            this.old = old;
        }

        /** A row of the key that begins at {@code first} must follow so long a silence. */
        void add(int first, int row, long silenceMs) {
            if (row != NONE && rows.get(row, STAMP) - silenceMs < old.wholeFromMs()) {
                long firstDay = Math.floorDiv(rows.get(row, STAMP) - silenceMs, DAY_MS);
                wanted.add(new Wanted(rows.idHash(row), firstDay, Long.MAX_VALUE, null));
                firsts.add(first);
                if (wanted.size() == IDS_AT_ONCE) {
                    settle();
                }
            }
        }

        void settle() {
            old.mayHaveRows(kind, wanted).stream().forEach(doubt -> plain.clear(firsts.get(doubt)));
            wanted.clear();
            firsts.clear();
        }
    }
}
