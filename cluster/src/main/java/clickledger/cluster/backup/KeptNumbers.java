package clickledger.cluster.backup;

import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.blob.SmallBlob;
import clickledger.core.io.Format;
import java.io.IOException;
import java.util.List;

/**
 * The snapshots that a bucket's last pruning kept, newest first. Pruning frees the numbers of the others, so a backup that was paused
 * at its last step can still take one, though its files are gone by then. This tells such a snapshot from the sound ones.
 */
@Format(value = "backup.kept", since = 4)
record KeptNumbers(List<Long> numbers) {
    static final String KEY = "kept";

    private static final int FORMAT = 1;
    private static final KeptNumbers NONE = new KeptNumbers(List.of());

    /** A folder has none, since its lock keeps a second backup out. */
    static KeptNumbers in(BlobStore store) throws IOException {
        return store.isBucket()
                ? SmallBlob.readUnlessDamaged(store, KEY, FORMAT, KeptNumbers.class)
                        .orElse(NONE)
                : NONE;
    }

    /** Call it before any other snapshot is deleted. */
    void replaceBy(KeptNumbers next, BlobStore store) throws IOException {
        if (store.isBucket() && !equals(next)) {
            SmallBlob.write(store, KEY, FORMAT, next);
        }
    }

    /** It says nothing once an operator has deleted the newest snapshots, whose numbers are then rightly used again. */
    boolean wasFreed(long number, long newest) {
        return !numbers.isEmpty()
                && number < numbers.getFirst()
                && numbers.getFirst() <= newest
                && !numbers.contains(number);
    }
}
