package clickledger.cluster.net;

/** What a replica does with its log. Every replica votes, stores the log, and holds all of its shard's files. */
public enum Duty {
    /** It applies the entries, so it can lead and confirm what the leader makes. */
    COMPUTING,
    /** It applies the entries and confirms, but can't lead until it has built its table of ids. */
    BUILDING,
    /** It has been storing, and now replays the log from its checkpoint. */
    WARMING,
    /** It copies the checkpoints that the others have confirmed. */
    STORING
}
