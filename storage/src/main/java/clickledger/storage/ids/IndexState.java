package clickledger.storage.ids;

import clickledger.core.ids.IdCheckpoint;
import clickledger.core.ids.SegmentInfo;
import clickledger.core.io.ByteReader;
import clickledger.core.io.ByteWriter;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.util.ArrayList;
import java.util.List;

/** The index's checkpoint state. It is packed by hand, since a busy shard has 40,000 segments. */
record IndexState(Borders borders, long nextPosition, List<Segment> segments) {
    static final IndexState EMPTY = new IndexState(new Borders(0, 0, 0), 0, List.of());

    /** Three segment numbers, in rising order: the first that is kept, that has a rows file, and in the horizon. */
    record Borders(long firstKept, long firstWithRows, long firstLive) {}

    static Borders bordersOf(byte[] state) {
        return readBorders(new ByteReader(state));
    }

    static IndexState decode(byte[] state, FileStore store) {
        ByteReader in = new ByteReader(state);
        Borders borders = readBorders(in);
        long nextPosition = in.readUnsigned();
        List<Segment> segments = new ArrayList<>();
        for (long number = borders.firstKept(); in.hasMore(); number++) {
            SegmentInfo info = new SegmentInfo(
                    number,
                    in.readUnsigned(),
                    (int) in.readUnsigned(),
                    (int) in.readUnsigned(),
                    in.readUnsigned(),
                    in.readUnsigned());
            int newIds = (int) in.readUnsigned();
            Segment.Files files = new Segment.Files(
                    readFile(in, Formats.rowsName(number)), readFile(in, Formats.locatorName(number)));
            Segment segment = new Segment(store, info, newIds, files);
            if (number < borders.firstWithRows()) {
                segment.dropRows();
            }
            segments.add(segment);
        }
        return new IndexState(borders, nextPosition, List.copyOf(segments));
    }

    /** Writes the segments that are still unwritten. */
    IdCheckpoint write() {
        ByteWriter out = new ByteWriter(64);
        out.writeUnsigned(Formats.VERSION);
        out.writeUnsigned(borders.firstKept());
        out.writeUnsigned(borders.firstWithRows());
        out.writeUnsigned(borders.firstLive());
        out.writeUnsigned(nextPosition);
        List<FileRef> named = new ArrayList<>();
        for (Segment segment : segments) {
            SegmentInfo info = segment.info();
            Segment.Files files = segment.write();
            out.writeUnsigned(info.firstPosition());
            out.writeUnsigned(info.attempts());
            out.writeUnsigned(info.verdicts());
            out.writeUnsigned(info.firstStampMs());
            out.writeUnsigned(info.lastStampMs());
            out.writeUnsigned(segment.newIds());
            writeFile(out, files.rows());
            writeFile(out, files.locator());
            if (info.number() >= borders.firstWithRows()) {
                named.add(files.rows());
            }
            named.add(files.locator());
        }
        return new IdCheckpoint(out.toArray(), List.copyOf(named));
    }

    private static Borders readBorders(ByteReader in) {
        Formats.requireVersion(in.readUnsigned(), "the id index's checkpoint");
        return new Borders(in.readUnsigned(), in.readUnsigned(), in.readUnsigned());
    }

    private static void writeFile(ByteWriter out, FileRef file) {
        out.writeUnsigned(file.sizeBytes());
        out.writeSigned(file.crc32c());
    }

    private static FileRef readFile(ByteReader in, String name) {
        return new FileRef(name, in.readUnsigned(), (int) in.readSigned());
    }
}
