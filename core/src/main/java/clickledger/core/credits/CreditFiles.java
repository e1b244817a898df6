package clickledger.core.credits;

import clickledger.core.io.Bisection;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MergeTiers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The entries that are in files: the volumes from the first entry on, and the runs that index them. Both are oldest first. */
record CreditFiles(List<CreditVolume> volumes, List<IndexRun> runs) {
    static final CreditFiles NONE = new CreditFiles(List.of(), List.of());

    private static final MergeTiers<IndexRun> TIERS = new MergeTiers<>(IndexRun::firstVolume, IndexRun::volumes);

    long endNumber() {
        return volumes.isEmpty() ? 1 : volumes.getLast().endNumber();
    }

    CreditVolume volumeOf(long number) {
        return volumes.get((int)
                Bisection.first(0, volumes.size(), at -> volumes.get((int) at).endNumber() > number));
    }

    List<FileRef> refs() {
        return Stream.concat(
                        volumes.stream().map(CreditVolume::file), runs.stream().map(IndexRun::file))
                .toList();
    }

    /** Writes the next volume and its index, and does every merge that is then due. So the result follows from the entries alone. */
    CreditFiles plus(FileStore store, long hashKey, List<CreditEntry> entries) {
        CreditVolume volume = CreditVolume.write(store, entries);
        return new CreditFiles(
                Stream.concat(volumes.stream(), Stream.of(volume)).toList(),
                merged(store, runs, IndexRun.write(store, new IdKeys(hashKey), volumes.size(), entries)));
    }

    /** Writes one of its runs again, from the volumes. */
    void rebuild(FileStore store, long hashKey, IndexRun lost) {
        List<IndexRun> parts = List.of();
        for (int number = lost.firstVolume(); number < lost.firstVolume() + lost.volumes(); number++) {
            CreditVolume volume = volumes.get(number);
            List<CreditEntry> entries = volume.read(store, volume.firstNumber(), volume.endNumber());
            parts = merged(store, parts, IndexRun.write(store, new IdKeys(hashKey), number, entries));
        }
    }

    private static List<IndexRun> merged(FileStore store, List<IndexRun> earlier, IndexRun newest) {
        List<IndexRun> all = new ArrayList<>(earlier);
        all.add(newest);
        for (List<List<IndexRun>> due = TIERS.groups(all); !due.isEmpty(); due = TIERS.groups(all)) {
            all.removeAll(due.getLast());
            all.add(IndexRun.merge(store, due.getLast()));
        }
        return List.copyOf(all);
    }
}
