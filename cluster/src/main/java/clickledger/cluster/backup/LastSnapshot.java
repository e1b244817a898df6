package clickledger.cluster.backup;

import clickledger.cluster.files.NamedFile;
import clickledger.core.clicks.ClickShard;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Takes a finished snapshot's word that the folder has one shard's files. Each question to a bucket costs a round trip, so it asks
 * only for a sample, which follows what is new and moves on with the snapshot's number. So a file that was deleted comes back by itself.
 */
record LastSnapshot(BackedUpFiles files, List<FileRef> listed, long number) {
    private static final int PARTS_LOOKED_AT = 16;
    private static final int MIN_LOOKS_IN_A_PART = 8;
    private static final int MIN_LOOKS_IN_THE_LIST = 32;
    private static final int LOOKS_PER_NEW_FILE = 8;

    /**
     * Those of the next checkpoint's files that need no further look, with all that they name. One file that is gone takes that
     * trust from all of its kind, or from its part.
     */
    Set<FileRef> whole(List<FileRef> next, Predicate<NamedFile> isLeftOut) throws IOException {
        List<NamedFile> lost = files.scrubProgress().unrepaired();
        Set<FileRef> whole = new HashSet<>(listed);
        int fresh = (int) next.stream().filter(file -> !whole.contains(file)).count();
        whole.retainAll(Set.copyOf(next));
        Predicate<NamedFile> seemsRight =
                named -> isLeftOut.test(named) || lost.contains(named) || files.has(named.file(), false);
        // A restore can do without the many that it rebuilds, so they must not crowd out the others.
        for (boolean rebuilt : List.of(false, true)) {
            List<FileRef> kind = listed.stream()
                    .filter(file -> whole.contains(file)
                            && !CheckpointPart.isPart(file)
                            && ClickShard.canRebuild(file) == rebuilt)
                    .toList();
            if (!inTurn(kind, Math.max(MIN_LOOKS_IN_THE_LIST, LOOKS_PER_NEW_FILE * fresh), number).stream()
                    .allMatch(file -> seemsRight.test(new NamedFile(file, file)))) {
                kind.forEach(whole::remove);
            }
        }
        List<FileRef> parts = listed.stream().filter(CheckpointPart::isPart).toList();
        for (FileRef part : inTurn(parts, PARTS_LOOKED_AT, number)) {
            long pass = number * Math.min(PARTS_LOOKED_AT, parts.size()) / parts.size();
            if (whole.contains(part) && !seemsWhole(part, Math.max(MIN_LOOKS_IN_A_PART, fresh), pass, seemsRight)) {
                whole.remove(part);
            }
        }
        lost.stream().filter(named -> named.file().equals(named.listed())).forEach(named -> whole.remove(named.file()));
        return whole;
    }

    private boolean seemsWhole(FileRef part, int looks, long pass, Predicate<NamedFile> seemsRight) {
        try {
            return inTurn(files.namedBy(part), looks, pass).stream()
                    .allMatch(file -> seemsRight.test(new NamedFile(file, part)));
        } catch (IOException | DamagedFileException _) {
            return false;
        }
    }

    private static List<FileRef> inTurn(List<FileRef> all, int count, long turn) {
        return IntStream.range(0, Math.min(count, all.size()))
                .mapToObj(i -> all.get((int) ((turn * count + i) % all.size())))
                .toList();
    }
}
