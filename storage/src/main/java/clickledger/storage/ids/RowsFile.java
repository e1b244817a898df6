package clickledger.storage.ids;

import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.io.CheckedFile;

/** A segment's rows as release 0.1.0 stored them beside the archive. Only those that it had not archived are read. */
record RowsFile(SegmentInfo info, CheckedFile file) implements RawSegment {
    private static final int HEADER_INTS = 2;

    @Override
    public void scan(Visitor visitor) {
        int[] header = Formats.readInts(file, 0, HEADER_INTS);
        Formats.requireVersion(header[0], file.ref().name());
        long lastOffsetAt = (long) (HEADER_INTS + header[1]) * Integer.BYTES;
        int rowsBytes = Formats.readInts(file, lastOffsetAt, 1)[0];
        long rowsStart = lastOffsetAt + Integer.BYTES;
        byte[] sources = file.read(rowsStart + rowsBytes, (int) (file.length() - rowsStart - rowsBytes));
        new SegmentCursor(file.read(rowsStart, rowsBytes), 0, rowsBytes)
                .scan(info.firstPosition(), new SourceDictionary.Packed(sources, sources.length).unpack(), visitor);
    }
}
