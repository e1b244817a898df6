package clickledger.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A dictionary page: each text behind its length. The header's count of them has no checksum, so it isn't used. */
final class Dictionary {
    private final byte[] bytes;
    private final IntArrayList starts = IntArrayList.of(0);

    /** @param bytes padded as {@link DeltaReader} needs */
    Dictionary(byte[] bytes) {
        this.bytes = bytes;
        ByteBuffer lengths = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = 0; at < bytes.length - DeltaReader.PADDING_BYTES; ) {
            at += Integer.BYTES + lengths.getInt(at);
            starts.add(at);
        }
    }

    String text(int entry) {
        int start = starts.getInt(entry) + Integer.BYTES;
        return new String(bytes, start, starts.getInt(entry + 1) - start, UTF_8);
    }
}
