package clickledger.recount.audit;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.KeyTransfer;
import clickledger.recount.SegmentFiles;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * As much of the archive as the exports so far hold between them. They must agree on the files that they share, so that
 * none bills from a rewritten past.
 */
final class KnownArchive {
    private record Copy(LocalDate period, String sha256) {}

    private final Map<String, Copy> firstCopies = new HashMap<>();
    private final Map<Integer, SortedMap<Long, SegmentFiles>> shards = new HashMap<>();

    void add(Export export, int shard, List<SegmentFiles> segments) {
        LocalDate period = export.seal().period();
        SortedMap<Long, SegmentFiles> known = shards.computeIfAbsent(shard, _ -> new TreeMap<>());
        for (KeyTransfer birth : export.seal().clickShare(shard).handOvers()) {
            if (birth.child() == shard) {
                segments(birth.parent()).stream()
                        .filter(segment -> segment.endPosition() <= birth.position())
                        .forEach(inherited -> known.merge(inherited.number(), inherited, ExportedArchive::join));
            }
        }
        for (SegmentFiles segment : segments) {
            for (SegmentFiles.File file : segment.files()) {
                // Without its folder, since an inherited file is in its storer's too.
                String name = file.name().substring(file.name().indexOf('/') + 1);
                Copy first = firstCopies.putIfAbsent(ExportedArchive.stem(name), new Copy(period, file.sha256()));
                if (first != null && !first.sha256().equals(file.sha256())) {
                    throw new BrokenArchiveException(
                            file.name(),
                            "of " + period + " differs from the same segment in the export of " + first.period());
                }
            }
            known.merge(segment.number(), located(export, segment), ExportedArchive::join);
        }
    }

    /** In order, and maybe with gaps. Their files are named by absolute paths. */
    List<SegmentFiles> segments(int shard) {
        return List.copyOf(shards.getOrDefault(shard, new TreeMap<>()).values());
    }

    private static SegmentFiles located(Export export, SegmentFiles segment) {
        return new SegmentFiles(
                segment.number(),
                segment.firstPosition(),
                segment.endPosition(),
                segment.firstStampMs(),
                segment.lastStampMs(),
                located(export, segment.attempts()),
                located(export, segment.verdicts()));
    }

    private static SegmentFiles.@Nullable File located(Export export, SegmentFiles.@Nullable File file) {
        return file == null
                ? null
                : new SegmentFiles.File(
                        export.path(file.name()).toAbsolutePath().toString(), file.sha256());
    }
}
