package clickledger.cluster.group;

/**
 * What a leader must know of a replica besides its log.
 *
 * @param pastCopying whether it has had all the files, or has stood still for long. If it stores nothing then, it is sick, and not just
 *     busy with its first copy.
 * @param avoided whether it should lead only for want of another
 */
public record Fitness(boolean fitToLead, boolean diskLow, boolean pastCopying, boolean avoided) {}
