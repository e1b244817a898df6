package clickledger.core.explain;

import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.VerdictStory;
import clickledger.core.explain.LookUpClicks.Name;
import clickledger.core.explain.LookUpClicks.Named;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Answers {@link LookUpClicks}. The names share each segment's reads, and no attempts are read but the clicks themselves. */
record ClickLookup(ReplicaContext context, ShardState shard, IdIndex ids) {
    /** Finding an id's latest click may read a file on the loop, so writes get their turn after so many. */
    private static final int FINDS_A_TURN = 8;

    /** It takes no further id once it has read so many verdicts for each name. */
    private static final int VERDICTS_A_NAME = 8;

    /** Call it on the loop, after a read barrier. */
    CompletableFuture<LookUpClicks.Found> answer(List<Name> names) {
        Map<String, KnownClick> latest = new HashMap<>();
        Iterator<Name> timeless =
                names.stream().filter(name -> name.eventTimeMs() == null).iterator();
        return findLatest(timeless, latest, () -> {
            IdHistory history = ids.history();
            long nowMs = shard.stampMs();
            Function<String, VerdictStory> stories = shard.verdictStories();
            NamedClicks clicks = new NamedClicks(history, latest::get, nowMs, Candidate.oldestMs(nowMs));
            return context.loop().query(() -> withVerdicts(names, clicks.of(names), stories, history));
        });
    }

    private <T> CompletableFuture<T> findLatest(
            Iterator<Name> names, Map<String, KnownClick> into, Supplier<CompletableFuture<T>> then) {
        for (int found = 0; found < FINDS_A_TURN && names.hasNext(); found++) {
            into.compute(names.next().clickId(), (clickId, _) -> ids.find(clickId, shard.stampMs()));
        }
        return names.hasNext()
                ? CompletableFuture.completedFuture(names)
                        .thenComposeAsync(rest -> findLatest(rest, into, then), context.loop())
                : then.get();
    }

    private LookUpClicks.Found withVerdicts(
            List<Name> names,
            Map<Name, List<KnownClick>> clicks,
            Function<String, VerdictStory> stories,
            IdHistory history) {
        record Told(Name name, Optional<KnownClick> click, VerdictStory story) {}
        List<Told> told = new ArrayList<>();
        List<Long> positions = new ArrayList<>();
        for (Name name : names) {
            List<KnownClick> found = clicks.getOrDefault(name, List.of());
            if (found.size() <= 1 && positions.size() < VERDICTS_A_NAME * names.size()) {
                Optional<KnownClick> click = found.stream().findAny();
                told.add(new Told(name, click, click.isEmpty() ? VerdictStory.NONE : stories.apply(name.clickId())));
                positions.addAll(told.getLast().story().positions());
            }
        }
        Map<Long, VerdictRow> rows = history.verdictsAt(positions);
        return new LookUpClicks.Found(told.stream()
                .map(each -> new Named(
                        each.name(),
                        each.click().map(click -> describe(click, each.story())).orElse(null),
                        each.story().withText(rows).stream()
                                .filter(verdict -> !verdict.status().isRejectedVoid())
                                .map(verdict -> verdict.verdict().verdictId())
                                .distinct()
                                .toList()))
                .toList());
    }

    private LookUpClicks.Click describe(KnownClick click, VerdictStory verdicts) {
        return new LookUpClicks.Click(
                Charge.of(click),
                Stories.billingPeriod(context.spec().calendar(), click.eventTimeMs(), click.stampMs()),
                verdicts.isVoid(click.eventTimeMs()));
    }
}
