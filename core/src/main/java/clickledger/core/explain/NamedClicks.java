package clickledger.core.explain;

import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.verdicts.BackfillLineage;
import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.Lineages;
import clickledger.core.clicks.verdicts.NearClicks;
import clickledger.core.explain.LookUpClicks.Name;
import clickledger.core.model.Attempt;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells every reader which clicks a void would name, by the searches and the choice that a void's own lookup makes. It reads files,
 * so use it off the loop.
 *
 * @param latest what the id index finds for each name with no time. That holds only if the id has no backfilled attempt
 * @param oldestMs no click with an earlier event time is named
 */
record NamedClicks(IdHistory history, Function<String, @Nullable KnownClick> latest, long nowMs, long oldestMs) {
    /** Each name has one click, unless there is none or a tie. */
    Map<Name, List<KnownClick>> of(Collection<Name> names) {
        Map<Name, List<Long>> ownTimesMs = new LinkedHashMap<>();
        names.forEach(name ->
                ownTimesMs.put(name, Stream.ofNullable(name.eventTimeMs()).toList()));
        Map<Name, List<KnownClick>> named = clicksAt(ownTimesMs);
        named.putAll(nearest(names.stream()
                .filter(name -> named.getOrDefault(name, List.of()).isEmpty())
                .toList()));
        return named;
    }

    List<KnownClick> of(Name name) {
        return of(List.of(name)).getOrDefault(name, List.of());
    }

    private Map<Name, List<KnownClick>> nearest(List<Name> names) {
        Map<String, BackfillLineage> lineages = Lineages.read(
                history,
                names.stream()
                        .map(name -> new BackfillLineage.Question(name.clickId(), name.eventTimeMs()))
                        .distinct()
                        .toList(),
                nowMs);
        Map<Name, List<KnownClick>> named = new HashMap<>();
        Map<Name, List<Long>> timesMs = new LinkedHashMap<>();
        Map<Name, NearClicks.Target> targets = new LinkedHashMap<>();
        for (Name name : names) {
            BackfillLineage lineage = lineages.get(name.clickId());
            Long timeMs = name.eventTimeMs();
            if (lineage != null) {
                timesMs.put(name, choose(name, lineage.candidates(timeMs, nowMs)));
            } else if (timeMs != null) {
                targets.put(name, new NearClicks.Target(name.clickId(), timeMs, name.advertiserId(), oldestMs, nowMs));
            } else {
                named.put(name, allowed(name, Stream.ofNullable(latest.apply(name.clickId()))));
            }
        }
        Map<NearClicks.Target, List<Candidate>> near = NearClicks.find(history, targets.values(), nowMs);
        targets.forEach((name, target) -> timesMs.put(name, choose(name, near.getOrDefault(target, List.of()))));
        named.putAll(clicksAt(timesMs));
        return named;
    }

    private List<Long> choose(Name name, List<Candidate> candidates) {
        return Candidate.nearest(candidates.stream()
                        .filter(one -> mayName(name, one.click()))
                        .toList())
                .stream()
                .map(Charge::eventTimeMs)
                .toList();
    }

    private Map<Name, List<KnownClick>> clicksAt(Map<Name, List<Long>> timesMs) {
        Map<ClickKey, StoredAttempt> rows = history.clicks(timesMs.entrySet().stream()
                .flatMap(each -> keys(each.getKey(), each.getValue()))
                .distinct()
                .toList());
        Map<Name, List<KnownClick>> clicks = new HashMap<>();
        timesMs.forEach((name, ofName) -> clicks.put(
                name,
                allowed(
                        name,
                        keys(name, ofName)
                                .map(rows::get)
                                .filter(Objects::nonNull)
                                .map(NamedClicks::known))));
        return clicks;
    }

    private List<KnownClick> allowed(Name name, Stream<KnownClick> clicks) {
        return clicks.filter(click -> mayName(name, Charge.of(click))).toList();
    }

    private boolean mayName(Name name, Charge click) {
        return Candidate.isAmong(oldestMs, name.advertiserId(), click);
    }

    private static Stream<ClickKey> keys(Name name, List<Long> timesMs) {
        return timesMs.stream().map(timeMs -> new ClickKey(name.clickId(), timeMs));
    }

    private static KnownClick known(StoredAttempt stored) {
        Attempt click = stored.attempt();
        return new KnownClick(
                click.advertiserId(), click.adId(), click.eventTimeMs(), click.costMicros(), stored.stampMs());
    }
}
