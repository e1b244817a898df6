package clickledger.storage.ids;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The searches of a history that go by event time, since a backfilled row's stamp says little of that. */
record BackfillSearch(SegmentHistory history, ArchivedRows archive, IdMaps maps) {
    Map<IdHistory.ClickKey, StoredAttempt> clicks(List<IdHistory.ClickKey> keys) {
        Set<IdHistory.ClickKey> wanted = Set.copyOf(keys);
        SoughtIds sought = SoughtIds.of(keys, history);
        Map<IdHistory.ClickKey, StoredAttempt> found = new LinkedHashMap<>();
        for (int index = 0; index < history.segments() && found.size() < wanted.size(); index++) {
            SegmentInfo info = history.info(index);
            if (info.backfilled() != null) {
                for (StoredAttempt click : history.read(
                        index,
                        history.locator(index)
                                .clicks(sought.hashes(timeMs -> info.mayHaveBackfilled(timeMs, timeMs))))) {
                    if (wanted.contains(keyOf(click.attempt()))) {
                        found.put(keyOf(click.attempt()), click);
                    }
                }
            }
        }
        return found;
    }

    /** As {@link IdHistory#prepareNearStored}. */
    boolean prepare(List<Attempt> attempts) {
        SoughtIds all = soughtOf(attempts);
        int[] indexes = indexesNear(all, 0);
        maps.cover(history, indexes);
        List<IdMap> held = maps.hold(history, indexes);
        try {
            Set<IdMap.Stripe> wanting = new LinkedHashSet<>();
            for (IdMap map : held) {
                Arrays.stream(all.hashes(map::mayBeNear))
                        .mapToObj(map::stripeOf)
                        .filter(IdMap.Stripe::isWanting)
                        .forEachOrdered(wanting::add);
            }
            maps.make(wanting);
            return !wanting.isEmpty();
        } finally {
            maps.release(held);
        }
    }

    /** The newest segments come first, since they settle the repeat of a request, and the next part of a backlog. */
    BitSet nearStored(List<Attempt> attempts, long fromPosition) {
        SoughtIds all = soughtOf(attempts);
        UnsettledRows rows = new UnsettledRows(attempts, history::hashOf);
        int[] indexes = indexesNear(all, fromPosition);
        List<IdMap> held = maps.hold(history, indexes);
        try {
            Deque<IdMap> unasked = new ArrayDeque<>(held);
            Map<Long, SoughtIds> led = Map.of();
            for (int age = indexes.length - 1; age >= 0; age--) {
                SegmentInfo info = history.info(indexes[age]);
                if (!unasked.isEmpty() && info.number() < unasked.getLast().end) {
                    led = all.bySegment(unasked.removeLast(), rows::isSought);
                }
                long[] hashes = led.getOrDefault(info.number(), all).near(info);
                int row = (int) Math.max(0, fromPosition - info.firstPosition());
                while (row >= 0) {
                    row = settle(indexes[age], rows.beginPass(hashes), row, rows);
                }
            }
        } finally {
            maps.release(held);
        }
        return rows.near();
    }

    private SoughtIds soughtOf(List<Attempt> attempts) {
        return SoughtIds.of(attempts.stream().map(BackfillSearch::keyOf).toList(), history);
    }

    /** Of the segments with rows from that position on that may have an event near the times sought, rising. */
    private int[] indexesNear(SoughtIds all, long fromPosition) {
        LongSummaryStatistics times = Arrays.stream(all.eventTimesMs()).summaryStatistics();
        return IntStream.range(
                        Math.max(0, history.indexOf(fromPosition)), times.getCount() == 0 ? 0 : history.segments())
                .filter(index -> history.info(index).endPosition() > fromPosition
                        && history.info(index)
                                .mayHaveEvents(
                                        times.getMin() - ClickRules.HORIZON_MS, times.getMax() + ClickRules.HORIZON_MS))
                .toArray();
    }

    /** Whether an ordinary attempt with this stamp would repeat a stored one. Newest first, it passes only the rows since the last such. */
    boolean isRepeatedBy(Attempt ordinary, long stampMs) {
        long[] hashes = {history.hashOf(ordinary.clickId())};
        long fromMs = stampMs - ClickRules.HORIZON_MS;
        for (int index = history.segments() - 1;
                index >= 0 && history.info(index).lastStampMs() >= fromMs;
                index--) {
            Matches matches = history.matches(index, hashes, 0, false);
            if (!matches.isEmpty()
                    && matches.newestFirst()
                            .filter(match -> match.decision() != Decision.INVALID)
                            .filter(isOrdinaryOrNear(index, ordinary.eventTimeMs()))
                            .map(history.reader(index))
                            .anyMatch(stored -> stored.stampMs() >= fromMs
                                    && stored.attempt().clickId().equals(ordinary.clickId()))) {
                return true;
            }
        }
        return false;
    }

    /** It reads no more columns than it must, since the loop asks it of all the backfilled rows of an id. */
    private Predicate<Match> isOrdinaryOrNear(int index, long timeMs) {
        BufferedRows buffered = history.rows(index);
        if (buffered != null) {
            AttemptRows row = new AttemptRows(buffered.bytes());
            return match -> buffered.blocks().moveTo(match.row(), row).backfill() == null
                    || ClickRules.areNear(row.eventTimeMs(), timeMs);
        }
        SegmentInfo info = history.info(index);
        ArchivedRows.Reader reader = archive.open(info.number());
        return match -> !reader.isBackfilledAt(info.firstPosition() + match.row())
                || (info.mayHaveBackfilled(timeMs - ClickRules.HORIZON_MS, timeMs + ClickRules.HORIZON_MS)
                        && ClickRules.areNear(reader.eventTimeAt(info.firstPosition() + match.row()), timeMs));
    }

    /** Gives the row from which the segment needs another pass, or -1. */
    private int settle(int index, long[] hashes, int fromRow, UnsettledRows rows) {
        Matches matches = hashes.length == 0 ? new Matches() : history.matches(index, hashes, fromRow, false);
        if (matches.isEmpty()) {
            return -1;
        }
        IntFunction<IdHistory.ClickKey> keys = keys(index);
        for (Iterator<Match> inOrder = matches.stream().iterator(); inOrder.hasNext(); ) {
            Match match = inOrder.next();
            if (rows.passIsOver()) {
                return match.row();
            }
            if (match.row() >= fromRow && match.decision() != Decision.INVALID) {
                rows.compareWith(keys.apply(match.row()));
            }
        }
        return -1;
    }

    /** Reads only the id and the event time of a segment's rows. */
    private IntFunction<IdHistory.ClickKey> keys(int index) {
        BufferedRows buffered = history.rows(index);
        if (buffered != null) {
            return row -> keyOf(buffered.attemptAt(row).toAttempt());
        }
        long first = history.info(index).firstPosition();
        ArchivedRows.Reader reader = archive.open(history.info(index).number());
        return row -> new IdHistory.ClickKey(reader.idAt(first + row), reader.eventTimeAt(first + row));
    }

    private static IdHistory.ClickKey keyOf(Attempt attempt) {
        return new IdHistory.ClickKey(attempt.clickId(), attempt.eventTimeMs());
    }
}
