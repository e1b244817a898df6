package clickledger.server.ingest;

import clickledger.blocks.ClickRow;
import clickledger.core.model.AttemptRows;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;

/** A field's text as UTF-8. It lies in the body where it can, since a copy costs as much as finding it does. */
final class Text {
    private static final byte[] EMPTY = {};

    private byte[] own = EMPTY;
    private byte[] array = EMPTY;
    private int offset;
    private int length;

    @SuppressWarnings("ReferenceEquality") // It is the array itself that matters.
    void set(byte[] bytes, int start, int count) {
        // Storing a reference costs the collector's barrier, and it is nearly always the same one.
        if (array != bytes) {
            array = bytes;
        }
        offset = start;
        length = count;
    }

    void setAbsent() {
        offset = 0;
        length = AttemptRows.NO_SOURCE;
    }

    /** Makes it the start of an array of its own, which the caller fills. */
    byte[] fill(int count) {
        if (own.length < count) {
            own = new byte[2 * count];
        }
        set(own, 0, count);
        return own;
    }

    boolean isPrintable() {
        return ClickRow.isPrintable(array, offset, length);
    }

    boolean isUtf8() {
        return ByteBufUtil.isText(Unpooled.wrappedBuffer(array, offset, length), StandardCharsets.UTF_8);
    }

    byte[] array() {
        return array;
    }

    int offset() {
        return offset;
    }

    int length() {
        return length;
    }
}
