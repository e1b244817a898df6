package clickledger.core.replica;

import java.util.Locale;

/** The kinds of state that follow from the log or the archive, and so can be checked and made again. */
public enum Derived {
    /** A segment's Parquet files, before they are listed. */
    ARCHIVE_FILE,
    MANIFEST,
    /** What a leader logged of an attempt, a verdict or a credit. */
    DECISION,
    /** A locator, or what a checkpoint says of its segment. */
    ID_INDEX,
    VERDICT_RUN,
    /** Rows of a click shard's batch that no click can have made, or a batch that other replicas have made otherwise. */
    BATCH,
    /** Windows that the recount corrected. */
    COUNTS,
    /** One replica's entries, in memory or in a run file. */
    LEDGER_RUN,
    ROLL_UP,
    RANKING,
    STATEMENT,
    RECOUNT,
    /** The rest of a replica's state. */
    CHECKPOINT,
    /** Anything in memory that made its replica fail, and that a replay made anew. */
    MEMORY,
    /** Any file, whose bytes changed on the disk. */
    DAMAGED_FILE;

    /** As operators see it. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
