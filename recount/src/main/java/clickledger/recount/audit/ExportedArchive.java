package clickledger.recount.audit;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.Database;
import clickledger.recount.Hashing;
import clickledger.recount.SegmentFiles;
import clickledger.recount.ShardShare;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Rebuilds one click shard's manifest from the exported files themselves, so that nothing but the seal is believed. */
final class ExportedArchive {
    private ExportedArchive() {}

    static List<SegmentFiles> segments(Export export, int shard, Database database) {
        String folder = Export.clickFolder(shard);
        SortedMap<String, String> hashes = export.under(folder);
        SealedPeriod.ClickShard sealed = export.seal().clickShards().get(shard);
        sealed.carriedFiles().forEach(file -> hashes.remove(file.name()));
        Stream.ofNullable(sealed.sources()).flatMap(List::stream).forEach(file -> hashes.remove(file.name()));
        if (!Hashing.of(Hashing.list(hashes)).equals(sealed.filesSha256())) {
            throw new BrokenArchiveException(
                    folder, "doesn't hold the " + sealed.files() + " files that the seal names");
        }
        if (hashes.isEmpty()) {
            return List.of();
        }
        List<String> names = List.copyOf(hashes.keySet());
        Set<String> stems = new HashSet<>();
        ShardShare share = export.seal().clickShare(shard);
        String storers = share.handOvers().stream()
                .map(handOver -> "|" + handOver.parent())
                .collect(Collectors.joining("", "(" + shard, ")"));
        for (String name : names) {
            boolean named = name.matches("(attempts|verdicts)-click-" + storers + "-\\d{10}-[0-9a-f]+\\.parquet");
            if (!named || !stems.add(stem(name))) {
                throw new BrokenArchiveException(folder + name, "is not named like a file of the archive");
            }
        }
        database.set(
                "rows",
                Database.parquet(
                        names.stream().map(name -> export.path(folder + name)).toList()));
        SortedMap<Long, SegmentFiles> segments = new TreeMap<>();
        database.query("""
                SELECT file_index, min(position), max(position) + 1, min(stamp_ms), max(stamp_ms)
                FROM ${rows} GROUP BY file_index
                """, row -> {
            String name = names.get(row.getInt(1));
            SegmentFiles.File file = new SegmentFiles.File(folder + name, Objects.requireNonNull(hashes.get(name)));
            boolean attempts = name.startsWith("attempts");
            SegmentFiles half = new SegmentFiles(
                    Long.parseLong(stem(name).substring(stem(name).lastIndexOf('-') + 1)),
                    row.getLong(2),
                    row.getLong(3),
                    row.getLong(4),
                    row.getLong(5),
                    attempts ? file : null,
                    attempts ? null : file);
            segments.merge(half.number(), half, ExportedArchive::join);
        });
        SegmentFiles last = segments.lastEntry().getValue();
        if (last.lastStampMs() >= Math.max(export.seal().borders().firstStampMs(), share.fromMs())
                && last.endPosition() != sealed.cutPosition()) {
            throw new BrokenArchiveException(
                    folder, "ends at position " + last.endPosition() + ", but its cut is at " + sealed.cutPosition());
        }
        return List.copyOf(segments.values());
    }

    /** A file's name without its hash, which leaves the kind, the shard and the segment. */
    static String stem(String name) {
        return name.substring(0, name.lastIndexOf('-'));
    }

    static SegmentFiles join(SegmentFiles one, SegmentFiles other) {
        return new SegmentFiles(
                one.number(),
                Math.min(one.firstPosition(), other.firstPosition()),
                Math.max(one.endPosition(), other.endPosition()),
                Math.min(one.firstStampMs(), other.firstStampMs()),
                Math.max(one.lastStampMs(), other.lastStampMs()),
                one.attempts() == null ? other.attempts() : one.attempts(),
                one.verdicts() == null ? other.verdicts() : one.verdicts());
    }
}
