package clickledger.cluster.group;

/**
 * What a leader must know of a replica besides its log.
 *
 * @param pastCopying whether it has had all the files, or has stood still for long. If it stores nothing then, it is sick, and not just
 *     busy with its first copy.
 * @param readsSlowly whether it should lead only for want of another. An earlier release says neither of these, and ignores them
 */
public record Fitness(boolean fitToLead, boolean diskLow, boolean pastCopying, boolean readsSlowly) {}
