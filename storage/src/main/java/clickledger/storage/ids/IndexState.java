package clickledger.storage.ids;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.IdCheckpoint;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.FormatVersion;
import clickledger.core.replica.Derived;
import clickledger.core.replica.StateDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The index's checkpoint state. It is packed by hand, since a busy shard has 40,000 segments.
 */
record IndexState(Borders borders, long nextPosition, List<Segment> segments) {
    static final IndexState EMPTY = new IndexState(new Borders(0, 0), 0, List.of());

    private static final int FORMAT = 2;

    /** Above a locator's size lies how often it was mended, which gives its name. */
    private static final int SIZE_BITS = 40;

    /** Added to a segment's number of verdicts if the event times of its backfilled rows follow its stamps. */
    private static final long BACKFILLED = 1L << Integer.SIZE;

    /** Two segment numbers, in rising order: the first that is kept, and the first in the horizon. */
    record Borders(long firstKept, long firstLive) {}

    /** Of a state that {@link #write} gave. */
    static long firstKeptOf(byte[] state) {
        ByteReader in = new ByteReader(state);
        in.readUnsigned();
        return in.readUnsigned();
    }

    static IndexState decode(byte[] state, FileStore store, ArchivedRows archive) {
        Stored stored = Stored.parse(state);
        return new IndexState(
                stored.borders(),
                stored.nextPosition(),
                stored.lines().stream()
                        .map(line -> new Segment(store, archive, line.info(), line.newIds(), line.locator()))
                        .toList());
    }

    /** Each replica mends its locators when it gets to it, so a mended one is not compared. */
    static List<StateDigest> digests(byte[] state) {
        Stored stored = Stored.parse(state);
        List<StoredSegment> unmended = stored.lines().stream()
                .filter(line -> Formats.mendsOf(line.locator().name()) == 0)
                .toList();
        long open = stored.borders().firstKept() + stored.lines().size();
        return Stream.concat(
                        StateDigest.ofNewest(
                                Derived.ID_INDEX,
                                unmended,
                                line -> line.locator().name()),
                        Stream.of(StateDigest.ofPart(
                                Derived.ID_INDEX, "the first position of segment " + open, stored.nextPosition())))
                .toList();
    }

    static long nextPositionOf(byte[] state) {
        return Stored.parse(state).nextPosition();
    }

    static List<FileRef> files(byte[] state) {
        return Stored.parse(state).lines().stream().map(StoredSegment::locator).toList();
    }

    static List<FileRef> filesBefore(byte[] state, long stampMs) {
        Stored stored = Stored.parse(state);
        return stored.lines().stream()
                .filter(line -> line.info().number() < stored.borders().firstLive()
                        && line.info().lastStampMs() < stampMs)
                .map(StoredSegment::locator)
                .toList();
    }

    private record StoredSegment(SegmentInfo info, int newIds, FileRef locator) {}

    private record Stored(Borders borders, long nextPosition, List<StoredSegment> lines) {
        static Stored parse(byte[] state) {
            ByteReader in = new ByteReader(state);
            FormatVersion.require("the id index's checkpoint", in.readUnsigned(), FORMAT);
            long firstKept = in.readUnsigned();
            Borders borders = new Borders(firstKept, in.readUnsigned());
            long nextPosition = in.readUnsigned();
            List<StoredSegment> lines = new ArrayList<>();
            for (long number = firstKept; in.hasMore(); number++) {
                SegmentInfo info = readInfo(in, number);
                lines.add(new StoredSegment(info, (int) in.readUnsigned(), readLocator(in, number)));
            }
            return new Stored(borders, nextPosition, lines);
        }
    }

    /** Writes the locators that are still unwritten. */
    IdCheckpoint write() {
        ByteWriter out = new ByteWriter(64);
        out.writeUnsigned(FORMAT);
        out.writeUnsigned(borders.firstKept());
        out.writeUnsigned(borders.firstLive());
        out.writeUnsigned(nextPosition);
        List<FileRef> named = new ArrayList<>();
        for (Segment segment : segments) {
            SegmentInfo info = segment.info();
            FileRef locator = segment.writeLocator();
            out.writeUnsigned(info.firstPosition());
            out.writeUnsigned(info.attempts());
            out.writeUnsigned(info.verdicts() + (info.backfilled() == null ? 0 : BACKFILLED));
            out.writeUnsigned(info.firstStampMs());
            out.writeUnsigned(info.lastStampMs());
            if (info.backfilled() != null) {
                out.writeSigned(info.backfilled().earliestMs());
                out.writeSigned(info.backfilled().latestMs());
            }
            out.writeUnsigned(segment.newIds());
            out.writeUnsigned(locator.sizeBytes() | (long) Formats.mendsOf(locator.name()) << SIZE_BITS);
            out.writeSigned(locator.crc32c());
            named.add(locator);
        }
        return new IdCheckpoint(out.toArray(), List.copyOf(named));
    }

    private static SegmentInfo readInfo(ByteReader in, long number) {
        long firstPosition = in.readUnsigned();
        int attempts = (int) in.readUnsigned();
        long verdicts = in.readUnsigned();
        return new SegmentInfo(
                number,
                firstPosition,
                attempts,
                (int) verdicts,
                in.readUnsigned(),
                in.readUnsigned(),
                verdicts < BACKFILLED ? null : new SegmentInfo.Backfilled(in.readSigned(), in.readSigned()));
    }

    private static FileRef readLocator(ByteReader in, long segment) {
        long sized = in.readUnsigned();
        return new FileRef(
                Formats.locatorName(segment, (int) (sized >>> SIZE_BITS)), sized & ((1L << SIZE_BITS) - 1), (int)
                        in.readSigned());
    }
}
