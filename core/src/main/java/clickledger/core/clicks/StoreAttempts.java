package clickledger.core.clicks;

import clickledger.core.io.Format;
import clickledger.core.io.Packed;
import clickledger.core.replica.Request;

/**
 * Stores attempts in their click shard's log. The answer comes once a majority has them on disk.
 *
 * @param rows well-formed {@link clickledger.core.model.AttemptRows}, at most {@link #MAX_BYTES}
 * @param count how many rows there are
 */
@Format("click.store-attempts")
public record StoreAttempts(byte[] rows, int count) implements Request<Stored>, Packed {
    public static final int MAX_BYTES = 8 << 20;

    StoreAttempts(Packed.In in) {
        this(in.readBytes(), in.readInt());
    }

    @Override
    public void pack(Packed.Out out) {
        out.writeBytes(rows);
        out.fields().writeUnsigned(count);
    }

    @Override
    public Stored despiteAnotherTry(Stored answer) {
        return answer.withRejectionsInDoubt();
    }
}
