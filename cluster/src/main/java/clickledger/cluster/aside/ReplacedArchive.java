package clickledger.cluster.aside;

import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.FormatException;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.OrphanScanner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a replica's archive has beyond the checkpoint that is about to replace it. Making one waits for the disk. */
public final class ReplacedArchive {
    public static final ReplacedArchive NONE = new ReplacedArchive();

    final List<byte[]> records = new ArrayList<>();

    /** Those of the segments that the other checkpoint lacks. The replica deletes them once it runs from that. */
    final Set<String> files = new TreeSet<>();

    private boolean metDamage;

    private ReplacedArchive() {}

    /**
     * @param ownFiles where those of its own checkpoint are
     * @param store the replica's folder, which has the files of {@code next}
     */
    public ReplacedArchive(
            OrphanScanner scanner,
            Source<Optional<Checkpoint>> own,
            FileStore ownFiles,
            @Nullable Checkpoint next,
            FileStore store)
            throws IOException {
        Checkpoint dropped = unlessDamaged(own).flatMap(found -> found).orElse(null);
        if (dropped != null) {
            for (Function<FileStore, List<byte[]>> group :
                    unlessDamaged(() -> scanner.archive(dropped, next)).orElse(List.of())) {
                unlessDamaged(() -> group.apply(ownFiles)).ifPresent(records::addAll);
            }
        }
        Function<byte[], List<String>> filesOf =
                record -> scanner.decode(record).orElseThrow().files();
        records.stream().map(filesOf).forEach(files::addAll);
        Set<FileRef> sharedParts = Set.of();
        if (metDamage) {
            store.list().stream()
                    .filter(name -> ArchiveNames.segmentOf(name).isPresent())
                    .forEach(files::add);
        } else if (dropped != null) {
            sharedParts = Set.copyOf(dropped.files());
        }
        for (FileRef file : next == null ? List.<FileRef>of() : next.files()) {
            files.remove(file.name());
            if (!files.isEmpty() && !sharedParts.contains(file)) {
                CheckpointPart.namedByIfSound(store, file)
                        .orElse(List.of())
                        .forEach(named -> files.remove(named.name()));
            }
        }
        // A segment is kept with all of its files, or not at all. A record that names none holds its rows itself.
        records.removeIf(record -> {
            List<String> named = filesOf.apply(record);
            return !named.isEmpty() && named.stream().noneMatch(files::contains);
        });
        records.stream().map(filesOf).forEach(files::addAll);
    }

    /** Whether some of the files may be of segments that it could not list. */
    boolean hasUnlistedFiles() {
        return metDamage && !files.isEmpty();
    }

    /** Damage is often why the state is being replaced. A read error may pass, so it reads twice. */
    private <T> Optional<T> unlessDamaged(Source<T> source) throws IOException {
        for (int reads = 1; ; reads++) {
            try {
                return Optional.of(source.read());
            } catch (DamagedFileException | FormatException _) {
                if (reads == 2) {
                    metDamage = true;
                    return Optional.empty();
                }
            }
        }
    }
}
