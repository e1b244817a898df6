package clickledger.core.explain;

import static clickledger.core.model.ClickRules.HORIZON_MS;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.verdicts.Verdicts;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers {@link ReadStory} from one moment of the shard, reading the attempts off the loop. */
public record Stories(ReplicaContext context, ShardState shard, IdIndex ids) {
    private static final int MAX_ATTEMPTS = 10_000;

    public CompletableFuture<ClickStory> read(ReadStory request) {
        return context.readBarrier().thenCompose(_ -> {
            long nowMs = shard.stampMs();
            Verdicts.Story verdicts = shard.verdictStory(request.clickId());
            List<ClickKey> candidates = candidates(request, ids.find(request.clickId(), nowMs), verdicts, nowMs);
            IdHistory history = ids.history();
            return context.loop().query(() -> tell(request.clickId(), candidates, verdicts, history, nowMs));
        });
    }

    /** The clicks that the story may be about, best first: the one asked for, the latest, and those that verdicts name. */
    private static List<ClickKey> candidates(
            ReadStory request, @Nullable KnownClick latest, Verdicts.Story verdicts, long nowMs) {
        List<@Nullable Long> eventTimesMs = new ArrayList<>();
        eventTimesMs.add(request.eventTimeMs());
        eventTimesMs.add(latest == null ? null : latest.eventTimeMs());
        verdicts.voidClicks().reversed().forEach(click -> eventTimesMs.add(click.eventTimeMs()));
        verdicts.verdicts().reversed().forEach(stored -> eventTimesMs.add(stored.foundMs()));
        if (!verdicts.verdicts().isEmpty()) {
            eventTimesMs.add(verdicts.verdicts().getFirst().verdict().eventTimeMs());
        }
        return eventTimesMs.stream()
                .filter(Objects::nonNull)
                .filter(timeMs -> timeMs >= 0 && timeMs <= nowMs + ClickRules.MAX_AHEAD_MS)
                .distinct()
                .map(timeMs -> new ClickKey(request.clickId(), timeMs))
                .toList();
    }

    private ClickStory tell(
            String clickId, List<ClickKey> candidates, Verdicts.Story verdicts, IdHistory history, long nowMs) {
        Map<ClickKey, StoredAttempt> clicks = history.clicks(candidates);
        StoredAttempt click = candidates.stream()
                .filter(clicks::containsKey)
                .findFirst()
                .map(clicks::get)
                .orElse(null);
        if (click == null && foundAClick(verdicts)) {
            // The verdicts outlast the click. Told by themselves, they would say that it was never counted or voided.
            throw new Refusal(
                    Refusal.Code.NOT_FOUND, "the story of a click over 62 days old is in the export of its period");
        }
        long recentMs = nowMs - HORIZON_MS;
        List<StoredAttempt> attempts = new ArrayList<>();
        if (!candidates.isEmpty()) {
            // The days between an old click's retries and the present horizon are not searched.
            long aroundMs = click == null ? candidates.getFirst().eventTimeMs() : click.stampMs();
            long toMs = Math.min(aroundMs + 2 * HORIZON_MS, recentMs - 1);
            if (aroundMs - HORIZON_MS <= toMs) {
                attempts.addAll(history.attempts(clickId, aroundMs - HORIZON_MS, toMs, MAX_ATTEMPTS));
            }
        }
        attempts.addAll(history.attempts(clickId, recentMs, nowMs, MAX_ATTEMPTS));
        if (attempts.isEmpty() && verdicts.verdicts().isEmpty()) {
            throw new Refusal(
                    Refusal.Code.NOT_FOUND,
                    "no attempt or verdict has this click_id; a click older than 24 h 5 min needs its event_time");
        }
        return new ClickStory(
                attempts.stream().map(Stories::withStatus).toList(),
                verdicts.verdicts(),
                click == null ? null : counted(click, verdicts));
    }

    private static boolean foundAClick(Verdicts.Story verdicts) {
        return !verdicts.voidClicks().isEmpty()
                || verdicts.verdicts().stream().anyMatch(stored -> stored.foundMs() != null);
    }

    private ClickStory.Click counted(StoredAttempt click, Verdicts.Story verdicts) {
        BillingCalendar calendar = context.spec().calendar();
        long eventTimeMs = click.attempt().eventTimeMs();
        return new ClickStory.Click(
                click.attempt(),
                click.stampMs(),
                ClickRules.windowStartMs(eventTimeMs),
                Math.max(calendar.periodOf(eventTimeMs), calendar.firstUncutPeriod(click.stampMs())),
                ClickRules.isLate(eventTimeMs, click.stampMs()),
                verdicts.voidClicks().stream().anyMatch(charge -> charge.eventTimeMs() == eventTimeMs));
    }

    private static ClickStory.StoredAttempt withStatus(StoredAttempt stored) {
        ItemStatus status = stored.decision() == Decision.DUPLICATE
                ? ItemStatus.DUPLICATE
                : ClickRules.validity(stored.attempt().eventTimeMs(), stored.stampMs());
        return new ClickStory.StoredAttempt(stored.attempt(), stored.stampMs(), stored.position(), status);
    }
}
