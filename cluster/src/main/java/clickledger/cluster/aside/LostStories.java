package clickledger.cluster.aside;

import clickledger.core.clicks.resend.IdResend;
import clickledger.core.clicks.resend.ResendStories.Row;
import clickledger.core.clicks.verdicts.StampedRow;
import clickledger.core.fraud.Rule;
import clickledger.core.io.Wire;
import clickledger.core.model.FraudVerdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gathers a lost history's rows by id, in two readings. The first goes backward, and notes which rows have a later one with their id. So
 * the second holds only the ids that are not complete yet, and the notes take about 2 bytes a row. If those ids outgrow their
 * memory, it puts off half of them, and the second reading is repeated for those. It needs one caller at a time.
 */
final class LostStories {
    private static final int BITS_A_ROW = 16;
    private static final int MAX_BATCH_ROWS = 4000;
    private static final int MAX_BATCH_BYTES = 4 << 20;

    /** About what a held row takes with its id's entry, apart from its texts. */
    private static final int ROW_BYTES = 300;

    /**
     * Some complete stories, ready to be sent.
     *
     * @param batches of whole stories, each well within an entry's bytes
     * @param tooLong the rows of the stories that no shard replays
     * @param rulesVoids how many are left out. The rule may be lost or retracted, and then nothing would withdraw its void
     */
    record Lot(List<List<Row>> batches, List<Row> tooLong, long rulesVoids) {}

    /**
     * The ids whose hashes lie in a range.
     *
     * @param doneSpans the stories that end in so many first spans have been given already
     */
    private record Slice(long from, long end, int doneSpans) {
        boolean has(String clickId) {
            long hash = hashOf(clickId);
            return hash >= from && hash < end;
        }

        boolean canBeHalved() {
            return end - from > 1;
        }
    }

    private static final class Story {
        final List<Row> rows = new ArrayList<>(1);
        long enclosedRows;
        long bytes;

        void add(Row row) {
            if (rows.size() >= 2
                    && IdResend.isEnclosed(
                            rows.get(rows.size() - 2).lost(), rows.getLast().lost(), row.lost())) {
                rows.removeLast();
                enclosedRows++;
            } else {
                bytes += ROW_BYTES + row.lost().clickId().length() + verdictBytes(row);
            }
            rows.add(row);
        }
    }

    /** A bit for each id that the first reading has met. An id that shares one is merely held until {@link #rest}. */
    private final BitSet seen = new BitSet();

    private final int bits;
    private final long maxOpenBytes;

    /** The first is being read, and the others are put off. */
    private final Deque<Slice> slices = new ArrayDeque<>(List.of(new Slice(0, 1L << 32, 0)));

    private final Map<String, Story> open = new LinkedHashMap<>();
    private long openBytes;

    /** A span may be one write of one row, and each batch costs the shard a search and two commits. So a batch waits until it is full. */
    private List<Row> batch = new ArrayList<>();

    private long batchBytes;
    private long needlessRows;

    /** @param maxOpenBytes what it may hold between two spans. Only a single id can take more */
    LostStories(long rows, long maxOpenBytes) {
        this.maxOpenBytes = maxOpenBytes;
        bits = Math.clamp(BITS_A_ROW * rows, 1024, Integer.MAX_VALUE);
    }

    /** The places of the rows whose id may come again. It takes the spans from the last to the first. */
    BitSet continued(List<Row> span) {
        BitSet continued = new BitSet();
        for (int place = span.size() - 1; place >= 0; place--) {
            int bit = (int) (hashOf(span.get(place).lost().clickId()) % bits);
            continued.set(place, seen.get(bit));
            seen.set(bit);
        }
        return continued;
    }

    /** Whether the spans must be read once more, from the first to the last, and followed by {@link #rest}. */
    boolean needsReading() {
        return !slices.isEmpty();
    }

