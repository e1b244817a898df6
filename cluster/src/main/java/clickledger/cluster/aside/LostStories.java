package clickledger.cluster.aside;

import clickledger.core.clicks.IdResend;
import clickledger.core.clicks.ResendStories.Row;
import clickledger.core.clicks.verdicts.StampedRow;
import clickledger.core.fraud.Rule;
import clickledger.core.io.Wire;
import clickledger.core.model.Verdict;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gathers a lost history's rows by id, in two readings. The first goes backward, and notes which rows have a later one with their id. So
 * the second holds only the ids that are not complete yet, and the notes take about 2 bytes a row. It needs one caller at a time.
 */
final class LostStories {
    private static final int BITS_A_ROW = 16;
    private static final int MAX_BATCH_ROWS = 4000;
    private static final int MAX_BATCH_BYTES = 4 << 20;

    /**
     * Some complete stories, ready to be sent.
     *
     * @param batches of whole stories, each well within an entry's bytes
     * @param tooLong the rows of the stories that no shard replays
     * @param rulesVoids how many are left out. The rule may be lost or retracted, and then nothing would withdraw its void
     */
    record Lot(List<List<Row>> batches, List<Row> tooLong, long rulesVoids) {}

    /** A bit for each id that the first reading has met. An id that shares one is merely held until {@link #rest}. */
    private final BitSet seen = new BitSet();

    private final int bits;
    private final Map<String, List<Row>> open = new LinkedHashMap<>();

    /** A span may be one write of one row, and each batch costs the shard a search and two commits. So a batch waits until it is full. */
    private List<Row> batch = new ArrayList<>();

    private long batchBytes;
    private long needlessRows;

    LostStories(long rows) {
        bits = Math.clamp(BITS_A_ROW * rows, 1024, Integer.MAX_VALUE);
    }

    /** The places of the rows whose id may come again. It takes the spans from the last to the first. */
    BitSet continued(List<Row> span) {
        BitSet continued = new BitSet();
        for (int place = span.size() - 1; place >= 0; place--) {
            long hash = span.get(place)
                    .lost()
                    .clickId()
                    .chars()
                    .asLongStream()
                    .reduce(0, (sum, each) -> (sum + each) * 0x9E3779B97F4A7C15L);
            int bit = (int) ((hash >>> 32) % bits);
            continued.set(place, seen.get(bit));
            seen.set(bit);
        }
        return continued;
    }

    /** The batches that this span fills. It takes the spans from the first to the last. */
    Lot add(List<Row> span, BitSet continued) {
        List<List<Row>> complete = new ArrayList<>();
        for (int place = 0; place < span.size(); place++) {
            Row row = span.get(place);
            List<Row> story = open.computeIfAbsent(row.lost().clickId(), _ -> new ArrayList<>(1));
            if (story.size() >= 2
                    && IdResend.isEnclosed(
                            story.get(story.size() - 2).lost(), story.getLast().lost(), row.lost())) {
                story.removeLast();
                needlessRows++;
            }
            story.add(row);
            if (!continued.get(place)) {
                complete.add(story);
                open.remove(row.lost().clickId());
            }
        }
        return lotOf(complete);
    }

    Lot rest() {
        Lot lot = lotOf(open.values());
        if (!batch.isEmpty()) {
            lot.batches().add(batch);
        }
        return lot;
    }

    /** How many rows are in no story, since they are copies, or retries that change nothing. */
    long needlessRows() {
        return needlessRows;
    }

    private Lot lotOf(Collection<List<Row>> stories) {
        List<List<Row>> batches = new ArrayList<>();
        List<Row> tooLong = new ArrayList<>();
        long rulesVoids = 0;
        for (List<Row> found : stories) {
            List<Row> all = inOrderWithoutCopies(found);
            needlessRows += found.size() - all.size();
            List<Row> story = all.stream().filter(row -> !isRulesVoid(row)).toList();
            rulesVoids += all.size() - story.size();
            if (story.isEmpty() || story.size() > IdResend.MAX_ROWS) {
                tooLong.addAll(story);
                continue;
            }
            long bytes = story.stream().mapToLong(LostStories::verdictBytes).sum();
            if (!batch.isEmpty()
                    && (batch.size() + story.size() > MAX_BATCH_ROWS || batchBytes + bytes > MAX_BATCH_BYTES)) {
                batches.add(batch);
                batch = new ArrayList<>();
                batchBytes = 0;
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
        Verdict verdict = row.lost().verdict();
        return verdict != null && verdict.action() == Verdict.Action.VOID && Rule.idOf(verdict.author()) != null;
    }

    private static long verdictBytes(Row row) {
        Verdict verdict = row.lost().verdict();
        return verdict == null ? 0 : Wire.pack(verdict).length;
    }
}
