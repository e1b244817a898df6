package clickledger.core.clicks.verdicts;

import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.model.ClickRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the verdicts on one click id did.
 *
 * @param verdicts the first ones, in the order of the log
 * @param voidClicks those that are void now
 */
public record VerdictStory(List<ToldVerdict> verdicts, List<Charge> voidClicks) {
    public static final VerdictStory NONE = new VerdictStory(List.of(), List.of());

    /** A click turning void or being reinstated. A void that waited does so with the attempt that it waited for. */
    public record Flip(boolean voids, Moment at, long verdictPosition) {}

    public boolean isVoid(long eventTimeMs) {
        return voidClicks.stream().anyMatch(click -> click.eventTimeMs() == eventTimeMs);
    }

    public List<Long> positions() {
        return verdicts.stream().map(told -> told.stored().position()).toList();
    }

    /** Those of the verdicts whose rows are still kept. */
    public List<AnsweredVerdict> withText(Map<Long, VerdictRow> rowsByPosition) {
        List<AnsweredVerdict> answered = new ArrayList<>();
        for (ToldVerdict told : verdicts) {
            VerdictRow row = rowsByPosition.get(told.stored().position());
            if (row != null) {
                Long clickMs = told.click() == null ? null : told.click().eventTimeMs();
                answered.add(new AnsweredVerdict(row.verdict(), row.stampMs(), row.position(), told.status(), clickMs));
            }
        }
        return answered;
    }

    /** Whether verdicts that changed a click may be missing, for lack of room. */
    public boolean isCutShort() {
        return verdicts.size() >= VerdictHistory.MAX_TOLD;
    }

    /** Whether the verdict at this position is not told, although there was room for it. */
    public boolean lacks(long position) {
        return hasRoom() && verdicts.stream().noneMatch(told -> told.stored().position() == position);
    }

    /** Whether any further verdict would be told, a repeat too. */
    public boolean hasRoom() {
        return verdicts.size() < VerdictHistory.MAX_TOLD / 2;
    }

    /**
     * Whether the void clicks are those on which the verdicts leave a void, among the clicks from an event time on. A history
     * forgets an old click and its verdicts at different times.
     */
    public boolean addsUp(long fromEventMs) {
        Predicate<Charge> counts = click -> click.eventTimeMs() >= fromEventMs;
        return verdicts.stream()
                .filter(told -> told.withdrawn() == null)
                .map(ToldVerdict::click)
                .filter(Objects::nonNull)
                .filter(counts)
                .collect(Collectors.toSet())
                .equals(voidClicks.stream().filter(counts).collect(Collectors.toSet()));
    }

    /** The clicks that a void has stood on, oldest void first, also those whose attempts are no longer kept. */
    public List<Charge> clicks() {
        return verdicts.stream()
                .map(ToldVerdict::click)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /**
     * The flips of the click with this event time, in order.
     *
     * @param clicked where the click was stored, if that is known. Only voids that waited in release 0.2.0 need it
     */
    public List<Flip> flips(long eventTimeMs, @Nullable Moment clicked) {
        List<Flip> steps = new ArrayList<>();
        for (ToldVerdict told : verdicts) {
            Moment from = told.click() != null && told.click().eventTimeMs() == eventTimeMs
                    ? told.tookEffect()
                    : clicked != null && waitedFor(told, clicked) ? clicked : null;
            if (from != null) {
                steps.add(new Flip(true, from, told.stored().position()));
                if (told.withdrawn() != null) {
                    steps.add(new Flip(false, told.withdrawn(), told.withdrawn().position()));
                }
            }
        }
        steps.sort(Comparator.comparingLong(step -> step.at().position()));
        List<Flip> flips = new ArrayList<>();
        int standing = 0;
        for (Flip step : steps) {
            standing += step.voids() ? 1 : -1;
            if (standing == (step.voids() ? 1 : 0)) {
                flips.add(step);
            }
        }
        return flips;
    }

    /**
     * The turn of a click's flip at a position: how many of its voids were withdrawn before. So it never falls, and rises
     * after each reinstatement. Once verdicts go untold, the position does the same. Later verdicts don't change it.
     */
    public static long turnAt(List<ToldVerdict> verdicts, long eventTimeMs, long position) {
        if (endsBefore(verdicts, position)) {
            return position;
        }
        long turn = 0;
        for (ToldVerdict told : verdicts) {
            boolean ofClick =
                    told.click() == null ? told.waitedUntold() : told.click().eventTimeMs() == eventTimeMs;
            turn += ofClick && told.withdrawn() != null && told.withdrawn().position() < position ? 1 : 0;
        }
        return turn;
    }

    /** No flip that is told has so high a turn. */
    public static boolean isPosition(long turn) {
        return turn >= VerdictHistory.MAX_TOLD;
    }

    /** Whether verdicts before this position may be missing. A flip there has that position for its turn. */
    public boolean endsBefore(long position) {
        return endsBefore(verdicts, position);
    }

    private static boolean endsBefore(List<ToldVerdict> verdicts, long position) {
        return verdicts.size() >= VerdictHistory.MAX_TOLD
                && verdicts.getLast().stored().position() < position;
    }

    private static boolean waitedFor(ToldVerdict told, Moment clicked) {
        return told.waitedUntold()
                && told.stored().position() < clicked.position()
                && clicked.stampMs() - told.stored().stampMs() <= ClickRules.VOID_WAIT_MS
                && (told.withdrawn() == null || told.withdrawn().position() > clicked.position());
    }
}
