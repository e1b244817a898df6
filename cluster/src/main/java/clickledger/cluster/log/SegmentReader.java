package clickledger.cluster.log;

import java.io.IOException;

/** Reads the files of a log that nobody writes, in the order of their numbers. That tells which can only be spares. */
final class SegmentReader {
    private long lastSpare = Long.MIN_VALUE;

    Segment.Content read(Segment next) throws IOException {
        Segment.Content content = next.readAll(next.number == lastSpare + 1);
        if (content.isUnused() && content.scan().tail() != SegmentScan.Tail.DAMAGED) {
            lastSpare = next.number;
        }
        return content;
    }
}
