package clickledger.cluster.host;

import clickledger.core.clicks.RescuedAttempts;
import clickledger.core.clicks.RescuedVerdicts;
import clickledger.core.clicks.Stored;
import clickledger.core.model.ItemStatus;
import java.util.Optional;
import java.util.stream.IntStream;

/** What a {@link Rescue} has done with rows that are known to have been committed, for the operator. */
final class RescueReport {
    private long attempts;
    private long tooOld;
    private long verdicts;
    private long ofLostRules;

    void add(RescuedAttempts lot, Stored stored, boolean committed) {
        if (committed) {
            long old = IntStream.range(0, lot.stampsMs().length)
                    .filter(row -> stored.status(row) == ItemStatus.TOO_OLD)
                    .count();
            tooOld += old;
            attempts += lot.stampsMs().length - old;
        }
    }

    void add(RescuedVerdicts lot, Stored stored, boolean committed) {
        if (committed) {
            verdicts += stored.statuses().length;
            ofLostRules += lot.rows().size() - stored.statuses().length;
        }
    }

    Optional<String> text() {
        return attempts + tooOld + verdicts + ofLostRules == 0
                ? Optional.empty()
                : Optional.of("the shard had gone on without writes that it had confirmed. This node has stored "
                        + attempts + " attempts and " + verdicts + " verdicts again; " + tooOld
                        + " more attempts were over 24 h old, and are archived but not billed"
                        + (ofLostRules == 0
                                ? ""
                                : "; " + ofLostRules + " verdicts were by rules that are lost, so create those again"));
    }
}
