package clickledger.cluster.group;

/** What a leader must know of a replica besides its log. */
public record Fitness(boolean fitToLead, boolean diskLow) {}
