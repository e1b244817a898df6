package clickledger.storage.ids;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.ClickIds;
import clickledger.core.model.ClickRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Searches locators by stamp, without the fingerprint table, and confirms each match in the rows or the archive. */
final class SegmentHistory implements IdHistory {
    /** How many matches are read at a time, since one id can fill a segment. */
    private static final int READ_ROWS = 1024;

    private final IdHash hash;
    private final ArchivedRows archive;
    private final List<Segment> rolled;
    private final SegmentInfo openInfo;
    private final RowMarks openMarks;
    private final BufferedRows openRows;

    SegmentHistory(IdHash hash, ArchivedRows archive, List<Segment> rolled, SegmentBuffer open) {
        this.hash = hash;
        this.archive = archive;
        this.rolled = rolled;
        openInfo = open.info();
        openMarks = open.marks();
        openRows = open.view();
    }

    @Override
    public Map<ClickKey, StoredAttempt> clicks(List<ClickKey> keys) {
        List<ClickKey> byTime = keys.stream()
                .sorted(Comparator.comparingLong(ClickKey::eventTimeMs))
                .toList();
        Map<ClickKey, StoredAttempt> found = new LinkedHashMap<>();
        // The keys whose click may be in the segment at hand, with their hashes. Most are found in their first one.
        Map<ClickKey, Long> sought = new HashMap<>();
        int next = 0;
        for (int index = 0; index < segments() && (next < byTime.size() || !sought.isEmpty()); index++) {
            SegmentInfo info = info(index);
            while (next < byTime.size()
                    && byTime.get(next).eventTimeMs() <= info.lastStampMs() + ClickRules.MAX_AHEAD_MS) {
                ClickKey key = byTime.get(next++);
                sought.put(key, hashOf(key.clickId()));
            }
            sought.keySet().removeIf(key -> key.eventTimeMs() < info.firstStampMs() - ClickRules.MAX_AGE_MS);
            if (sought.isEmpty()) {
                continue;
            }
            long[] hashes = sought.values().stream()
                    .mapToLong(Long::longValue)
                    .sorted()
                    .distinct()
                    .toArray();
            for (StoredAttempt click : read(index, locator(index).matches(hashes, true))) {
                ClickKey key =
                        new ClickKey(click.attempt().clickId(), click.attempt().eventTimeMs());
                if (sought.remove(key) != null) {
                    found.put(key, click);
                }
            }
        }
        return found;
    }

    @Override
    public List<StoredAttempt> attempts(String clickId, long fromMs, long toMs, int limit) {
        long[] hashes = {hashOf(clickId)};
        List<StoredAttempt> found = new ArrayList<>();
        for (int index = 0; index < segments() && found.size() < limit; index++) {
            if (info(index).lastStampMs() < fromMs || info(index).firstStampMs() > toMs) {
                continue;
            }
            List<Match> matches = locator(index).matches(hashes, false);
            for (int from = 0; from < matches.size() && found.size() < limit; from += READ_ROWS) {
                read(index, matches.subList(from, Math.min(matches.size(), from + READ_ROWS))).stream()
                        .filter(stored -> stored.attempt().clickId().equals(clickId))
                        .filter(stored -> stored.stampMs() >= fromMs && stored.stampMs() <= toMs)
                        .limit((long) limit - found.size())
                        .forEachOrdered(found::add);
            }
        }
        return found;
    }

    @Override
    public List<StoredAttempt> clicksBefore(long position, long fromEventMs, long toEventMs, Set<String> clickIds) {
        long[] hashes =
                clickIds.stream().mapToLong(this::hashOf).sorted().distinct().toArray();
        List<StoredAttempt> found = new ArrayList<>();
        for (int index = 0;
                index < segments() && info(index).firstPosition() < position && hashes.length > 0;
                index++) {
            if (fromEventMs <= info(index).lastStampMs() + ClickRules.MAX_AHEAD_MS
                    && toEventMs > info(index).firstStampMs() - ClickRules.MAX_AGE_MS) {
                read(index, locator(index).matches(hashes, true)).stream()
                        .filter(click -> click.position() < position
                                && clickIds.contains(click.attempt().clickId()))
                        .filter(click -> click.attempt().eventTimeMs() >= fromEventMs
                                && click.attempt().eventTimeMs() < toEventMs)
                        .forEachOrdered(found::add);
            }
        }
        return found;
    }

    @Override
    public RowSearch search() {
        return new SegmentSearch(this, archive);
    }

    private List<StoredAttempt> read(int index, List<Match> matches) {
        List<StoredAttempt> attempts = new ArrayList<>();
        if (matches.isEmpty()) {
            return attempts;
        }
        SegmentInfo info = info(index);
        BufferedRows rows = rows(index);
        if (rows == null) {
            ArchivedRows.Reader reader = archive.open(info.number());
            for (Match match : matches) {
                ArchivedRows.Row row = reader.attemptAt(info.firstPosition() + match.row());
                attempts.add(new StoredAttempt(row.position(), row.stampMs(), row.attempt(), match.decision()));
            }
            return attempts;
        }
        for (Match match : matches) {
            attempts.add(rows.storedAt(match.row()));
        }
        return attempts;
    }

    long hashOf(String clickId) {
        return hash.of(ClickIds.pack(clickId), 0);
    }

    int segments() {
        return rolled.size() + (openMarks.count() > 0 ? 1 : 0);
    }

    SegmentInfo info(int index) {
        return index < rolled.size() ? rolled.get(index).info() : openInfo;
    }

    LocatorFile locatorFile(int rolledIndex) {
        return rolled.get(rolledIndex).locatorFile();
    }

    private Locator locator(int index) {
        return index < rolled.size() ? rolled.get(index).locator() : openMarks;
    }

    @Nullable
    BufferedRows rows(int index) {
        return index < rolled.size() ? rolled.get(index).rows() : openRows;
    }
}
