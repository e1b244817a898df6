package clickledger.core.clicks.verdicts;

import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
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
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One moment of a click shard, at which ids' verdicts can be judged again and compared with their histories. It reads files. */
public final class Rejudging {
    /**
     * A history that differs from the stored one. It is the right one if the id has no other verdict from {@code sinceMs} on.
     *
     * @param positions those of the verdicts that it was made of
     */
    public record Draft(Rejudged history, Set<Long> positions, long sinceMs) {}

    /** The ids that are in neither list have right histories. Of the {@code unknown} ones, too little is kept to tell. */
    public record Judgement(List<Draft> differing, List<String> unknown) {}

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
                .filter(id -> !tellsAll(id))
                .forEach(suspects::add);
        Judgement quick = judge(verdicts);
        quick.differing().forEach(wrong -> suspects.add(wrong.history().clickId()));
        suspects.addAll(quick.unknown());
        return suspects;
    }

    /**
     * The verdicts that can be wrong with no trace in the recount's digest. The terms of a void and its retraction cancel, and
     * none tells why a void with a time took no click at once.
     */
    public List<VerdictRow> unseen(List<VerdictRow> verdicts) {
        return verdicts.stream()
                .filter(row -> row.verdict().action() == FraudVerdict.Action.RETRACT
                        || (row.verdict().eventTimeMs() != null && !wasAccepted(row)))
                .toList();
    }

    private boolean wasAccepted(VerdictRow row) {
        return stored(row.verdict().clickId()).told.stream()
                .anyMatch(told -> told.stored().position() == row.position() && told.status() == ItemStatus.ACCEPTED);
    }

    /** Judges the verdicts' ids by these verdicts, and by those that their histories tell. */
    public Judgement judge(List<VerdictRow> verdicts) {
        List<HistoryTrial> trials = trials(verdicts, rows::clickOf);
        Map<ClickKey, StoredAttempt> likely = rows.clicks(HistoryTrial.likelyClicks(trials));
        Set<String> backfilled = Lineages.backfilledAmong(rows, HistoryTrial.idsOf(trials), now.stampMs());
        rows.sweep(
                trials.stream()
                        .flatMap(trial -> trial.replay().seekers(likely, backfilled).stream())
                        .toList(),
                false);
        return HistoryTrial.conclude(trials);
    }

    /** One for each of the verdicts' ids. They need nothing more of this moment. */
    List<HistoryTrial> trials(List<VerdictRow> verdicts, Function<StoredAttempt, @Nullable StoredAttempt> clickOf) {
        Map<String, VerdictHistory> stored = new LinkedHashMap<>();
        verdicts.forEach(row -> stored.computeIfAbsent(row.verdict().clickId(), this::stored));
        Map<String, SortedMap<Long, VerdictRow>> byId = withTold(verdicts, stored.values());
        List<HistoryTrial> trials = new ArrayList<>();
        stored.forEach((id, history) ->
                trials.add(HistoryTrial.of(id, Objects.requireNonNull(byId.get(id)), history, now, clickOf)));
        return trials;
    }

    /** Of histories that were right at an earlier moment, the ids that a verdict or an attempt may have changed since. */
    public Set<String> outdated(List<Rejudged> histories, Moment asOf) {
        Set<String> outdated = new LinkedHashSet<>();
        List<StampRange> waiting = new ArrayList<>();
        for (Rejudged right : histories) {
            if (stored(right.clickId()).hasVerdictSince(asOf, tellsAll(right.clickId()))) {
                outdated.add(right.clickId());
            } else if (HistoryCodec.decode(right.history(), asOf.stampMs()).keys.values().stream()
                    .anyMatch(key -> key.isWaitingAt(asOf.stampMs()) || key.waitsForBackfillAt(asOf.stampMs()))) {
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

    private boolean tellsAll(String clickId) {
        return Verdicts.tellsAll(clickId, stored(clickId), this::stored);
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
