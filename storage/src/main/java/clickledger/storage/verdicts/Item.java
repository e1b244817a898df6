package clickledger.storage.verdicts;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.blocks.ClickIds;
import com.dynatrace.hash4j.hashing.Hasher64;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;

/**
 * One id's value, where it lies in its stored form: the packed id, the waiting stamp, the value's length and the value. So a merge
 * copies it once.
 */
record Item(long hash, long waitingSinceMs, byte[] bytes, int start, int valueStart, int end) {
    /** The order of a run. */
    static final Comparator<Item> ORDER =
            (a, b) -> a.hash == b.hash ? a.compareIds(b.bytes, b.start) : Long.compareUnsigned(a.hash, b.hash);

    static void write(byte[] packedId, long waitingSinceMs, byte[] value, ByteWriter out) {
        out.write(packedId, 0, packedId.length);
        out.writeSigned(waitingSinceMs);
        out.writeUnsigned(value.length);
        out.write(value, 0, value.length);
    }

    static Item read(ByteReader in, Hasher64 hasher) {
        int start = in.position();
        int idLength = ClickIds.packedLength(in.array(), start);
        in.seek(start + idLength);
        long waitingSinceMs = in.readSigned();
        int length = (int) in.readUnsigned();
        int valueStart = in.position();
        Objects.checkFromIndexSize(0, length, in.remaining());
        in.seek(valueStart + length);
        long hash = hasher.hashBytesToLong(in.array(), start, idLength);
        return new Item(hash, waitingSinceMs, in.array(), start, valueStart, in.position());
    }

    int sizeBytes() {
        return end - start;
    }

    byte[] value() {
        return Arrays.copyOfRange(bytes, valueStart, end);
    }

    private int compareIds(byte[] other, int at) {
        return Arrays.compare(
                bytes,
                start,
                start + ClickIds.packedLength(bytes, start),
                other,
                at,
                at + ClickIds.packedLength(other, at));
    }
}
