package clickledger.raft;

/**
 * What a member in {@link Doubt} asks every other node. It may be lost, delayed or repeated.
 *
 * @param pass tells the passes of one {@link Raft} object apart
 * @param fence the least term that a witness enters before it answers. It is zero in a survey's first pass
 */
public record Inquiry(long pass, long fence) {}
