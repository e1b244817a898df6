package clickledger.cluster.files;

import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A file that a checkpoint needs: {@code listed} is the file itself, or the part that names it. */
public record NamedFile(FileRef file, FileRef listed) {
    /**
     * Parts name only archive files, in the order of their segments, so it reads a few parts however many there are. The rare
     * archive file of no segment is looked for from the day after its period on.
     */
    static Optional<NamedFile> find(FileStore store, List<FileRef> listed, String name) {
        return find(part -> CheckpointPart.namedByIfSound(store, part).orElse(List.of()), listed, name);
    }

    static Optional<NamedFile> find(Function<FileRef, List<FileRef>> namedBy, List<FileRef> listed, String name) {
        Optional<NamedFile> direct = among(listed, name).map(file -> new NamedFile(file, file));
        if (direct.isPresent() || !name.endsWith(FileStore.ARCHIVE_SUFFIX)) {
            return direct;
        }
        OptionalLong segment = ArchiveNames.segmentOf(name);
        List<FileRef> parts =
                new ArrayList<>(listed.stream().filter(CheckpointPart::isPart).toList());
        while (!parts.isEmpty()) {
            int at = segment.isPresent() ? parts.size() / 2 : firstAfter(ArchiveNames.dayOfCarried(name), parts);
            FileRef part = parts.remove(at);
            List<FileRef> named = namedBy.apply(part);
            Optional<FileRef> found = among(named, name);
            if (found.isPresent()) {
                return Optional.of(new NamedFile(found.get(), part));
            }
            OptionalLong last = ArchiveNames.lastSegmentOf(named);
            if (segment.isPresent() && last.isPresent()) {
                parts = segment.getAsLong() <= last.getAsLong()
                        ? parts.subList(0, at)
                        : parts.subList(at, parts.size());
            }
        }
        return Optional.empty();
    }

    /** Whether a checkpoint that lists these files needs this very one. */
    public boolean isAmong(Set<FileRef> others) {
        return others.contains(listed) || others.contains(file);
    }

    public boolean isIn(Offloaded offloaded, ShardId shard) {
        return !CheckpointPart.isPart(file) && offloaded.covers(shard, listed);
    }

    /** Whether a backup can do without it. The buckets may lack an offloaded file, or all that a lost part names. */
    public boolean isInBuckets(Offloaded offloaded, ShardId shard) {
        return isIn(offloaded, shard) && !offloaded.isLost(file) && !offloaded.isLost(listed);
    }

    /** Or else the last. */
    private static int firstAfter(String day, List<FileRef> parts) {
        return IntStream.range(0, parts.size())
                .filter(at -> parts.get(at).name().compareTo(day) > 0)
                .findFirst()
                .orElse(parts.size() - 1);
    }

    private static Optional<FileRef> among(List<FileRef> files, String name) {
        return files.stream().filter(file -> file.name().equals(name)).findFirst();
    }
}
