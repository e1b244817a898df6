package clickledger.storage.verdicts;

import clickledger.core.io.ByteReader;
import clickledger.core.io.ByteWriter;
import clickledger.core.model.ClickIds;
import com.dynatrace.hash4j.hashing.Hasher64;
import java.util.Arrays;
import java.util.Comparator;

/** One id's value. It is stored as the packed id, the waiting stamp, the value's length and the value. */
record Item(long hash, byte[] packedId, long waitingSinceMs, byte[] value) {
    /** The order of a run. */
    static final Comparator<Item> ORDER =
            (a, b) -> a.hash == b.hash ? Arrays.compare(a.packedId, b.packedId) : Long.compareUnsigned(a.hash, b.hash);

    void write(ByteWriter out) {
        out.write(packedId, 0, packedId.length);
        out.writeSigned(waitingSinceMs);
        out.writeUnsigned(value.length);
        out.write(value, 0, value.length);
    }

    static Item read(ByteReader in, Hasher64 hasher) {
        byte[] packedId = in.readBytes(ClickIds.packedLength(in.array(), in.position()));
        long waitingSinceMs = in.readSigned();
        return new Item(
                hasher.hashBytesToLong(packedId), packedId, waitingSinceMs, in.readBytes((int) in.readUnsigned()));
    }
}
