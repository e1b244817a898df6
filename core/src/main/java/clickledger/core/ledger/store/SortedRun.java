package clickledger.core.ledger.store;

import clickledger.core.io.FileRef;
import clickledger.core.ledger.Publish;
import java.util.function.Consumer;

/** The entries of consecutive publishes, sorted and immutable. Safe for any thread. */
public interface SortedRun {
    /** The part of the key that a sum keeps apart. */
    enum Grouping {
        BY_MINUTE,
        BY_AD
    }

    RunSummary summary();

    /** Names the run's bytes, whether they are in memory or on disk. */
    FileRef file();

    RowCursor entries();

    /** The sum of its entries' {@link Row#fingerprint}s, as they were first read back. The first call may read them all. */
    long fingerprint();

    /** Sums by ad, each at its hour's first minute. They cover an advertiser's hour wholly or not at all. */
    RowCursor adHours();

    /** Gives rows that add up to the selected entries. They may be roll-ups, right only in the grouping's key. */
    void sum(Selection selection, Grouping grouping, Consumer<Row> into);

    /** About how many rows a sum {@link Grouping#BY_AD} reads, give or take some thousands. It reads none of them. */
    long roughRowsByAd(Selection selection);

    Publish publish(long number);

    long watermarkMs(long publish);

    long recordedAtMs(long publish);
}
