package clickledger.core.clicks.verdicts;

import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.model.Attempt;

/** The fields of a click that a void takes back. Among the clicks of one id, the event time names it. */
public record Charge(long advertiserId, long adId, long eventTimeMs, long costMicros) {
    public static Charge of(Attempt click) {
        return new Charge(click.advertiserId(), click.adId(), click.eventTimeMs(), click.costMicros());
    }

    public static Charge of(KnownClick click) {
        return new Charge(click.advertiserId(), click.adId(), click.eventTimeMs(), click.costMicros());
    }
}
