package clickledger.cluster.files;

import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** A file that a checkpoint needs: {@code listed} is the file itself, or the part that names it. */
public record NamedFile(FileRef file, FileRef listed) {
    /**
     * Parts name only archive files, in the order of their segments, so it reads a few parts however many there are. The rare
     * archive file of no segment is looked for from the newest part back.
     */
    static Optional<NamedFile> find(FileStore store, List<FileRef> listed, String name) {
        Optional<NamedFile> direct = among(listed, name).map(file -> new NamedFile(file, file));
        if (direct.isPresent() || !name.endsWith(FileStore.ARCHIVE_SUFFIX)) {
            return direct;
        }
        OptionalLong segment = ArchiveNames.segmentOf(name);
        List<FileRef> parts =
                new ArrayList<>(listed.stream().filter(CheckpointPart::isPart).toList());
        while (!parts.isEmpty()) {
            int at = segment.isPresent() ? parts.size() / 2 : parts.size() - 1;
            FileRef part = parts.remove(at);
            List<FileRef> named = CheckpointPart.namedByIfSound(store, part).orElse(List.of());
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

    private static Optional<FileRef> among(List<FileRef> files, String name) {
        return files.stream().filter(file -> file.name().equals(name)).findFirst();
    }
}
