package clickledger.core.explain;

import static clickledger.core.model.ClickRules.HORIZON_MS;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.verdicts.AnsweredVerdict;
import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.VerdictStory;
import clickledger.core.clicks.verdicts.VoidStates;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers {@link ReadStory} from one moment of the shard, reading the attempts off the loop. */
public record Stories(ReplicaContext context, ShardState shard, IdIndex ids) {
    private static final int MAX_ATTEMPTS = 20_000;

    public CompletableFuture<ClickStory> read(ReadStory request) {
        return context.readBarrier().thenCompose(_ -> {
            long nowMs = shard.stampMs();
            VerdictStory verdicts = shard.verdictStories().apply(request.clickId());
            VoidStates voids = request.withStates() ? shard.voidStates(request.clickId()) : null;
            KnownClick latest = request.eventTimeMs() == null ? ids.find(request.clickId(), nowMs) : null;
            IdHistory history = ids.history();
            return context.loop()
                    .query(() -> request.verdictsOnly()
                            ? list(verdicts, voids, history)
                            : tell(request, latest, verdicts, history, nowMs));
        });
    }

    private ClickStory list(VerdictStory verdicts, @Nullable VoidStates voids, IdHistory history) {
        List<AnsweredVerdict> answered = withText(verdicts, history);
        return new ClickStory(List.of(), answered, null, unlistedVoids(verdicts, answered), voids);
    }

    private static List<Long> unlistedVoids(VerdictStory verdicts, List<AnsweredVerdict> listed) {
        Set<Long> positions = listed.stream().map(AnsweredVerdict::position).collect(Collectors.toSet());
        return verdicts.voidClicks().stream()
                .filter(click -> {
                    List<Long> standing = verdicts.verdicts().stream()
                            .filter(told -> click.equals(told.click()) && told.withdrawn() == null)
                            .map(told -> told.stored().position())
                            .toList();
                    return standing.isEmpty() || !positions.containsAll(standing);
                })
                .map(Charge::eventTimeMs)
                .toList();
    }

    private ClickStory tell(
            ReadStory request, @Nullable KnownClick indexed, VerdictStory verdicts, IdHistory history, long nowMs) {
        String clickId = request.clickId();
        List<AnsweredVerdict> answered = withText(verdicts, history);
        Long askedMs = request.eventTimeMs();
        NamedClicks named = new NamedClicks(history, _ -> indexed, nowMs, 0);
        KnownClick latest = askedMs == null ? currentClick(clickId, named) : null;
        List<Long> timesMs = askedMs == null ? likelyTimes(latest, verdicts, answered) : List.of(askedMs);
        StoredAttempt click = firstClick(clickId, timesMs, history);
        if (click == null && hasExpired(askedMs, verdicts, nowMs)) {
            // Told without it, the story would be about another click, or say that this one was never counted.
            throw tooOld();
        }
        if (click == null && askedMs != null) {
            click = nearestClick(clickId, askedMs, named);
        }
        if (askedMs == null && latest == null) {
            click = latestFrom(click != null ? click : retriedTooLate(clickId, history, nowMs), history, nowMs);
        }
        // Its verdicts go at that age to the millisecond, and its row only with its whole segment.
        if (click != null && nowMs - click.stampMs() > IdIndex.HISTORY_MS) {
            throw tooOld();
        }
        long aroundMs =
                click != null ? click.stampMs() : timesMs.isEmpty() ? nowMs : Math.min(timesMs.getFirst(), nowMs);
        List<StoredAttempt> attempts = history.attempts(clickId, aroundMs - HORIZON_MS, nowMs, MAX_ATTEMPTS);
        if (attempts.isEmpty() && answered.isEmpty()) {
            throw new Refusal(
                    Refusal.Code.NOT_FOUND,
                    askedMs != null
                            ? "no click near that time has this click_id; check the id and the date"
                            : "no click of the last 24 h 5 min has this click_id; check the id; an older click needs its event_time");
        }
        return new ClickStory(
                attempts.stream().map(Stories::withStatus).toList(),
                answered,
                click == null ? null : counted(click, verdicts));
    }

    private static Refusal tooOld() {
        return new Refusal(
                Refusal.Code.NOT_FOUND, "the story of a click over 62 days old is in the export of its period");
    }

    /** A retry that was rejected as too old still has the exact time of its click. */
    private static @Nullable StoredAttempt retriedTooLate(String clickId, IdHistory history, long nowMs) {
        List<Long> timesMs = history.attempts(clickId, nowMs - HORIZON_MS, nowMs, MAX_ATTEMPTS).stream()
                .map(stored -> stored.attempt().eventTimeMs())
                .distinct()
                .toList();
        return firstClick(clickId, timesMs, history);
    }

