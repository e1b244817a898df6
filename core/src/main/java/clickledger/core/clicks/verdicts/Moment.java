package clickledger.core.clicks.verdicts;

/** The place and the stamp of a row in a click shard's log. */
public record Moment(long position, long stampMs) {}