    /**
     * The batches that this span fills.
     *
     * @param number counts the spans from 0, alike in each reading
     */
    Lot add(int number, List<Row> span, BitSet continued) {
        Slice slice = slices.getFirst();
        List<Story> complete = new ArrayList<>();
        for (int place = 0; place < span.size(); place++) {
            Row row = span.get(place);
            String clickId = row.lost().clickId();
            if (!slice.has(clickId)) {
                continue;
            }
            Story story = open.computeIfAbsent(clickId, _ -> new Story());
            openBytes -= story.bytes;
            story.add(row);
            if (continued.get(place)) {
                openBytes += story.bytes;
            } else {
                complete.add(open.remove(clickId));
            }
        }
        while (openBytes > maxOpenBytes && open.size() > 1 && slices.getFirst().canBeHalved()) {
            putOffHalf(number + 1);
        }
        return lotOf(number < slice.doneSpans() ? List.of() : complete);
    }

    /** Ends a reading. */
    Lot rest() {
        Lot lot = lotOf(open.values());
        if (!batch.isEmpty()) {
            lot.batches().add(takeBatch());
        }
        open.clear();
        openBytes = 0;
        slices.removeFirst();
        return lot;
    }

    /** How many rows are in no story, since they are copies, or retries that change nothing. */
    long needlessRows() {
        return needlessRows;
    }

    /** It has 32 bits. */
    private static long hashOf(String clickId) {
        long hash = 0;
        for (int place = 0; place < clickId.length(); place++) {
            hash = (hash + clickId.charAt(place)) * 0x9E3779B97F4A7C15L;
        }
        return hash >>> 32;
    }

    private void putOffHalf(int readSpans) {
        Slice whole = slices.removeFirst();
        long middle = (whole.from() + whole.end()) / 2;
        Slice later = new Slice(middle, whole.end(), Math.max(whole.doneSpans(), readSpans));
        slices.addFirst(later);
        slices.addFirst(new Slice(whole.from(), middle, whole.doneSpans()));
        open.keySet().removeIf(later::has);
        openBytes = open.values().stream().mapToLong(story -> story.bytes).sum();
    }

    private List<Row> takeBatch() {
        List<Row> full = batch;
        batch = new ArrayList<>();
        batchBytes = 0;
        return full;
    }

    private Lot lotOf(Collection<Story> stories) {
        List<List<Row>> batches = new ArrayList<>();
        List<Row> tooLong = new ArrayList<>();
        long rulesVoids = 0;
        for (Story found : stories) {
            List<Row> all = inOrderWithoutCopies(found.rows);
            needlessRows += found.enclosedRows + found.rows.size() - all.size();
            List<Row> story = all.stream().filter(row -> !isRulesVoid(row)).toList();
            rulesVoids += all.size() - story.size();
            if (story.isEmpty() || story.size() > IdResend.MAX_ROWS) {
                tooLong.addAll(story);
                continue;
            }
            long bytes = story.stream().mapToLong(LostStories::verdictBytes).sum();
            if (!batch.isEmpty()
                    && (batch.size() + story.size() > MAX_BATCH_ROWS || batchBytes + bytes > MAX_BATCH_BYTES)) {
                batches.add(takeBatch());
            }
            batch.addAll(story);
            batchBytes += bytes;
        }
        return new Lot(batches, tooLong, rulesVoids);
    }

    /** Folders may overlap, and only one of them may show that a row was committed. */
    private static List<Row> inOrderWithoutCopies(List<Row> story) {
        if (story.size() == 1) {
            return story;
        }
        Map<StampedRow, Row> distinct = new LinkedHashMap<>();
        story.forEach(row -> distinct.merge(row.lost(), row, (one, copy) -> one.committed() ? one : copy));
        return distinct.values().stream()
                .sorted(Comparator.comparingLong(row -> row.lost().stampMs()))
                .toList();
    }

    private static boolean isRulesVoid(Row row) {
        FraudVerdict verdict = row.lost().verdict();
        return verdict != null && verdict.action() == FraudVerdict.Action.VOID && Rule.idOf(verdict.author()) != null;
    }

    private static long verdictBytes(Row row) {
        FraudVerdict verdict = row.lost().verdict();
        return verdict == null ? 0 : Wire.pack(verdict).length;
    }
}
