package clickledger.cluster.files;

import clickledger.core.io.FileRef;
import java.util.HashMap;
import java.util.Map;

/** What the attempts at one start have found out about the files, so that a further attempt doesn't begin again. */
final class StartProgress {
    /** The files that were found or fetched since its own checkpoint was last checked. */
    final Map<String, FileRef> present = new HashMap<>();

    /** The files that an unfinished copy need not read or fetch again. */
    final Map<String, FileRef> copied = new HashMap<>();

    /** The old parts whose files were all found or fetched. They stand for those, which are not in the two maps above. */
    final Map<String, FileRef> wholeParts = new HashMap<>();

    /** Since when a copy has waited for each file that all replicas in reach lack. */
    final Map<FileRef, Long> awaitedSinceMs = new HashMap<>();

    /** Whatever took a file away may have taken old ones too. Wrong bytes in one file say nothing of the others. */
    boolean missedAFile;

    long nextRoomWarningMs = Long.MIN_VALUE;

    boolean has(FileRef file) {
        return file.equals(present.get(file.name())) || file.equals(copied.get(file.name()));
    }

    void forgetFiles() {
        present.clear();
        copied.clear();
        wholeParts.clear();
    }
}
