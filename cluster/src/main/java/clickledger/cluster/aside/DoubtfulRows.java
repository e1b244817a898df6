package clickledger.cluster.aside;

import clickledger.core.model.Attempt;
import clickledger.core.model.Verdict;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rows that one resend leaves to an operator, since a new stamp might change which click they belong to. */
final class DoubtfulRows {
    private static final Logger LOG = LoggerFactory.getLogger(DoubtfulRows.class);
    private static final int MAX_NAMED = 5;

    private final Set<String> idsOfAttempts = new HashSet<>();
    private final List<String> named = new ArrayList<>();
    private long count;

    void add(Attempt attempt) {
        idsOfAttempts.add(attempt.clickId());
        add("the attempt " + attempt.clickId() + " of " + Instant.ofEpochMilli(attempt.eventTimeMs()), attempt);
    }

    void add(Verdict verdict) {
        add("the void " + verdict.verdictId() + " of " + verdict.clickId(), verdict);
    }

    boolean hasAttemptOf(String clickId) {
        return idsOfAttempts.contains(clickId);
    }

    long count() {
        return count;
    }

    @Nullable
    String problem() {
        return count == 0
                ? null
                : count + " rows are left out, since it is unclear which click they belong to; the node's log has all: "
                        + String.join(", ", named);
    }

    private void add(String name, Object row) {
        LOG.warn("a resend leaves out a row whose click is unclear: {}", row);
        if (count++ < MAX_NAMED) {
            named.add(name);
        }
    }
}
