package clickledger.core.clicks.resend;

import clickledger.core.clicks.requests.Stored;
import clickledger.core.io.Format;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.Request;
import java.util.List;

/**
 * Verdicts that a replica had to drop, in order. They travel in {@link ResendStories}.
 *
 * @param committed whether they are known to have been committed. If not, they may have been
 */
@Format(value = "click.rescued-verdicts", since = 2)
public record RescuedVerdicts(List<Row> rows, boolean committed) implements Request<Stored> {
    /** A verdict, and the stamp that it had. */
    public record Row(FraudVerdict verdict, long stampMs) {}
}
