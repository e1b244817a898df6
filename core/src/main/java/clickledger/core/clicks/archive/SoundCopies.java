package clickledger.core.clicks.archive;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The listed segments that a stopped replica has on its disk, less those with a file that is known to be lost. */
public final class SoundCopies implements ArchivedRows {
    private final FileStore store;
    private final ArchiveFormat format;
    private final Map<Long, ArchivedSegment> held = new HashMap<>();
    private final Map<Long, ArchivedSegment> kept = new HashMap<>();
    private final List<ArchivedSegment> listed;
    private final FileStore keptFiles = new MemoryFileStore();

    public SoundCopies(FileStore store, ArchiveFormat format, ArchiveState state, List<FileRef> lost) {
        this.store = store;
        this.format = format;
        Set<String> sound = new HashSet<>(store.list());
        lost.forEach(file -> sound.remove(file.name()));
        listed = new ArrayList<>(state.listed());
        for (ArchiveState.Day day : state.days()) {
            if (sound.contains(day.part().name())) {
                listed.addAll(day.read(store));
            }
        }
        for (ArchivedSegment segment : listed) {
            if (segment.files().stream()
                    .allMatch(file -> sound.contains(file.ref().name()))) {
                held.put(segment.number(), segment);
            }
        }
    }

    /** In order, sound or not, but without those whose lines are lost too. */
    public List<ArchivedSegment> listed() {
        return listed.stream()
                .sorted(Comparator.comparingLong(ArchivedSegment::number))
                .toList();
    }

    @Override
    public boolean holds(long segment) {
        return held.containsKey(segment) || kept.containsKey(segment);
    }

    /** In memory, and under any shard's name, since no manifest will list these files. */
    @Override
    public void keep(RawSegment segment) {
        kept.put(segment.info().number(), format.write(keptFiles, ShardId.click(0), segment, null));
    }

    @Override
    public Reader open(long number) {
        return format.open(held.containsKey(number) ? store : keptFiles, get(number));
    }

    public long firstStampMs(long segment) {
        return get(segment).firstStampMs();
    }

    private ArchivedSegment get(long number) {
        ArchivedSegment segment = held.getOrDefault(number, kept.get(number));
        if (segment == null) {
            throw new DamagedFileException("archive segment " + number, "it is not on this replica");
        }
        return segment;
    }
}
