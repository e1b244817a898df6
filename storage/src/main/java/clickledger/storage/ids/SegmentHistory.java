package clickledger.storage.ids;

import static java.util.stream.Collectors.groupingBy;

import clickledger.blocks.ClickIds;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.ClickSeeker;
import clickledger.core.clicks.ids.ExpiredRows;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.model.Attempt;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Searches locators by stamp, without the fingerprint table, and confirms each match in the rows or the archive. */
final class SegmentHistory implements IdHistory {
    /** After so many rows, the seekers are asked whether they are done. */
    private static final int READ_ROWS = 1024;

    /** The work of a step, in rows read: about a tenth of a second. */
    private static final int ROWS_A_STEP = 100_000;

    /** What looking up one id in a locator costs, in rows read. */
    static final int ROWS_A_LOOKUP = 10;

    /** What reading a whole locator through costs, in rows read. */
    private static final int ROWS_A_LOCATOR = 10_000;

    private enum Wanted {
        CLICKS,
        ATTEMPTS,
        /** The attempts in segments that have a backfilled one. */
        BESIDE_BACKFILLS
    }

    private final IdHash hash;
    private final ArchivedRows archive;
    private final List<Segment> rolled;
    private final SegmentInfo openInfo;
    private final RowMarks openMarks;
    private final BufferedRows openRows;
    private final long lastBackfillMs;
    private final IdMaps maps;

    SegmentHistory(
            IdHash hash,
            ArchivedRows archive,
            List<Segment> rolled,
            SegmentBuffer open,
            long lastBackfillMs,
            IdMaps maps) {
        this.lastBackfillMs = lastBackfillMs;
        this.maps = maps;
        this.hash = hash;
        this.archive = archive;
        this.rolled = rolled;
        openInfo = open.info();
        openMarks = open.marks();
        openRows = open.view();
    }

    /** Gathers up to so many attempts. */
    private record Gatherer(String clickId, long fromMs, long toMs, int limit, List<StoredAttempt> found)
            implements Seeker {
        @Override
        public void take(StoredAttempt attempt) {
            if (!isDone()) {
                found.add(attempt);
            }
        }

        @Override
        public boolean isDone() {
            return found.size() == limit;
        }
    }

    @Override
    public Map<ClickKey, StoredAttempt> clicks(List<ClickKey> keys) {
        Map<ClickKey, StoredAttempt> backfilled = backfilledClicks(keys);
        Map<ClickKey, StoredAttempt> found = ordinaryClicks(
                keys.stream().filter(key -> !backfilled.containsKey(key)).toList());
        found.putAll(backfilled);
        return found;
    }

    @Override
    public Map<ClickKey, StoredAttempt> backfilledClicks(List<ClickKey> keys) {
        return hasBackfillSince(0) ? backfillSearch().clicks(keys) : Map.of();
    }

    @Override
    public boolean hasBackfillSince(long stampMs) {
        return lastBackfillMs >= stampMs;
    }

    @Override
    public boolean prepareNearStored(List<Attempt> attempts) {
        return backfillSearch().prepare(attempts);
    }

    @Override
    public BitSet nearStored(List<Attempt> attempts, long fromPosition) {
        return backfillSearch().nearStored(attempts, fromPosition);
    }

    private Map<ClickKey, StoredAttempt> ordinaryClicks(List<ClickKey> keys) {
        List<ClickSeeker> seekers = keys.stream().map(ClickSeeker::new).toList();
        sweep(seekers, true);
        Map<ClickKey, StoredAttempt> found = new LinkedHashMap<>();
        for (ClickSeeker seeker : seekers) {
            StoredAttempt click = seeker.found();
            if (click != null) {
                found.put(seeker.key(), click);
            }
        }
        return found;
    }

    @Override
    public List<StoredAttempt> attempts(String clickId, long fromMs, long toMs, int limit) {
        Gatherer gatherer = new Gatherer(clickId, fromMs, toMs, limit, new ArrayList<>());
        sweep(List.of(gatherer), false);
        return gatherer.found();
    }

