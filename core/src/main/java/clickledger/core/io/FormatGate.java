package clickledger.core.io;

/**
 * Everything that waits for the end of an upgrade, with the {@link FormatVersion} that brings it. A closed gate may refuse
 * a request or choose an encoding. It never chooses older rules.
 */
public enum FormatGate {
    // Consensus
    /** A member in doubt asks for a testimony in one request. Otherwise it pieces one together from older ones. */
    TESTIMONY(3),
    /** A log's files have a trailer in each sector, and are written over once they are trimmed. */
    RECYCLED_LOGS(3),
    /** A node tells what it has of a shard without starting a replica of it. */
    SEARCH_FOR_LOGS(4),
    /** An operator's word names the run of the node that it is for. */
    WORD_FOR_ONE_RUN(4),
    /** Nodes pass on the marks of a shard's voters, and a newcomer shows that it holds them. */
    PASSED_MARKS(4),

    // A replica's life
    /** The requests about rows that are set aside. */
    SET_ASIDE(3),
    /** Replicas beyond those that must compute only store the log. */
    STORING_REPLICAS(3),
    /** A replica that asks for a checkpoint says that it can't start without one, and one whose starts fail says that. */
    CHECKPOINT_FOR_START(4),

    // The nodes and their shards
    /** A new node may skip ids that a lost history gave out. */
    SKIPPED_NODE_IDS(3),
    /** Only a cluster that was created with it has an admin folder which knows whether it was founded. */
    FOUNDING_BY_COMMAND(3),
    /** The founders of a restored cluster tell which shards they have, and it is not founded without them. */
    RESTORED_FOUNDERS(4),
    /** A click shard may hand part of its keys over to a new one. */
    HAND_OVER(3),

    /** A new click shard's seed goes by file. Until then only one that no log entry could hold does. */
    SEED_FILE(4),
    /** One change adds several nodes. */
    SEVERAL_NEW_NODES(3),
    /** Nodes tell how their disks are used. Until then a plan takes each to have room. */
    DISK_USE(3),
    /** Nodes probe each other, and say when they are to be avoided. A node may be drained with no spare one. */
    AVOIDED_NODES(3),

    // The click's path

    /** Attempts travel and are logged as columns. Until then they are translated to rows. */
    COLUMNS(3),

    /** New archive files may have dictionaries of ads and advertisers. */
    ARCHIVE_FORMAT_4(3),

    /** Backfilled attempts, their preview, and rules on a backfill's name. */
    BACKFILL(3),

    /** Every click shard tells the rules of a backfill. Until then the gateway does so too. */
    NOTICE_BY_SHARD(4),

    /** A leader logs the clicks of the duplicates that voids wait for. Until then each replica searches for them. */
    LOGGED_LINKS(4),

    /** A leader leaves out the attempts whose ids it has yet to read. Until then it refuses their whole message. */
    UNREAD_ATTEMPTS(4),

    // Reads of the ledger
    /** The read of a day's spend, and the role for it. */
    SPEND(3),
    /** The feed may begin at a time. */
    FEED_SINCE(3),
    /** A cursor of the feed, of spend or of ads has a digest of its last publish, by which a lost history's is refused. */
    MARKED_CURSORS(4),
    /** Counts by month or in another zone, and ads by day. */
    CALENDAR_READS(3),
    /** A period's running total, and what has changed after its seal. */
    PERIOD_READS(3),

    // Cluster time
    /** A heartbeat says that its node could not have clicks stored. Until then only that node stops pulling the time. */
    FAILED_CLICKS_ARE_TOLD(4),

    // Verdicts and rules
    /** Reads tell the state of each void, and which raw clicks are void. Until then they answer null. */
    VOID_STATES(3),
    /** One request reads the verdicts on many click ids. */
    VERDICT_LOOKUP(3),
    /** One request finds the clicks that many voids would name. */
    CLICK_LOOKUP(3),

    /** Such a request may give each void's advertiser. */
    LOOKUP_BY_ADVERTISER(4),
    /** A shard that has lost its notes of missed retractions says so. Until then it answers as if it had one. */
    LOST_MISSES(4),
    /** A rule's preview puts each click under the period that bills it. Until then that is the click's own day. */
    PREVIEW_BY_BILLING_PERIOD(4),
    /** A new rule's verdict ids have a salt, by which click shards count the voids that senders withdraw. */
    RULE_SALT(3),
    /** A rule voids a click again, with another verdict id, if it has withdrawn its first void itself. */
    RULE_ROUNDS(4),
    /** A rule's retraction may give reasons. */
    RETRACTION_REASONS(3),

    // Credits and charges
    /** Credits, their role, and the entry that cuts them before each seal. */
    CREDITS(3),
    /** A credit that a leader has entered twice is reversed. Until then its period waits. */
    REVERSED_REPEATS(4),

    // Sealing and comparing replicas
    /** A seal names a table by source, and its carried attempts have their source. A preview can be by source. */
    SOURCES(3),
    /** A recount borrows an index that it can't make, and a second opinion says that it must not. */
    BORROWED_INDEXES(4),
    /** A replica notes in its folder which files it has from others. */
    COPIES_ARE_NOTED(4),

    // Files, backups and tokens
    /** Old files may leave the replicas for two buckets. */
    OFFLOAD(3),
    /** Offloading goes on without a file that all replicas have lost. An older node would forget that no bucket has it. */
    OFFLOAD_PAST_LOST(4),
    /** A token may expire. An older node would honour it for ever. */
    EXPIRING_TOKENS(3),
    /** A node tells which authorities it trusts, and why it refuses renewed certificates. */
    CERTIFICATES_IN_USE(3),
    /** A replica keeps a checkpoint's files while a backup copies them. */
    LEASED_FILES(4),
    /** In a bucket, the name of a file that may be pruned ends with the number of the snapshot that brought it. */
    NUMBERED_BACKUP_FILES(4),
    /** A node ends its backup though the control shard's lead moves, and tells the next leader so. Until then it gives the backup up. */
    BACKUP_OUTLASTS_LEAD(4),
    /** The role for backups, and the request for a node's report on them. */
    BACKUP_TO_BUCKET(3);

    private final int since;

    FormatGate(int since) {
        this.since = since;
    }

    public boolean isOpenAt(int formatVersion) {
        return formatVersion >= since;
    }
}
