package clickledger.storage.ids;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;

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
                        matches(index, sought.hashes(timeMs -> info.mayHaveBackfilled(timeMs, timeMs)), 0, true))) {
                    if (wanted.contains(keyOf(click.attempt()))) {
                        found.put(keyOf(click.attempt()), click);
                    }
                }
            }
        }
        return found;
    }

    Set<String> backfilledAmong(Set<String> clickIds, long fromPosition) {
        long[] hashes = history.hashesOf(clickIds);
        Set<String> found = new HashSet<>();
        for (int index = Math.max(0, history.indexOf(fromPosition)); index < history.segments(); index++) {
            if (history.info(index).backfilled() != null) {
                for (StoredAttempt stored : history.read(index, matches(index, hashes, fromPosition, false))) {
                    if (stored.attempt().backfill() != null
                            && clickIds.contains(stored.attempt().clickId())) {
                        found.add(stored.attempt().clickId());
                    }
                }
            }
        }
        return found;
    }

    BitSet nearStored(List<Attempt> attempts, long fromPosition) {
        SoughtIds all =
                SoughtIds.of(attempts.stream().map(BackfillSearch::keyOf).toList(), history);
        Map<String, List<Integer>> openPlaces = new HashMap<>();
        for (int place = 0; place < attempts.size(); place++) {
            openPlaces
                    .computeIfAbsent(attempts.get(place).clickId(), _ -> new ArrayList<>(1))
                    .add(place);
        }
        BitSet near = new BitSet();
        ObjLongConsumer<String> compare = (clickId, storedMs) -> {
            List<Integer> places = openPlaces.get(clickId);
            if (places != null) {
                places.forEach(place -> near.set(
                        place, ClickRules.areNear(storedMs, attempts.get(place).eventTimeMs())));
                places.removeIf(near::get);
            }
        };
        OldIdFilters.Search search =
                (index, hashes) -> readTimes(index, matches(index, hashes, fromPosition, false), compare);
        if (fromPosition == 0) {
            filters.narrow(history, all, search);
        } else {
            for (int index = Math.max(0, history.indexOf(fromPosition)); index < history.segments(); index++) {
                search.in(index, all.near(history.info(index)));
            }
        }
        return near;
    }

    private void readTimes(int index, List<Match> matches, ObjLongConsumer<String> into) {
        if (matches.isEmpty() || history.rows(index) != null) {
            history.read(index, matches)
                    .forEach(stored -> into.accept(
                            stored.attempt().clickId(), stored.attempt().eventTimeMs()));
            return;
        }
        SegmentInfo info = history.info(index);
        ArchivedRows.Reader reader = archive.open(info.number());
        for (Match match : matches) {
            long position = info.firstPosition() + match.row();
            into.accept(reader.idAt(position), reader.eventTimeAt(position));
        }
    }

    /** Valid attempts only. The few rows since a position are scanned in memory, since that is asked on the loop. */
    private List<Match> matches(int index, long[] hashes, long fromPosition, boolean clicksOnly) {
        SegmentInfo info = history.info(index);
        if (hashes.length == 0 || fromPosition >= info.endPosition()) {
            return List.of();
        }
        int fromRow = (int) Math.max(0, fromPosition - info.firstPosition());
        BufferedRows rows = fromPosition == 0 ? null : history.rows(index);
        List<Match> matches = rows == null
                ? history.locator(index).matches(hashes, clicksOnly)
                : rows.marks().matchesFrom(fromRow, hashes, clicksOnly);
        return matches.stream()
                .filter(match -> match.row() >= fromRow && match.decision() != Decision.INVALID)
                .toList();
    }

    private static IdHistory.ClickKey keyOf(Attempt attempt) {
        return new IdHistory.ClickKey(attempt.clickId(), attempt.eventTimeMs());
    }
}
