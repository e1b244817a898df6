package clickledger.storage.ids;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Reads one saved stripe of a fingerprint table, from its start on. The file is a header and then each part, all as sections: a
 * length, the bytes, and a CRC-32C of all sections' bytes so far. So no part passes with another file's header, or in another's place.
 */
final class StripeFile {
    /** Raise it with any change to a table's layout or hashing. Files of another version are built again. */
    private static final int VERSION = 1;

    private static final int HEADER_BYTES = 4 * Integer.BYTES + Long.BYTES;

    private final FileStore store;
    private final String name;
    private final CRC32C checksum = new CRC32C();
    private final Coverage coverage;
    private final int partCount;
    private byte[] buffer = new byte[Integer.BYTES];
    private long position;

    /** @throws DamagedFileException unless the header is sound, and that stripe's */
    StripeFile(FileStore store, HashRange stripe) {
        this.store = store;
        name = Formats.stripeName(stripe);
        ByteBuffer header = nextSection();
        if (header.remaining() < HEADER_BYTES
                || header.getInt() != VERSION
                || !readRange(header).equals(stripe)) {
            throw new DamagedFileException(name, "it is of another version or stripe");
        }
        partCount = header.getInt();
        coverage = new Coverage(header.getLong(), new long[header.remaining() / Long.BYTES]);
        header.asLongBuffer().get(coverage.digests());
    }

    /** Copies parts that have all taken in just those segments. */
    static List<byte[]> sectionsOf(HashRange stripe, Coverage coverage, List<TablePart> parts) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES + coverage.digests().length * Long.BYTES);
        writeRange(header.putInt(VERSION), stripe).putInt(parts.size()).putLong(coverage.first());
        header.asLongBuffer().put(coverage.digests());
        List<byte[]> sections = new ArrayList<>(List.of(header.array()));
        for (TablePart part : parts) {
            ByteBuffer section = ByteBuffer.allocate(2 * Integer.BYTES + part.table.imageBytes());
            part.table.writeImage(writeRange(section, part.range));
            sections.add(section.array());
        }
        return sections;
    }

    /** Returns the file's size. */
    static long write(FileStore store, HashRange stripe, List<byte[]> sections) {
        CRC32C soFar = new CRC32C();
        try (FileStore.Sink sink = store.create(Formats.stripeName(stripe))) {
            for (byte[] section : sections) {
                soFar.update(section);
                sink.write(ByteBuffer.allocate(Integer.BYTES)
                        .putInt(section.length)
                        .array());
                sink.write(section);
                sink.write(ByteBuffer.allocate(Integer.BYTES)
                        .putInt((int) soFar.getValue())
                        .array());
            }
            return sink.finish().sizeBytes();
        }
    }

    Coverage coverage() {
        return coverage;
    }

    /** The caller frees what was added, also if this throws. */
    void readParts(List<TablePart> into) {
        for (int i = 0; i < partCount; i++) {
            ByteBuffer section = nextSection();
            HashRange range = readRange(section);
            into.add(new TablePart(range, CuckooTable.ofImage(range.depth(), section), coverage.end()));
        }
    }

    /** It holds until the next call. */
    private ByteBuffer nextSection() {
        int length = intAt(position);
        if (length < 0) {
            throw new DamagedFileException(name, "a section's length is negative");
        }
        // First, so that a damaged length takes no more memory than the file has bytes.
        int expected = intAt(position + Integer.BYTES + length);
        buffer = ByteArrays.grow(buffer, length, 0);
        store.read(name, position + Integer.BYTES, buffer, 0, length);
        checksum.update(buffer, 0, length);
        if ((int) checksum.getValue() != expected) {
            throw new DamagedFileException(name, "the section at byte " + position + " fails its checksum");
        }
        position += length + 2L * Integer.BYTES;
        return ByteBuffer.wrap(buffer, 0, length);
    }

    private int intAt(long at) {
        store.read(name, at, buffer, 0, Integer.BYTES);
        return ByteBuffer.wrap(buffer).getInt();
    }

    private static ByteBuffer writeRange(ByteBuffer out, HashRange range) {
        return out.putInt(range.depth()).putInt(range.prefix());
    }

    private static HashRange readRange(ByteBuffer in) {
        return new HashRange(in.getInt(), in.getInt());
    }
}
