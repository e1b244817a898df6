package clickledger.core.clicks;

import clickledger.core.io.Format;
import clickledger.core.io.Packed;
import clickledger.core.model.VarintRows;
import clickledger.core.replica.Request;

/** {@link StoreAttempts} as a gateway sends it until {@link clickledger.core.io.FormatGate#COLUMNS} opens. */
@Format("click.store-attempts")
public record StoreVarintRows(byte[] rows, int count) implements Request<Stored>, Packed {
    StoreVarintRows(Packed.In in) {
        this(in.readBytes(), in.readInt());
    }

    public StoreAttempts asColumns() {
        return new StoreAttempts(VarintRows.toBlocks(rows, 0), count);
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
