package clickledger.cluster.aside;

import clickledger.core.clicks.verdicts.StampedRow;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rows that one resend leaves to an operator, since a new stamp might change which click they belong to. */
final class DoubtfulRows {
    private static final Logger LOG = LoggerFactory.getLogger(DoubtfulRows.class);
    private static final int MAX_NAMED = 5;

    private final List<String> named = new ArrayList<>();
    private long count;

    void add(StampedRow row) {
        LOG.warn(
                "a resend leaves out a row whose click is unclear: {}, first stored at {}",
                row.attempt() == null ? row.verdict() : row.attempt(),
                Instant.ofEpochMilli(row.stampMs()));
        if (count++ < MAX_NAMED) {
            named.add(nameOf(row));
        }
    }

    long count() {
        return count;
    }

    @Nullable
    String problem() {
        return told("are left out, since it is unclear which click they belong to");
    }

    /** The same for rows that were only compared. */
    @Nullable
    String laterProblem() {
        return told("were sent again, but with later rows their ids count otherwise than with no loss");
    }

    private @Nullable String told(String why) {
        return count == 0 ? null : count + " rows " + why + "; the node's log has all: " + String.join(", ", named);
    }

    private static String nameOf(StampedRow row) {
        Attempt attempt = row.attempt();
        if (attempt != null) {
            return "the attempt " + attempt.clickId() + " of " + Instant.ofEpochMilli(attempt.eventTimeMs());
        }
        FraudVerdict verdict = Objects.requireNonNull(row.verdict());
        return (verdict.action() == FraudVerdict.Action.VOID ? "the void " : "the retraction ") + verdict.verdictId()
                + " of " + verdict.clickId();
    }
}
