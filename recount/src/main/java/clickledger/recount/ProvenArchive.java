package clickledger.recount;

import clickledger.recount.SegmentFiles.Kind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;

/** One click shard's archive. It hands out no file before it has checked its hash, and remembers which it gave. */
final class ProvenArchive {
    private record Contents(long rows, long positionsHash, long firstStampMs, long lastStampMs) {
        private static final long PRIME = 2_147_483_647;

        /** What {@code positions.sql} must find. */
        static Contents claimedBy(SegmentFiles segment) {
            long positionsHash = LongStream.range(segment.firstPosition(), segment.endPosition())
                    .map(position -> position % PRIME)
                    .map(residue -> residue * residue % PRIME * residue % PRIME)
                    .sum();
            return new Contents(segment.rows(), positionsHash, segment.firstStampMs(), segment.lastStampMs());
        }

        Contents plus(Contents other) {
            return new Contents(
                    rows + other.rows,
                    positionsHash + other.positionsHash,
                    Math.min(firstStampMs, other.firstStampMs),
                    Math.max(lastStampMs, other.lastStampMs));
        }
    }

    private final Function<String, Path> locate;
    private final SortedMap<String, String> hashesRead = new TreeMap<>();
    private final Set<Long> provenWhole = new HashSet<>();
    private List<SegmentFiles> segments = List.of();

    ProvenArchive(Function<String, Path> locate) {
        this.locate = locate;
    }

    /** Takes a later state of the manifest. */
    void update(List<SegmentFiles> manifest) {
        segments = manifest;
    }

    /** The segments that have a file of this kind and may hold stamps of the range, both ends included. */
    List<SegmentFiles> overlapping(Kind kind, long firstMs, long lastMs) {
        return segments.stream()
                .filter(segment -> segment.file(kind) != null && segment.overlaps(firstMs, lastMs))
                .toList();
    }

    /** SQL for the rows of one kind in the given segments. */
    String table(Kind kind, Collection<SegmentFiles> of) {
        List<Path> paths = new ArrayList<>();
        for (SegmentFiles segment : of) {
            SegmentFiles.File file = segment.file(kind);
            if (file != null) {
                Path path = locate.apply(file.name());
                if (!hashesRead.containsKey(file.name())) {
                    Hashing.check(path, file.sha256());
                    hashesRead.put(file.name(), file.sha256());
                }
                paths.add(path);
            }
        }
        return paths.isEmpty() ? kind.noRows() : Database.parquet(paths);
    }

    /**
     * Proves that the segments with stamps in the range follow each other, and that their files hold each of their
     * positions once. Older segments were proven so for their own period, and their hashes show them unchanged.
     */
    void proveWhole(Database database, long firstMs, long lastMs) {
        List<SegmentFiles> own = segments.stream()
                .filter(segment -> segment.overlaps(firstMs, lastMs))
                .toList();
        SegmentFiles.requireConsecutive(own);
        List<SegmentFiles> unproven = own.stream()
                .filter(segment -> !provenWhole.contains(segment.number()))
                .toList();
        if (!unproven.isEmpty()) {
            provePositions(database, unproven);
            unproven.forEach(segment -> provenWhole.add(segment.number()));
        }
    }

    /** The SHA-256 of every file that was handed out, by name. */
    SortedMap<String, String> hashesRead() {
        return hashesRead;
    }

    private void provePositions(Database database, List<SegmentFiles> of) {
        Map<Long, Contents> held = new HashMap<>();
        for (Kind kind : Kind.values()) {
            List<SegmentFiles> having =
                    of.stream().filter(segment -> segment.file(kind) != null).toList();
            if (!having.isEmpty()) {
                database.set("rows", table(kind, having));
                database.query(
                        Database.script("positions"),
                        row -> held.merge(
                                having.get(row.getInt(1)).number(),
                                new Contents(row.getLong(2), row.getLong(3), row.getLong(4), row.getLong(5)),
                                Contents::plus));
            }
        }
        for (SegmentFiles segment : of) {
            if (!Contents.claimedBy(segment).equals(held.get(segment.number()))) {
                throw segment.broken(
                        "belongs to a segment that doesn't hold exactly the positions " + segment.firstPosition()
                                + " to " + (segment.endPosition() - 1) + ", stamped " + segment.firstStampMs() + " to "
                                + segment.lastStampMs());
            }
        }
    }
}
