package clickledger.core.model;

import java.util.List;

/**
 * Where a restore took the ledger up. The old cluster may have given the later publishes' revision numbers to other figures.
 *
 * @param series of the cluster that the restore made
 * @param lastPublishes each ledger shard's in the snapshot, in order of id
 */
public record Restoration(String series, List<Long> lastPublishes) {}
