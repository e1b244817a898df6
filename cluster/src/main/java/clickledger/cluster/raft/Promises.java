package clickledger.cluster.raft;

import clickledger.cluster.identity.Mark;
import clickledger.cluster.identity.MarkFile;
import java.io.IOException;
import java.util.Objects;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Makes a vote or an acknowledgement safe to send. Ratis syncs files but never their folder, so a renamed vote file
 * could be lost in a power cut. Once that is done, the progress mark may rise.
 */
final class Promises {
    private final LogFolder folder;
    private final MarkFile.Slot mark;
    private volatile @Nullable RaftStorage storage;
    private volatile long keptBallot = -1;

    Promises(LogFolder folder, MarkFile.Slot mark) {
        this.folder = folder;
        this.mark = mark;
    }

    void attach(RaftStorage opened) {
        storage = opened;
    }

    /** The latest term that is safely on disk. */
    long keptTerm() {
        return Math.floorDiv(keptBallot, 2);
    }

    void keepBallot() throws IOException {
        RaftStorageMetadata vote =
                Objects.requireNonNull(storage).getMetadataFile().getMetadata();
        long ballot = Mark.ballot(vote.getTerm(), !vote.getVotedFor().toString().isEmpty());
        if (ballot > keptBallot) {
            synchronized (this) {
                folder.sync();
                mark.raiseBallot(ballot);
                keptBallot = Math.max(keptBallot, ballot);
            }
        }
    }

    /** The entry is synced. */
    void holds(long index) {
        mark.raiseIndex(index);
    }

    void beforeTruncating(long firstDroppedIndex) {
        mark.lowerIndex(firstDroppedIndex - 1);
    }

    /** A new segment may have the name of a dropped one, which {@link LogFolder#syncIfRolled} would not notice. */
    void afterTruncating() throws IOException {
        folder.sync();
    }
}