    @Override
    public void sweep(List<? extends Seeker> seekers, boolean clicksOnly) {
        sweep(seekers, clicksOnly ? Wanted.CLICKS : Wanted.ATTEMPTS, 0, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    @Override
    public long sweepStep(List<? extends Seeker> seekers, boolean clicksOnly, long fromPosition) {
        return sweep(seekers, clicksOnly ? Wanted.CLICKS : Wanted.ATTEMPTS, fromPosition, ROWS_A_STEP, Long.MAX_VALUE);
    }

    @Override
    public long wideStep(List<? extends Seeker> seekers, boolean clicksOnly, long fromPosition) {
        return sweep(seekers, clicksOnly ? Wanted.CLICKS : Wanted.ATTEMPTS, fromPosition, ROWS_A_STEP, ROWS_A_LOCATOR);
    }

    @Override
    public long backfillsStep(List<? extends Seeker> seekers, long fromPosition) {
        return sweep(seekers, Wanted.BESIDE_BACKFILLS, fromPosition, ROWS_A_STEP, Long.MAX_VALUE);
    }

    private long sweep(
            List<? extends Seeker> seekers, Wanted wanted, long fromPosition, long maxWork, long mostASegment) {
        Seekers open = new Seekers(seekers, this::hashOf);
        long work = 0;
        for (int index = Math.max(0, indexOf(fromPosition)); index < segments() && !open.isEmpty(); index++) {
            SegmentInfo info = info(index);
            if (wanted == Wanted.BESIDE_BACKFILLS && info.backfilled() == null) {
                continue;
            }
            if (work >= maxWork) {
                return info.firstPosition();
            }
            long[] hashes = open.advanceTo(info);
            if (hashes.length > 0 && info.attempts() > 0) {
                int fromRow = (int) Math.max(0, fromPosition - info.firstPosition());
                Matches matches = matches(index, hashes, fromRow, wanted == Wanted.CLICKS);
                for (List<Match> some = matches.from(fromRow, ROWS_A_STEP); !some.isEmpty(); ) {
                    if (work >= maxWork) {
                        return info.firstPosition() + some.getFirst().row();
                    }
                    work += some.size();
                    some = offer(index, some, open)
                            ? matches.from(some.getLast().row() + 1, ROWS_A_STEP)
                            : List.of();
                }
                work += Math.min((long) ROWS_A_LOOKUP * hashes.length, mostASegment);
            }
        }
        return SWEPT;
    }

    /** At least those from a row on. The few newest rows, which the loop asks for, are scanned in memory. */
    Matches matches(int index, long[] hashes, int fromRow, boolean clicksOnly) {
        BufferedRows rows = fromRow == 0 ? null : rows(index);
        return rows == null
                ? locator(index).matches(hashes, clicksOnly)
                : rows.marks().matchesFrom(fromRow, hashes, clicksOnly);
    }

    /** Tells whether any seeker still wants rows of this segment. */
    private boolean offer(int index, List<Match> matches, Seekers open) {
        Function<Match, StoredAttempt> reader = reader(index);
        for (int from = 0; from < matches.size() && open.wantRows(); from += READ_ROWS) {
            open.offer(matches.subList(from, Math.min(matches.size(), from + READ_ROWS)).stream()
                    .map(reader));
        }
        return open.wantRows();
    }

    @Override
    public @Nullable StoredAttempt clickOf(StoredAttempt duplicate) {
        String clickId = duplicate.attempt().clickId();
        long[] hashes = {hashOf(clickId)};
        for (int index = indexOf(duplicate.position()); index >= 0; index--) {
            for (StoredAttempt click :
                    read(index, locator(index).clicks(hashes)).reversed()) {
                if (click.position() < duplicate.position()
                        && click.attempt().clickId().equals(clickId)) {
                    return click;
                }
            }
        }
        return null;
    }

    @Override
    public boolean wasRestored(String clickId, long position) {
        int index = indexOf(position);
        return index >= 0
                && index < rolled.size()
                && rolled.get(index).isMended()
                && locatorFile(index).cameWithMove(hashOf(clickId), (int)
                        (position - info(index).firstPosition()));
    }

    @Override
    public long mendedSegments() {
        return rolled.stream().filter(Segment::isMended).count();
    }

    @Override
    public Map<Long, VerdictRow> verdictsAt(Collection<Long> positions) {
        Map<Long, VerdictRow> found = new HashMap<>();
        Map<Integer, List<Long>> bySegment = positions.stream().sorted().collect(groupingBy(this::indexOf));
        bySegment.remove(-1);
        bySegment.forEach((index, rising) -> {
            SegmentInfo info = info(index);
            BufferedRows rows = rows(index);
            LongFunction<VerdictRow> reader =
                    rows == null ? archive.open(info.number())::verdictAt : rows::verdictRowAt;
            rising.stream()
                    .filter(position -> position < info.endPosition())
                    .forEachOrdered(position -> found.put(position, reader.apply(position)));
        });
        return found;
    }

    /** Of the last segment that starts at or before the position; -1 if that is no longer kept. */
    int indexOf(long position) {
        int low = 0;
        for (int high = segments(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (info(middle).firstPosition() <= position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low - 1;
    }

    long[] hashesOf(Set<String> clickIds) {
        return clickIds.stream().mapToLong(this::hashOf).sorted().distinct().toArray();
    }

    @Override
    public List<StoredAttempt> clicksBefore(long position, long fromEventMs, long toEventMs, Set<String> clickIds) {
        long[] hashes = hashesOf(clickIds);
        List<StoredAttempt> found = new ArrayList<>();
        for (int index = 0;
                index < segments() && info(index).firstPosition() < position && hashes.length > 0;
                index++) {
            if (info(index).mayHaveEvents(fromEventMs, toEventMs - 1)) {
                read(index, locator(index).clicks(hashes)).stream()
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
    public ExpiredRows expired() {
        return new ExpiredRows(archive, info(0).number());
    }

    @Override
    public RowSearch search() {
        return new SegmentSearch(this, archive);
    }

    BackfillSearch backfillSearch() {
        return new BackfillSearch(this, archive, maps);
    }

    List<StoredAttempt> read(int index, List<Match> matches) {
        return matches.isEmpty()
                ? List.of()
                : matches.stream().map(reader(index)).toList();
    }

    /** Rising rows share their reads. */
    Function<Match, StoredAttempt> reader(int index) {
        BufferedRows rows = rows(index);
        if (rows != null) {
            return match -> rows.storedAt(match.row());
        }
        SegmentInfo info = info(index);
        ArchivedRows.Reader reader = archive.open(info.number());
        return match -> {
            ArchivedRows.Row row = reader.attemptAt(info.firstPosition() + match.row());
            return new StoredAttempt(row.position(), row.stampMs(), row.attempt(), match.decision());
        };
    }

    long hashOf(String clickId) {
        return hash.of(ClickIds.pack(clickId), 0);
    }

    @Override
    public long endPosition() {
        return openInfo.endPosition();
    }

    int segments() {
        return rolled.size() + (openMarks.count() > 0 ? 1 : 0);
    }

    SegmentInfo info(int index) {
        return index < rolled.size() ? rolled.get(index).info() : openInfo;
    }

    List<Segment> rolled(int fromIndex, int endIndex) {
        return rolled.subList(fromIndex, endIndex);
    }

    boolean hasLocatorFile(int index) {
        return index < rolled.size() && rolled.get(index).hasLocatorFile();
    }

    LocatorFile locatorFile(int rolledIndex) {
        return rolled.get(rolledIndex).locatorFile();
    }

    Locator locator(int index) {
        return index < rolled.size() ? rolled.get(index).locator() : openMarks;
    }

    @Nullable
    BufferedRows rows(int index) {
        return index < rolled.size() ? rolled.get(index).rows() : openRows;
    }
}
