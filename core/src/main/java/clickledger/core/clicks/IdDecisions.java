package clickledger.core.clicks;

import clickledger.core.clicks.ids.Repeats;
import clickledger.core.clicks.verdicts.Links;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the id index says of one entry's attempts and voids. The leader finds it out before it proposes the entry, and
 * logs it, so that the other replicas need neither probe nor read. It is true only where the log stood then, and a
 * replica that comes to the entry elsewhere finds it out again.
 *
 * @param position that of the entry's first row
 * @param inFlight how many of the writes before it the leader had yet to apply. All earlier ones were committed
 * @param segment the one that was open
 * @param stampMs the entry's stamp
 * @param clicks the candidates for each void's click, by the void's place among all the entry's verdicts
 * @param links null only in an entry from before format version 4, for which each replica must search
 */
record IdDecisions(
        long position,
        int inFlight,
        long segment,
        long stampMs,
        Repeats repeats,
        List<Writes.Found> clicks,
        @Nullable Links links) {}
