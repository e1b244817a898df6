package clickledger.storage.runs;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FormatVersion;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A checked file that ends with some small sections, their lengths, their count and the format's version. The sections
 * are read on first use and given up when memory is short, so a file that nobody reads costs none.
 */
final class SectionedFile {
    private static final int VERSION = 1;
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    private final CheckedFile file;
    private volatile SoftReference<byte[][]> sections = new SoftReference<>(null);

    SectionedFile(CheckedFile file) {
        this.file = file;
    }

    static FileRef finish(CheckedFile.Writer file, List<byte[]> sections) {
        ByteBuffer trailer = ByteBuffer.allocate(sections.size() * Integer.BYTES + TRAILER_BYTES);
        for (byte[] section : sections) {
            file.write(section);
            trailer.putInt(section.length);
        }
        file.write(trailer.putInt(sections.size()).putInt(VERSION).array());
        return file.finish();
    }

    CheckedFile file() {
        return file;
    }

    byte[] section(int number) {
        return loaded()[number];
    }

    boolean hasSection(int number) {
        return number < loaded().length;
    }

    private byte[][] loaded() {
        byte[][] loaded = sections.get();
        if (loaded == null) {
            loaded = load();
            sections = new SoftReference<>(loaded);
        }
        return loaded;
    }

    /** Opens the table whose index of pages is that section. */
    TableCursor table(int section) {
        return new TableCursor(file, new KeyIndex(section(section)));
    }

    private byte[][] load() {
        long end = file.length() - TRAILER_BYTES;
        ByteBuffer trailer = ByteBuffer.wrap(file.read(end, TRAILER_BYTES));
        int count = trailer.getInt();
        int version = trailer.getInt();
        FormatVersion.require(file.ref().name(), version, VERSION);
        end -= (long) count * Integer.BYTES;
        ByteBuffer lengths = ByteBuffer.wrap(file.read(end, count * Integer.BYTES));
        byte[][] loaded = new byte[count][];
        for (int number = count - 1; number >= 0; number--) {
            int length = lengths.getInt(number * Integer.BYTES);
            end -= length;
            loaded[number] = file.read(end, length);
        }
        return loaded;
    }
}
