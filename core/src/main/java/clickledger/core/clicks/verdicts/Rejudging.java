package clickledger.core.clicks.verdicts;

import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One moment of a click shard, at which ids' verdicts can be judged again and compared with their histories. It reads files. */
public final class Rejudging {
    private final IdHistory rows;
    private final VerdictStore.Reader store;
    private final Moment now;

    /** @param now the next row's position, and the shard's stamp */
    Rejudging(IdHistory rows, VerdictStore.Reader store, Moment now) {
        this.rows = rows;
        this.store = store;
        this.now = now;
    }

    public IdHistory rows() {
        return rows;
    }

    public Moment now() {
        return now;
    }

    public VerdictStory story(String clickId) {
        return stored(clickId).story();
    }

    /**
     * The ids of these verdicts that may have a wrong history. It is quick, since it takes their other verdicts from the
     * histories. So it misses a history that has lost some of them without a trace.
     */
    public Set<String> suspects(List<VerdictRow> verdicts) {
        Set<String> suspects = new LinkedHashSet<>();
        verdicts.stream()
                .map(row -> row.verdict().clickId())
                .distinct()
                .filter(id -> !stored(id).tellsAll())
                .forEach(suspects::add);
        differing(verdicts).forEach(wrong -> suspects.add(wrong.clickId()));
        return suspects;
    }

    /** The right histories of those of the verdicts' ids whose stored ones differ, if these are all their verdicts that the index keeps. */
    public List<Rejudged> differing(List<VerdictRow> verdicts) {
        Map<String, VerdictHistory> stored = new LinkedHashMap<>();
        verdicts.forEach(row -> stored.computeIfAbsent(row.verdict().clickId(), this::stored));
        Map<String, SortedMap<Long, VerdictRow>> byId = withTold(verdicts, stored.values());
        Map<String, IdReplay> replays = new LinkedHashMap<>();
        stored.forEach((id, history) -> replays.put(
                id,
                new IdReplay(
                        id,
                        Objects.requireNonNull(byId.get(id)).values(),
                        history,
                        rows,
                        now.stampMs() - IdIndex.HISTORY_MS)));
        Map<ClickKey, StoredAttempt> likely = rows.clicks(
                replays.values().stream().flatMap(IdReplay::likelyClicks).toList());
        rows.sweep(
                replays.values().stream()
                        .flatMap(replay -> replay.seekers(likely).stream())
                        .toList(),
                false);

        List<Rejudged> differing = new ArrayList<>();
        replays.forEach((id, replay) -> {
            VerdictHistory right = replay.finish();
            if (!right.agreesWith(Objects.requireNonNull(stored.get(id)), now.stampMs())) {
                boolean isOld = Objects.requireNonNull(byId.get(id)).values().stream()
                        .anyMatch(row -> row.verdict().rulesVersion() == 1);
                differing.add(new Rejudged(id, HistoryCodec.encode(right, now.stampMs()), !isOld));
            }
        });
        return differing;
    }

    /** Of histories that were right at an earlier moment, the ids that a verdict or an attempt may have changed since. */
    public Set<String> outdated(List<Rejudged> histories, Moment asOf) {
        Set<String> outdated = new LinkedHashSet<>();
        List<StampRange> waiting = new ArrayList<>();
        for (Rejudged right : histories) {
            if (stored(right.clickId()).hasVerdictSince(asOf)) {
                outdated.add(right.clickId());
            } else if (HistoryCodec.decode(right.history(), asOf.stampMs()).keys.values().stream()
                    .anyMatch(key -> key.isWaitingAt(asOf.stampMs()))) {
                waiting.add(new StampRange(right.clickId(), asOf.stampMs(), now.stampMs(), attempt -> {
                    if (attempt.position() >= asOf.position()) {
                        outdated.add(right.clickId());
                    }
                }));
            }
        }
        rows.sweep(waiting, false);
        return outdated;
    }

    private VerdictHistory stored(String clickId) {
        return HistoryCodec.decode(store.get(clickId), now.stampMs());
    }

    private Map<String, SortedMap<Long, VerdictRow>> withTold(
            List<VerdictRow> verdicts, Collection<VerdictHistory> histories) {
        Set<Long> lacking = new HashSet<>();
        histories.forEach(history ->
                history.told.forEach(told -> lacking.add(told.stored().position())));
        verdicts.forEach(row -> lacking.remove(row.position()));
        Map<Long, VerdictRow> kept = rows.verdictsAt(lacking);
        lacking.removeAll(kept.keySet());
        Map<String, SortedMap<Long, VerdictRow>> byId = new HashMap<>();
        Stream.of(verdicts, kept.values(), rows.expired().verdictsAt(lacking).values())
                .flatMap(Collection::stream)
                .forEach(row -> byId.computeIfAbsent(row.verdict().clickId(), _ -> new TreeMap<>())
                        .put(row.position(), row));
        return byId;
    }
}
