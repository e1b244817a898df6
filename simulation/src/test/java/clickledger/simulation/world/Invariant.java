package clickledger.simulation.world;

/** What every schedule must keep. The first five are the product's promises. */
public enum Invariant {
    /** What was confirmed is in the archive with its stamp, and what was refused as not stored is not. */
    CONFIRMED_IS_KEPT,

    /** Answers and totals are those that the rules give for the archive's rows. */
    COUNTED_EXACTLY_ONCE,

    /** Revisions are gapless, add up and never go negative, and whatever a reader saw stays in the ledger. */
    REVISIONS_ARE_ONLY_APPENDED,

    /** A watermark never goes back, and a read includes everything stamped before its watermark. */
    WATERMARK_IS_TRUE,

    /** A seal and its invoices bill what the rules bill to the period, and never change. */
    SEAL_IS_EXACT_AND_FINAL,
    /** Each confirmed credit has one entry, which never changes, and its id no other. */
    CREDITS_COUNT_ONCE,
    /** Each confirmed budget change is kept, versions only rise, and the pacing feed ends at what the rules leave. */
    BUDGET_CHANGES_HOLD,

    /** Positions are gapless, stamps never go back, and no segment spans a cut. */
    ARCHIVE_IS_WHOLE,

    /** A term has one leader, and all replicas apply the same entries at the same indexes. */
    ONE_HISTORY,
    /** No crash, power cut or full disk costs a replica its incarnation. */
    INTACT_DISK_IS_BELIEVED,
    /** A log that lacks a synced record never runs if its own mark survives, and never speaks to a node that holds a later one. */
    OLD_DISK_IS_REFUSED,
    /** A log's own mark is stored before it speaks, and the marks that come with letters are stored within seconds. */
    MARKS_ARE_STORED,
    /** A node never changes a first disk that it has recorded, and a list is agreed only if every founder has recorded it. */
    ONE_FOUNDING,
    /** Nothing is served by or for a machine whose successor has been heard of. */
    REPLACED_MACHINE_IS_IGNORED,
    /** A newcomer serves only once the change that admits it is complete, and no voter that answers is swapped out. */
    VOTERS_CHANGE_SAFELY,
    /** A read barrier passes only once the replica has all that any member knew to be committed before the read came. */
    READS_ARE_FRESH,
    /** The same entry gives the same result on every replica, and in the end they hold the same. */
    REPLICAS_AGREE,

    /** A durable checkpoint's files are all there, unchanged, but for damaged ones whose holders a copy has waited for. */
    CHECKPOINT_IS_WHOLE,

    /** A node that has started, and in which the status finds no fault, has all its cold files. */
    HEALTHY_IS_WHOLE,

    /** Every snapshot has all its files, also after a power cut, and a finished backup leaves none that no snapshot needs. */
    BACKUP_IS_WHOLE,
    /** A node honours a new token and no revoked one once it has been told or has had time to ask, and a restart revives none. */
    TOKENS_HOLD,
    /** Nothing throws, and no request fails but with a refusal. */
    NO_REPLICA_FAILS,

    /** A replica that is invited makes its node no less ready. */
    MOVES_KEEP_NODES_READY,

    /** Where little else is wrong, a failover, the spread of a roster, a repair and a founding each end within their bound. */
    RECOVERY_IS_PROMPT,

    /**
     * While some majority of each shard is connected, and every node reaches the rest through at most one other, clicks are confirmed and
     * watermarks move. The routes come to rest, and return once their links have healed.
     */
    BAD_LINKS_ARE_GONE_ROUND,

    /** Once the faults have healed, the status of every node finds no problem. */
    HEALED_IS_HEALTHY,

    /** By then no node has a replica, a file or a consent that the roster and its checkpoints don't explain. */
    NOTHING_IS_LEFT_OVER,

    /** Once the faults end, every request is answered, the watermark catches up and every cut period seals. */
    LIVE_AFTER_HEALING
}
