package clickledger.cluster.backup;

import clickledger.cluster.files.NamedFile;
import clickledger.core.clicks.ClickProgress;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.clicks.archive.DayRebuild;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds the files of those days whose manifests a backup has lost. A restored replica needs them for its {@link DayRebuild}. */
final class LostDays {
    private LostDays() {}

    /** The store has been given all that the backup has of the checkpoint's list. */
    static Stream<NamedFile> filesOf(Checkpoint checkpoint, BackedUpFiles backedUp, FileStore store)
            throws IOException {
        if (backedUp.shard().kind() != ShardId.Kind.CLICK
                || checkpoint.files().stream()
                        .map(FileRef::name)
                        .filter(ArchiveNames::isOfADay)
                        .allMatch(store::exists)) {
            return Stream.empty();
        }
        Map<String, FileRef> stored = new HashMap<>();
        backedUp.all().forEach(file -> stored.put(file.name(), file));
        List<String> names = List.copyOf(stored.keySet());
        ArchiveState archive = ClickProgress.of(checkpoint).archive();
        Map<String, NamedFile> found = new TreeMap<>();
        for (ArchiveState.Day day : archive.days()) {
            if (!store.exists(day.part().name())) {
                for (String name : DayRebuild.mayBeNamedBy(archive, day, names, store)) {
                    found.putIfAbsent(name, new NamedFile(Objects.requireNonNull(stored.get(name)), day.part()));
                }
            }
        }
        return found.values().stream();
    }
}
