package clickledger.core.clicks.requests;

import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.io.Format;
import clickledger.core.io.Packed;
import clickledger.core.model.AttemptRows;
import clickledger.core.replica.Request;
import clickledger.core.replica.Ticketed;
import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * Stores attempts in their click shard's log. The answer comes once a majority has them on disk.
 *
 * @param rows well-formed {@link AttemptRows}, at most {@link #MAX_BYTES}
 * @param count how many rows there are
 * @param digest of the rows, made before they were packed
 */
@Format(value = "click.store-columns", since = 3)
public record StoreAttempts(
        byte[] rows,
        int count,
        EntryDigest digest,
        @JsonIgnore long ticket,
        @JsonIgnore boolean modest) implements Request<Stored>, Ticketed, Packed {
    public static final int MAX_BYTES = 8 << 20;

    public StoreAttempts(byte[] rows, int count, EntryDigest digest) {
        this(rows, count, digest, NONE, false);
    }

    public StoreAttempts(byte[] rows, int count) {
        this(rows, count, EntryDigest.of(new AttemptRows(rows)));
    }

    StoreAttempts(Packed.In in) {
        this(
                in.readBytes(),
                in.readInt(),
                new EntryDigest(in.fields().readSigned(), in.fields().readSigned()));
    }

    @Override
    public void pack(Packed.Out out) {
        out.writeBytes(rows);
        out.fields().writeUnsigned(count);
        out.fields().writeSigned(digest.sum());
        out.fields().writeSigned(digest.indexedSum());
    }

    @Override
    public StoreAttempts withTicket(long ticket) {
        return new StoreAttempts(rows, count, digest, ticket, modest);
    }

    @Override
    public StoreAttempts asModest() {
        return new StoreAttempts(rows, count, digest, ticket, true);
    }

    @Override
    public long contentHash() {
        return digest.sum() + digest.indexedSum();
    }

    @Override
    public Stored despiteAnotherTry(Stored answer) {
        return answer.withRejectionsInDoubt();
    }
}
