package clickledger.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.ByteReader;
import clickledger.blocks.Digests;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A dictionary page: each text behind its length. */
final class Dictionary implements DataPage.Entries {
    private final byte[] bytes;
    private final IntArrayList starts = IntArrayList.of(0);

    private long @Nullable [] codes;
    private @Nullable String @Nullable [] strings;

    /** It takes the whole array from its start. */
    Dictionary(ByteReader content) {
        bytes = content.array();
        ByteBuffer lengths = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = 0; at < content.remaining(); ) {
            at += Integer.BYTES + lengths.getInt(at);
            starts.add(at);
        }
    }

    int size() {
        return starts.size() - 1;
    }

    @Override
    public long code(long wanted) {
        if (codes == null) {
            codes = IntStream.range(0, size())
                    .mapToLong(entry -> this.<Long>text(entry, Digests::code))
                    .toArray();
        }
        return codes[(int) wanted];
    }

    /** Rows of one entry share a string, and so its hash. */
    String string(int entry) {
        if (strings == null) {
            strings = new String[size()];
        }
        String known = strings[entry];
        if (known == null) {
            known = text(entry, (utf8, offset, length) -> new String(utf8, offset, length, UTF_8));
            strings[entry] = known;
        }
        return known;
    }

    <T> T text(int entry, DataPage.Text<T> as) {
        int start = starts.getInt(entry) + Integer.BYTES;
        return as.of(bytes, start, starts.getInt(entry + 1) - start);
    }
}
