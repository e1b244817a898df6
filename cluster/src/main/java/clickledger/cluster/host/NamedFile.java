package clickledger.cluster.host;

import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** A file that a checkpoint needs: {@code listed} is the file itself, or the part that names it. */
record NamedFile(FileRef file, FileRef listed) {
    /** Parts name only archive files, in the order of their segments, so it reads a few parts however many there are. */
    static Optional<NamedFile> find(FileStore store, List<FileRef> listed, String name) {
        Optional<NamedFile> direct = among(listed, name).map(file -> new NamedFile(file, file));
        OptionalLong segment = ArchiveNames.segmentOf(name);
        if (direct.isPresent() || segment.isEmpty()) {
            return direct;
        }
        List<FileRef> parts =
                new ArrayList<>(listed.stream().filter(CheckpointPart::isPart).toList());
        while (!parts.isEmpty()) {
            int middle = parts.size() / 2;
            FileRef part = parts.remove(middle);
            List<FileRef> named = CheckpointPart.namedByIfSound(store, part).orElse(List.of());
            Optional<FileRef> found = among(named, name);
            if (found.isPresent()) {
                return Optional.of(new NamedFile(found.get(), part));
            }
            if (!named.isEmpty()) {
                boolean earlier = segment.getAsLong()
                        < ArchiveNames.segmentOf(named.getFirst().name()).orElse(0);
                parts = earlier ? parts.subList(0, middle) : parts.subList(middle, parts.size());
            }
        }
        return Optional.empty();
    }

    private static Optional<FileRef> among(List<FileRef> files, String name) {
        return files.stream().filter(file -> file.name().equals(name)).findFirst();
    }
}
