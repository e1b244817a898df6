package clickledger.cluster.log;

import java.io.IOException;

/** Reads the files of a log that nobody writes, in the order of their numbers. That tells which can only be spares. */
final class LogSegmentReader {
    private long lastSpare = Long.MIN_VALUE;

    LogSegment.Content read(LogSegment next) throws IOException {
        LogSegment.Content content = next.readAll(next.number == lastSpare + 1);
        if (content.isUnused() && content.scan().tail() != SegmentScan.Tail.DAMAGED) {
            lastSpare = next.number;
        }
        return content;
    }
}
