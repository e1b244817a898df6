package clickledger.core.explain;

import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks the leader, linearizably, which clicks some voids would name now. It changes nothing. */
@Format(value = "explain.look-up-clicks", since = 3)
public record LookUpClicks(List<Name> names) implements Request<LookUpClicks.Found> {
    /** Without a time it names the id's click that has a valid attempt within the horizon. */
    public record Name(
            String clickId,
            @Nullable Long eventTimeMs,
            @Since(4) @Nullable Long advertiserId) {}

    /** It leaves out a name that fits two clicks equally, and stops early where the ids have many verdicts. */
    @Format(value = "explain.found-clicks", since = 3)
    public record Found(List<Named> named) {}

    /** {@code verdictIds} are those that are taken for the click's id. */
    public record Named(Name name, @Nullable Click click, List<String> verdictIds) {}

    public record Click(Charge charge, int billingPeriod, boolean isVoid) {}
}
