package clickledger.core.clicks;

import clickledger.core.clicks.ClickShardStatus.Counters;
import clickledger.core.clicks.salting.OpenBatch;

/** The running form of a shard's {@link Counters}. Operators read them, and no rule does. */
final class Tally {
    long clicks;
    long duplicates;
    long invalid;
    long late;
    long verdicts;
    long voided;
    long reinstated;

    Tally(Counters from) {
        clicks = from.clicks();
        duplicates = from.duplicates();
        invalid = from.invalid();
        late = from.late();
        verdicts = from.verdicts();
        voided = from.voided();
        reinstated = from.reinstated();
    }

    Counters counters(OpenBatch batch) {
        return new Counters(
                clicks + duplicates + invalid,
                clicks,
                duplicates,
                invalid,
                late,
                verdicts,
                voided,
                reinstated,
                batch.saltedChanges(),
                batch.rows());
    }
}
