package clickledger.core.clicks.resend;

import clickledger.core.clicks.requests.Stored;
import clickledger.core.clicks.verdicts.StampedRow;
import clickledger.core.io.Format;
import clickledger.core.model.Attempt;
import clickledger.core.replica.Request;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Stores again what a lost history has of some ids: all rows of each, in their order. A row that is not needed is answered as a duplicate,
 * and one that is left to an operator as ambiguous. It is safe to repeat.
 *
 * @param onlyCompares whether it stores nothing, and only lists the ids that count otherwise than with no loss
 */
@Format(value = "click.resend-stories", since = 4)
public record ResendStories(List<Row> rows, boolean onlyCompares) implements Request<Stored> {
    public ResendStories(List<Row> rows) {
        this(rows, false);
    }

    /**
     * One row of the lost history.
     *
     * @param committed whether it is known to have been committed. If not, it may have been
     */
    public record Row(StampedRow lost, boolean committed) {}

    /** None for a request that has no rescued attempts or verdicts. */
    public static List<Row> rowsOf(Request<?> request) {
        return switch (request) {
            case RescuedAttempts rescued -> {
                List<Attempt> attempts = rescued.toAttempts();
                yield IntStream.range(0, attempts.size())
                        .mapToObj(place -> StampedRow.of(attempts.get(place), rescued.stampsMs()[place]))
                        .map(row -> new Row(row, rescued.committed()))
                        .toList();
            }
            case RescuedVerdicts rescued ->
                rescued.rows().stream()
                        .map(row -> new Row(StampedRow.of(row.verdict(), row.stampMs()), rescued.committed()))
                        .toList();
            default -> List.of();
        };
    }
}
