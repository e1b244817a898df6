package clickledger.core.mending;

import clickledger.core.clicks.ids.DecidedSegment;
import clickledger.core.clicks.verdicts.Rejudging;
import clickledger.core.model.Ancestry;
import java.util.List;

/** What a check needs of its click replica. Call it on the loop. */
public interface Mendable {
    long stampMs();

    long appliedIndex();

    /** The rolled segments that have a row stamped from {@code fromMs} to before {@code toMs}, in order. */
    List<DecidedSegment> segments(long fromMs, long toMs);

    Rejudging rejudging();

    Ancestry ancestry();
}
