package clickledger.core.explain;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.Moment;
import clickledger.core.clicks.verdicts.ToldVerdict;
import clickledger.core.clicks.verdicts.VerdictStory;
import clickledger.core.explain.ChangeReads.Causes;
import clickledger.core.explain.ChangeReads.ReadCauses;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Reason;
import clickledger.core.model.Attempt;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds changes again, since none is stored. Clicks are read back with the decisions that they got, and voids and
 * reinstatements follow from each id's verdicts. It reads files, so use it off the loop.
 */
record ChangeFinder(
        BillingCalendar calendar,
        IdHistory history,
        Function<String, VerdictStory> verdicts,
        UntoldClicks untoldClicks,
        long turnsFrom) {
    private static final int ATTEMPTS_A_STEP = 20_000;

    /** Fewer, since each may have kilobytes of reasons, and costs a read of its id's verdicts. */
    private static final int VERDICTS_A_STEP = 5000;

    /** Verdicts are read so many at a time, and a step lists no more once their reasons take {@link #REASON_BYTES_A_STEP}. */
    private static final int VERDICTS_A_READ = 500;

    private static final long REASON_BYTES_A_STEP = 1 << 20;

    private static final ClickFilter ANY_CLICK = new ClickFilter(null, null, null, 0, Long.MAX_VALUE);

    /** A change, without the rows that are read only to list it. */
    private record Found(
            Change.Kind kind,
            Moment at,
            ClickKey key,
            long costMicros,
            @Nullable Long verdictPosition,
            long turn) {}

    /** The changes of a stretch of the log that ends before {@code endPosition}, in order, and the clicks that were met. */
    private record Stretch(List<Found> changes, List<StoredAttempt> clicks, long endPosition) {}

    Causes step(ReadCauses request) {
        LedgerEntry entry = request.entry();
        ClickFilter window = new ClickFilter(
                entry.advertiserId(),
                entry.adId(),
                null,
                entry.windowStartMs(),
                entry.windowStartMs() + ClickRules.WINDOW_MS);
        Stretch stretch = entry.reason() == Reason.ON_TIME || entry.reason() == Reason.LATE
                ? clicks(window, request.fromPosition(), request.range().endPosition())
                : flips(window, request.fromPosition(), request.range().endPosition(), request.turn());
        List<Found> changes = stretch.changes().stream()
                .filter(change -> request.kinds().contains(change.kind())
                        && change.turn() == request.turn()
                        && periodOf(change) == entry.billingPeriod())
                .toList();
        List<Change> listed = withRows(
                changes.subList(0, Math.min(changes.size(), request.limit())),
                stretch.clicks(),
                window,
                REASON_BYTES_A_STEP);
        long nextPosition = stretch.endPosition();
        if (request.limit() > 0 && changes.size() > listed.size()) {
            nextPosition = changes.get(listed.size()).at().position();
            changes = changes.subList(0, listed.size());
        }
        Amounts total = changes.stream()
                .map(change -> change.kind().deltaOf(change.costMicros()))
                .reduce(Amounts.ZERO, Amounts::plus);
        return new Causes(changes.size(), total, listed, nextPosition);
    }

    List<Change> ofClick(ClickKey key) {
        StoredAttempt click = history.clicks(List.of(key)).get(key);
        if (click == null) {
            throw new Refusal(
                    Refusal.Code.NOT_FOUND, "the changes of a click over 62 days old are in the export of its period");
        }
        VerdictStory story = verdicts.apply(key.clickId());
        // Past the story's end, a withdrawal may have left an untold void standing.
        List<Found> changes = Stream.concat(
                        Stream.of(counted(click)),
                        flipsOf(key, click.attempt().costMicros(), story, click)
                                .takeWhile(flip -> flip.kind() == Change.Kind.VOID
                                        || !story.endsBefore(flip.at().position())))
                .toList();
        return withRows(
                changes,
                List.of(click),
                new ClickFilter(null, null, null, key.eventTimeMs(), key.eventTimeMs() + 1),
                Long.MAX_VALUE);
    }

    private Stretch clicks(ClickFilter window, long fromPosition, long endPosition) {
        RowSearch.Found<StoredAttempt> found =
                history.search().attempts(window, fromPosition, endPosition, ATTEMPTS_A_STEP);
        List<StoredAttempt> clicks = found.rows().stream()
                .filter(row -> row.decision() == Decision.CLICK)
                .toList();
        return new Stretch(clicks.stream().map(ChangeFinder::counted).toList(), clicks, found.nextPosition());
    }

    /** A click flips with a verdict on its id, or, if that waited, with the click itself or a duplicate. */
    private Stretch flips(ClickFilter window, long fromPosition, long rangeEnd, long turn) {
        RowSearch.Found<String> judged = idsOfVerdicts(fromPosition, rangeEnd);
        RowSearch.Found<String> repeated =
                history.search().duplicateIds(fromPosition, judged.nextPosition(), ATTEMPTS_A_STEP);
        Stretch counted = clicks(window, fromPosition, repeated.nextPosition());

        Set<String> suspects = new HashSet<>(repeated.rows());
        suspects.addAll(judged.rows());
        counted.clicks().forEach(click -> suspects.add(click.attempt().clickId()));
        List<Found> changes = new ArrayList<>();
        Map<String, List<StoredAttempt>> clicksById = counted.clicks().stream()
                .collect(Collectors.groupingBy(click -> click.attempt().clickId()));
        Set<String> untold = new HashSet<>();
        Predicate<Found> inStretch =
                change -> change.at().position() >= fromPosition && change.at().position() < counted.endPosition();
        for (String clickId : suspects) {
            VerdictStory story = verdicts.apply(clickId);
            if (!clicksById.containsKey(clickId) && story.verdicts().stream().anyMatch(ChangeFinder::lacksItsClick)) {
                untold.add(clickId);
            } else {
                flipsIn(window, clickId, story, clicksById.getOrDefault(clickId, List.of()))
                        .filter(inStretch)
                        .forEach(changes::add);
            }
        }

        Map<String, List<StoredAttempt>> earlier = clicksBefore(fromPosition, window, untold)
                .collect(Collectors.groupingBy(click -> click.attempt().clickId()));
        untold.forEach(
                clickId -> flipsIn(window, clickId, verdicts.apply(clickId), earlier.getOrDefault(clickId, List.of()))
                        .filter(inStretch)
                        .forEach(changes::add));
        if (VerdictStory.isPosition(turn)
                && turn >= fromPosition
                && turn < counted.endPosition()
                && changes.stream().noneMatch(change -> change.at().position() == turn)) {
            untoldFlipAt(turn, window).ifPresent(changes::add);
        }
        changes.sort(Comparator.comparingLong(change -> change.at().position()));
        return new Stretch(changes, counted.clicks(), counted.endPosition());
    }

    /** Past the verdicts that a history tells, each flip has a publish of its own, whose turn is the position of its row. */
    private Optional<Found> untoldFlipAt(long position, ClickFilter window) {
        List<VerdictRow> stored =
                history.search().verdicts(position, position + 1, 1).rows();
        if (!stored.isEmpty()) {
            VerdictRow verdict = stored.getFirst();
            Change.Kind kind =
                    verdict.verdict().action() == FraudVerdict.Action.VOID ? Change.Kind.VOID : Change.Kind.REINSTATE;
            return untoldFlip(
                    verdict.verdict().clickId(), kind, new Moment(position, verdict.stampMs()), verdict, window);
        }
        // An attempt has ended the wait of a void, and nothing tells of which.
        return history.search().attempts(ANY_CLICK, position, position + 1, 1).rows().stream()
                .findAny()
                .flatMap(row -> untoldFlip(
                        row.attempt().clickId(), Change.Kind.VOID, new Moment(position, row.stampMs()), null, window));
    }

    private Optional<Found> untoldFlip(
            String clickId, Change.Kind kind, Moment at, @Nullable VerdictRow verdict, ClickFilter window) {
        if (turnsFrom == 0
                || at.position() < turnsFrom
                || !verdicts.apply(clickId).endsBefore(at.position())) {
            return Optional.empty();
        }
        List<StoredAttempt> clicks = clicksBefore(at.position() + 1, window, Set.of(clickId))
                .filter(click -> window.matchesAdvertiser(click.attempt().advertiserId())
                        && window.matchesAd(click.attempt().adId()))
                .toList();
        Long verdictPosition = verdict == null ? null : at.position();
        return untoldClicks
                .turnedBy(verdict, clicks)
                .map(click -> new Found(
                        kind, at, keyOf(click), click.attempt().costMicros(), verdictPosition, at.position()));
    }

    private Stream<StoredAttempt> clicksBefore(long position, ClickFilter window, Set<String> clickIds) {
        return Stream.concat(
                history.expired().firstAttempts(window, clickIds, Attempt::clickId).values().stream(),
                history.clicksBefore(position, window.fromEventMs(), window.toEventMs(), clickIds).stream());
    }

    private RowSearch.Found<String> idsOfVerdicts(long fromPosition, long rangeEnd) {
        List<String> ids = new ArrayList<>();
        long position = fromPosition;
        RowSearch.Found<VerdictRow> read;
        do {
            read = history.search().verdicts(position, rangeEnd, VERDICTS_A_READ);
            read.rows().forEach(row -> ids.add(row.verdict().clickId()));
            position = read.nextPosition();
        } while (read.rows().size() == VERDICTS_A_READ && position < rangeEnd && ids.size() < VERDICTS_A_STEP);
        return new RowSearch.Found<>(ids, position);
    }

    /** {@code known} are those of the id's clicks whose rows are at hand. */
    private Stream<Found> flipsIn(ClickFilter window, String clickId, VerdictStory story, List<StoredAttempt> known) {
        return Stream.concat(story.clicks().stream(), known.stream().map(click -> Charge.of(click.attempt())))
                .filter(click -> window.matchesAdvertiser(click.advertiserId())
                        && window.matchesAd(click.adId())
                        && window.matchesTime(click.eventTimeMs()))
                .distinct()
                .flatMap(click -> flipsOf(
                        new ClickKey(clickId, click.eventTimeMs()),
                        click.costMicros(),
                        story,
                        known.stream()
                                .filter(row -> row.attempt().eventTimeMs() == click.eventTimeMs())
                                .findAny()
                                .orElse(null)));
    }

    private Stream<Found> flipsOf(ClickKey key, long costMicros, VerdictStory story, @Nullable StoredAttempt click) {
        return story
                .flips(key.eventTimeMs(), click == null ? null : new Moment(click.position(), click.stampMs()))
                .stream()
                .map(flip -> new Found(
                        flip.voids() ? Change.Kind.VOID : Change.Kind.REINSTATE,
                        flip.at(),
                        key,
                        costMicros,
                        flip.verdictPosition(),
                        turnsFrom == 0 || flip.at().position() < turnsFrom
                                ? 0
                                : VerdictStory.turnAt(
                                        story.verdicts(),
                                        key.eventTimeMs(),
                                        flip.at().position())));
    }

    /** Release 0.2.0 kept nothing of the click that a waiting void met, and only the time of one that was reinstated. */
    private static boolean lacksItsClick(ToldVerdict told) {
        return told.waitedUntold() || (told.click() != null && told.click().advertiserId() == 0);
    }

    private static Found counted(StoredAttempt click) {
        boolean late = ClickRules.isLate(click.attempt().eventTimeMs(), click.stampMs());
        return new Found(
                late ? Change.Kind.LATE : Change.Kind.ON_TIME,
                new Moment(click.position(), click.stampMs()),
                keyOf(click),
                click.attempt().costMicros(),
                null,
                0);
    }

    /** A change's click, and a void that waited for it, may be older than the index, which leaves only the archive. It gives the first changes, until their reasons take {@code maxBytes}. */
    private List<Change> withRows(List<Found> changes, List<StoredAttempt> met, ClickFilter window, long maxBytes) {
        if (changes.isEmpty()) {
            return List.of();
        }
        Map<ClickKey, StoredAttempt> clicks = new HashMap<>();
        met.forEach(click -> clicks.put(keyOf(click), click));
        Supplier<List<ClickKey>> lacking = () -> changes.stream()
                .map(Found::key)
                .filter(key -> !clicks.containsKey(key))
                .distinct()
                .toList();
        clicks.putAll(history.clicks(lacking.get()));
        clicks.putAll(history.expired()
                .firstAttempts(window, lacking.get(), click -> new ClickKey(click.clickId(), click.eventTimeMs())));
        List<Change> listed = new ArrayList<>();
        while (listed.size() < changes.size()
                && listed.stream().mapToLong(Change::reasonBytes).sum() < maxBytes) {
            int end = Math.min(changes.size(), listed.size() + VERDICTS_A_READ);
            listed.addAll(withVerdicts(changes.subList(listed.size(), end), clicks));
        }
        return listed;
    }

    private List<Change> withVerdicts(List<Found> changes, Map<ClickKey, StoredAttempt> clicks) {
        List<Long> positions = changes.stream()
                .map(Found::verdictPosition)
                .filter(Objects::nonNull)
                .toList();
        Map<Long, VerdictRow> rows = new HashMap<>(history.verdictsAt(positions));
        rows.putAll(history.expired()
                .verdictsAt(positions.stream()
                        .filter(position -> !rows.containsKey(position))
                        .toList()));

        return changes.stream()
                .map(change -> {
                    StoredAttempt click = clicks.get(change.key());
                    if (click == null) {
                        throw new IllegalStateException(
                                "a verdict's history names a click that was never stored: " + change.key());
                    }
                    return new Change(
                            change.kind(),
                            change.at().position(),
                            change.at().stampMs(),
                            periodOf(change),
                            click.attempt(),
                            click.stampMs(),
                            change.verdictPosition() == null ? null : rows.get(change.verdictPosition()),
                            change.turn());
                })
                .toList();
    }

    private int periodOf(Found change) {
        return Math.max(
                calendar.periodOf(change.key().eventTimeMs()),
                calendar.firstUncutPeriod(change.at().stampMs()));
    }

    private static ClickKey keyOf(StoredAttempt click) {
        return new ClickKey(click.attempt().clickId(), click.attempt().eventTimeMs());
    }
}
