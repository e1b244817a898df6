package clickledger.core.clicks;

import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.model.ClickRules;
import clickledger.core.model.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests that a leader joined into one log entry. The entry's attempts apply first, and then the verdicts.
 *
 * @param stampMs the leader's clock; the stamp is the later of this and the previous one
 * @param tick whether the entry closes a batch
 * @param delivered each ledger shard's last committed batch, as far as the leader knows; empty without a tick
 * @param digest of the entry's attempts
 */
record Writes(
        Boundaries boundaries,
        EntryDigest digest,
        long stampMs,
        boolean tick,
        List<VerdictGroup> verdicts,
        long[] delivered,
        IdDecisions findings) {

    /**
     * One request's verdicts, with the old clicks that the leader looked up for them. That search can be long, so it
     * is made off the loop, for each void whose click may have left the horizon.
     *
     * @param lookedUpAtMs the shard's stamp at the lookup
     * @param found in the order of the verdicts
     */
    record VerdictGroup(List<Verdict> verdicts, long lookedUpAtMs, List<Found> found) {
        /** A lookup serves for this long. By then a click stamped after it is still well inside the horizon. */
        private static final long FRESH_MS = 3_600_000;

        /** A click whose event time is at most a day before a void's stamp is inside the horizon at that stamp. */
        static boolean needsLookup(Verdict verdict, long stampMs) {
            Long eventTimeMs = verdict.eventTimeMs();
            return verdict.action() == Verdict.Action.VOID
                    && eventTimeMs != null
                    && eventTimeMs < stampMs + FRESH_MS - ClickRules.MAX_AGE_MS
                    && eventTimeMs >= stampMs - ClickRules.VERDICT_REACH_MS;
        }

        /** A stale group stores nothing, and the leader looks again. */
        boolean isStale(long stampMs) {
            return stampMs - lookedUpAtMs > FRESH_MS;
        }
    }

    /** The click of the verdict at {@code index}. */
    record Found(int index, Charge click) {
        static @Nullable Charge[] byIndex(List<Found> all, int verdicts) {
            @Nullable Charge[] clicks = new Charge[verdicts];
            all.forEach(found -> clicks[found.index()] = found.click());
            return clicks;
        }
    }

    /**
     * What applying the entry decided.
     *
     * @param verdictStatuses for each group; a stale one has none
     */
    record Outcome(long stampMs, byte[] attemptStatuses, List<byte[]> verdictStatuses) {}
}
