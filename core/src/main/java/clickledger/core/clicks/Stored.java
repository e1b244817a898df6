package clickledger.core.clicks;

import clickledger.core.io.Format;
import clickledger.core.io.Packed;
import clickledger.core.model.ItemStatus;

/**
 * What became of stored attempts or verdicts. They all have the same stamp.
 *
 * @param statuses one {@link ItemStatus#code} for each item, in the request's order
 */
@Format("click.stored")
public record Stored(long stampMs, byte[] statuses) implements Packed {
    /** For the sender of an item that is {@link ItemStatus#EARLY}. */
    public static final String WHY_EARLY =
            "an event_time is over 5 min ahead of the cluster time, which is behind the machines' clocks;"
                    + " send it again, and have an operator run: clickledger clock";

    Stored(Packed.In in) {
        this(in.fields().readSigned(), in.readBytes());
    }

    @Override
    public void pack(Packed.Out out) {
        out.fields().writeSigned(stampMs);
        out.writeBytes(statuses);
    }

    public ItemStatus status(int index) {
        return ItemStatus.of(statuses[index]);
    }
}
