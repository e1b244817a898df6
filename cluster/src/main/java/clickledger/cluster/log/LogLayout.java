package clickledger.cluster.log;

import java.util.function.BooleanSupplier;

/**
 * What a log's new segments are like.
 *
 * @param allowsSectors whether they may be in {@link Sectors}, which release 0.3.0 can't read. It is asked on any thread.
 */
public record LogLayout(int segmentBytes, BooleanSupplier allowsSectors) {}
