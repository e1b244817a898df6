package clickledger.core.clicks.archive;

/**
 * The digests of one segment's rows, which tie its files to the log. Each is a wrapping sum over all values, weighted by
 * their rows' positions, so it adds up in any order and from any encoding. {@link clickledger.blocks.Digests} has those of the values.
 */
public record RowsDigest(long attempts, long verdicts) {}