    /** The id may have been used for another click since. */
    private static @Nullable StoredAttempt latestFrom(@Nullable StoredAttempt click, IdHistory history, long nowMs) {
        if (click == null) {
            return null;
        }
        List<StoredAttempt> since = history.attempts(click.attempt().clickId(), click.stampMs(), nowMs, MAX_ATTEMPTS);
        if (since.size() == MAX_ATTEMPTS) {
            throw new Refusal(
                    Refusal.Code.NOT_FOUND,
                    "this click_id has too many attempts to tell which click is the latest; give the event_time");
        }
        return since.reversed().stream()
                .filter(stored -> stored.decision() == Decision.CLICK)
                .findFirst()
                .orElse(click);
    }

    private List<AnsweredVerdict> withText(VerdictStory verdicts, IdHistory history) {
        return verdicts.withText(history.verdictsAt(verdicts.positions()));
    }

    /** Of the clicks that a story with no time may be about, best first: the latest, and those that verdicts name. */
    private static List<Long> likelyTimes(
            @Nullable KnownClick latest, VerdictStory verdicts, List<AnsweredVerdict> answered) {
        List<@Nullable Long> timesMs = new ArrayList<>();
        timesMs.add(latest == null ? null : latest.eventTimeMs());
        verdicts.voidClicks().reversed().forEach(click -> timesMs.add(click.eventTimeMs()));
        verdicts.clicks().reversed().forEach(click -> timesMs.add(click.eventTimeMs()));
        timesMs.add(answered.isEmpty() ? null : answered.getFirst().verdict().eventTimeMs());
        return timesMs.stream().filter(Objects::nonNull).distinct().toList();
    }

    private boolean hasExpired(@Nullable Long askedMs, VerdictStory verdicts, long nowMs) {
        if (askedMs == null) {
            return !verdicts.voidClicks().isEmpty() || !verdicts.clicks().isEmpty();
        }
        long oldestMs = nowMs - IdIndex.HISTORY_MS;
        return oldestMs > context.spec().createdAtMs() && askedMs - ClickRules.MAX_AHEAD_MS < oldestMs;
    }

    private static @Nullable StoredAttempt firstClick(String clickId, List<Long> timesMs, IdHistory history) {
        List<ClickKey> keys =
                timesMs.stream().map(timeMs -> new ClickKey(clickId, timeMs)).toList();
        Map<ClickKey, StoredAttempt> clicks = history.clicks(keys);
        return keys.stream()
                .filter(clicks::containsKey)
                .findFirst()
                .map(clicks::get)
                .orElse(null);
    }

    /** The one that a void with no time would name, or else one that is only too old for that. */
    private static @Nullable KnownClick currentClick(String clickId, NamedClicks named) {
        List<KnownClick> clicks = named.of(new LookUpClicks.Name(clickId, null, null));
        List<KnownClick> inReach = clicks.stream()
                .filter(click -> Candidate.mayName(named.nowMs(), null, Charge.of(click)))
                .toList();
        if (inReach.size() > 1) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "after a backfill, several clicks with this click_id have an attempt of the last 24 h 5 min;"
                            + " give the event_time of one, such as "
                            + Instant.ofEpochMilli(inReach.getFirst().eventTimeMs()) + " or "
                            + Instant.ofEpochMilli(inReach.getLast().eventTimeMs()));
        }
        return clicks.stream()
                .max(Comparator.comparingLong(KnownClick::eventTimeMs))
                .orElse(null);
    }

    /** The one that a void with this time would name, whatever its age. */
    private static @Nullable StoredAttempt nearestClick(String clickId, long timeMs, NamedClicks named) {
        List<KnownClick> nearest = named.of(new LookUpClicks.Name(clickId, timeMs, null));
        if (nearest.size() > 1) {
            throw new Refusal(Refusal.Code.CONFLICT, "two clicks with this click_id are equally near that event_time");
        }
        return firstClick(clickId, nearest.stream().map(KnownClick::eventTimeMs).toList(), named.history());
    }

    static int billingPeriod(BillingCalendar calendar, long eventTimeMs, long stampMs) {
        return Math.max(calendar.periodOf(eventTimeMs), calendar.firstUncutPeriod(stampMs));
    }

    private ClickStory.Click counted(StoredAttempt click, VerdictStory verdicts) {
        long eventTimeMs = click.attempt().eventTimeMs();
        return new ClickStory.Click(
                click.attempt(),
                click.stampMs(),
                ClickRules.windowStartMs(eventTimeMs),
                billingPeriod(context.spec().calendar(), eventTimeMs, click.stampMs()),
                ClickRules.isLate(eventTimeMs, click.stampMs()),
                verdicts.isVoid(eventTimeMs));
    }

    private static ClickStory.StoredAttempt withStatus(StoredAttempt stored) {
        ItemStatus status = stored.decision() == Decision.DUPLICATE
                ? ItemStatus.DUPLICATE
                : stored.attempt().validityAt(stored.stampMs());
        return new ClickStory.StoredAttempt(stored.attempt(), stored.stampMs(), stored.position(), status);
    }
}
