package clickledger.core.clicks;

import clickledger.core.model.ItemStatus;

/**
 * What became of stored attempts or verdicts. They all have the same stamp.
 *
 * @param statuses one {@link ItemStatus#code} for each item, in the request's order
 */
public record Stored(long stampMs, byte[] statuses) {
    public ItemStatus status(int index) {
        return ItemStatus.of(statuses[index]);
    }
}
