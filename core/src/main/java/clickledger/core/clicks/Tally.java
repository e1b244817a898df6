package clickledger.core.clicks;

import clickledger.core.clicks.ClickShardStatus.Counters;
import clickledger.core.clicks.salting.RowCounts;

/** The running form of a shard's {@link Counters}. Operators read them, and no rule does. */
final class Tally {
    long clicks;
    long duplicates;
    long invalid;
    long late;
    long verdicts;
    long voided;
    long reinstated;
    private long salted;
    private long deltaRows;

    Tally(Counters from) {
        clicks = from.clicks();
        duplicates = from.duplicates();
        invalid = from.invalid();
        late = from.late();
        verdicts = from.verdicts();
        voided = from.voided();
        reinstated = from.reinstated();
        salted = from.salted();
        deltaRows = from.deltaRows();
    }

    void add(RowCounts summed) {
        salted += summed.saltedChanges();
        deltaRows += summed.rows();
    }

    Counters counters() {
        return new Counters(
                clicks + duplicates + invalid,
                clicks,
                duplicates,
                invalid,
                late,
                verdicts,
                voided,
                reinstated,
                salted,
                deltaRows);
    }
}
