package clickledger.storage.ids;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** The searches of a history that go by event time, since a backfilled row's stamp says little of that. */
record BackfillSearch(SegmentHistory history, ArchivedRows archive, OldIdFilters filters) {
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

    /** The newest segments come first, since they settle the repeat of a request, and the next part of a backlog. */
    BitSet nearStored(List<Attempt> attempts, long fromPosition) {
        SoughtIds all =
                SoughtIds.of(attempts.stream().map(BackfillSearch::keyOf).toList(), history);
        UnsettledRows rows = new UnsettledRows(attempts, history::hashOf);
        OldIdFilters.Search search = (index, hashes) -> {
            int row = (int) Math.max(0, fromPosition - history.info(index).firstPosition());
            while (row >= 0) {
                row = settle(index, rows.beginPass(hashes), row, rows);
            }
        };
        if (fromPosition == 0) {
            filters.narrow(history, all, search);
        } else {
            for (int index = history.segments() - 1;
                    index >= 0 && history.info(index).endPosition() > fromPosition;
                    index--) {
                search.in(index, all.near(history.info(index)));
            }
        }
        return rows.near();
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
