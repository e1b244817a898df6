package clickledger.cluster.log;

/**
 * What a log's new segments are like.
 *
 * @param inSectors whether they are in {@link Sectors}. Only a log that is {@link LogFolder#adopt adopted} is plain, since its mark
 *     counts its entries and would count the fillers too
 */
public record LogLayout(int segmentBytes, boolean inSectors) {}
