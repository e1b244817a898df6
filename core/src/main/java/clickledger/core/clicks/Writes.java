package clickledger.core.clicks;

import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.clicks.salting.RowCounts;
import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.Lull;
import clickledger.core.model.FraudVerdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The requests that a leader joined into one log entry. The entry's attempts apply first, and then the verdicts.
 *
 * @param stampMs the leader's clock; the stamp is the later of this and the previous one
 * @param tick whether the entry closes a batch
 * @param delivered each ledger shard's last committed batch, as far as the leader knows; empty without a tick
 * @param digest of the entry's attempts
 * @param summed by the leader since it last logged this, for the counters of replicas that don't sum
 */
record Writes(
        Boundaries boundaries,
        EntryDigest digest,
        long stampMs,
        boolean tick,
        List<VerdictGroup> verdicts,
        long[] delivered,
        IdDecisions findings,
        RowCounts summed) {

    /** Then it needs format version 5. */
    boolean hasLulls() {
        return verdicts.stream().anyMatch(group -> !group.lulls().isEmpty());
    }

    /**
     * One request's verdicts, with the clicks that the leader looked up for them. That search can be long, so it is made
     * before they join an entry.
     *
     * @param lookedUpAtMs the shard's stamp at the lookup
     * @param found in the order of the verdicts
     * @param lulls of each verdict's history, all with one end; or none
     */
    record VerdictGroup(List<FraudVerdict> verdicts, long lookedUpAtMs, List<Found> found, List<Lull> lulls) {
        /** A lookup serves for this long. By then a click stamped after it is still well inside the horizon. */
        static final long FRESH_MS = 3_600_000;

        VerdictGroup(List<FraudVerdict> verdicts, long lookedUpAtMs, List<Found> found) {
            this(verdicts, lookedUpAtMs, found, List.of());
        }

        /** A stale group stores nothing, and the leader looks again. */
        boolean isStale(long stampMs) {
            return stampMs - lookedUpAtMs > FRESH_MS;
        }
    }

    /** A {@link Candidate} for the void at {@code index}. */
    record Found(int index, Charge click, long distanceMs) {
        static List<Found> of(List<List<Candidate>> byIndex) {
            List<Found> all = new ArrayList<>();
            for (int index = 0; index < byIndex.size(); index++) {
                for (Candidate candidate : byIndex.get(index)) {
                    all.add(new Found(index, candidate.click(), candidate.distanceMs()));
                }
            }
            return all;
        }

        static List<List<Candidate>> byIndex(List<Found> all, int verdicts) {
            List<List<Candidate>> byIndex = new ArrayList<>(Collections.nCopies(verdicts, List.of()));
            for (Found found : all) {
                if (byIndex.get(found.index).isEmpty()) {
                    byIndex.set(found.index, new ArrayList<>(1));
                }
                byIndex.get(found.index).add(new Candidate(found.click, found.distanceMs));
            }
            return byIndex;
        }
    }

    /**
     * What applying the entry decided.
     *
     * @param verdictStatuses for each group; a stale one has none
     */
    record Outcome(long stampMs, byte[] attemptStatuses, List<byte[]> verdictStatuses) {}
}
