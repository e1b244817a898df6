package clickledger.core.clicks.verdicts;

import clickledger.core.model.FraudVerdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the voids on one click id stand at one moment.
 *
 * @param told of the id's first verdicts, but for repeats and rejected ones. That of a retraction means nothing
 * @param standing how many keep a click void, told or not
 * @param waiting how many may still take a click, told or not, and some retractions. See {@link #waitingVoids}
 * @param tellsRepeats whether the id has had so few verdicts that no repeat of the last 62 days can be untold
 */
public record VoidStates(List<Told> told, long standing, long waiting, boolean tellsRepeats) {
    /** Only the first two bear on a bill. */
    public enum State {
        WAITING,
        STANDING,
        WITHDRAWN,
        /** It has found no click, and can't any more. */
        EXPIRED
    }

    public record Told(long position, State state) {}

    /** A history can't tell a retraction that found no void from a void whose key it has shed. The id's rows can. */
    public long waitingVoids(List<AnsweredVerdict> rows) {
        return waiting
                - rows.stream()
                        .filter(row -> row.verdict().action() != FraudVerdict.Action.VOID
                                && told.contains(new Told(row.position(), State.WAITING)))
                        .count();
    }

    /** Null for a retraction, and for a void that repeats another or was rejected. */
    public @Nullable State stateOf(AnsweredVerdict stored) {
        return told.stream()
                .filter(each ->
                        each.position() == stored.position() && stored.verdict().action() == FraudVerdict.Action.VOID)
                .map(Told::state)
                .findFirst()
                .orElse(null);
    }
}
