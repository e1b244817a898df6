package clickledger.cluster.raft;

/**
 * What Raft needs to know of a checkpoint in order to drop the log up to it.
 *
 * @param configuration the last entry at or before {@code index} that names the voters, as Ratis encodes it
 */
public record LogBase(long term, long index, byte[] configuration) {}
