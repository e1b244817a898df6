package clickledger.core.explain;

import clickledger.core.clicks.verdicts.AnsweredVerdict;
import clickledger.core.clicks.verdicts.VoidStates;
import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.util.List;

/** Asks the leader, linearizably, for the verdicts on many click ids, without their reasons. */
@Format(value = "explain.look-up-verdicts", since = 3)
public record LookUpVerdicts(List<String> clickIds) implements Request<LookUpVerdicts.Found> {
    /** The first ids, and one at least. It stops early where they have many verdicts. */
    @Format(value = "explain.found-verdicts", since = 3)
    public record Found(List<OfId> ids) {}

    public record OfId(String clickId, List<AnsweredVerdict> verdicts, VoidStates voids) {}
}
