package clickledger.core.explain;

import static clickledger.core.model.ClickRules.HORIZON_MS;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.NearClicks;
import clickledger.core.model.FraudVerdict;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of an id's clicks in one window turned, where its history doesn't. A window can hold two: one that was sent
 * early, and one that came a horizon later. It reads files, so use it off the loop.
 *
 * @param voidPositions gives the position of the void with a verdict's key, or -1
 */
record UntoldClicks(IdHistory history, ToLongFunction<FraudVerdict> voidPositions) {
    private static final int MAX_ATTEMPTS = 20_000;

    /** Of the clicks, none of which was stored after the turn. With no verdict, an attempt has ended a void's wait. */
    Optional<StoredAttempt> turnedBy(@Nullable VerdictRow verdict, List<StoredAttempt> clicks) {
        VerdictRow voiding = clicks.size() < 2 || verdict == null ? null : voidOf(verdict);
        if (voiding == null) {
            return latest(clicks);
        }
        List<StoredAttempt> before = clicks.stream()
                .filter(click -> click.position() < voiding.position())
                .toList();
        // A void that named no click waited for the next.
        return named(voiding, before)
                .or(() -> clicks.stream()
                        .filter(click -> click.position() > voiding.position())
                        .min(Comparator.comparingLong(StoredAttempt::position)))
                .or(() -> latest(clicks));
    }

    private @Nullable VerdictRow voidOf(VerdictRow verdict) {
        if (verdict.verdict().action() == FraudVerdict.Action.VOID) {
            return verdict;
        }
        long position = voidPositions.applyAsLong(verdict.verdict());
        if (position < 0) {
            return null;
        }
        VerdictRow row = history.verdictsAt(List.of(position)).get(position);
        return row != null
                ? row
                : history.expired().verdictsAt(List.of(position)).get(position);
    }

    private Optional<StoredAttempt> named(VerdictRow voiding, List<StoredAttempt> before) {
        FraudVerdict verdict = voiding.verdict();
        Long timeMs = verdict.eventTimeMs();
        if (timeMs == null) {
            return latest(before).filter(click -> hasAttemptWithinHorizon(click, voiding));
        }
        NearClicks.Target target =
                new NearClicks.Target(verdict.clickId(), timeMs, verdict.advertiserId(), 0, voiding.stampMs());
        List<Candidate> near = Objects.requireNonNull(
                NearClicks.find(history, List.of(target), voiding.stampMs()).get(target));
        // The index may have dropped the attempts, which leaves the click's own time.
        ToLongFunction<StoredAttempt> distanceMs = click -> near.stream()
                .filter(candidate ->
                        candidate.click().eventTimeMs() == click.attempt().eventTimeMs())
                .mapToLong(Candidate::distanceMs)
                .findAny()
                .orElse(Math.abs(click.attempt().eventTimeMs() - timeMs));
        return before.stream()
                .filter(click -> distanceMs.applyAsLong(click) <= HORIZON_MS)
                .min(Comparator.comparingLong(distanceMs));
    }

    private boolean hasAttemptWithinHorizon(StoredAttempt click, VerdictRow voiding) {
        long fromMs = voiding.stampMs() - HORIZON_MS;
        return click.stampMs() >= fromMs
                || history.attempts(click.attempt().clickId(), fromMs, voiding.stampMs(), MAX_ATTEMPTS).stream()
                        .anyMatch(row -> row.decision() != Decision.INVALID && row.position() < voiding.position());
    }

    private static Optional<StoredAttempt> latest(List<StoredAttempt> clicks) {
        return clicks.stream().max(Comparator.comparingLong(StoredAttempt::position));
    }
}
