package clickledger.core.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;

/** A text within packed rows: its length, and its UTF-8. */
public final class Texts {
    private Texts() {}

    public static void write(ByteWriter rows, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        rows.writeUnsigned(bytes.length);
        rows.write(bytes, 0, bytes.length);
    }

    public static String read(ByteReader rows) {
        return new String(rows.readBytes((int) rows.readUnsigned()), UTF_8);
    }
}
