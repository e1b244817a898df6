package clickledger.cluster.raft;

import clickledger.cluster.net.Elapsed;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/** What a log remembers of one entry for as long as it keeps it. */
final class Slot {
    final long term;
    final long index;
    final int sizeBytes;
    final boolean namesVoters;
    final long addedMs = Elapsed.nowMs();
    final CompletableFuture<Long> synced = new CompletableFuture<>();

    /** Null once it is only on disk. One that names the voters stays. */
    volatile @Nullable LogEntryProto entry;

    volatile @Nullable Place place;

    /** The bytes of a segment that hold an entry with its length and checksum. */
    record Place(Segment segment, int start, int end) {}

    Slot(LogEntryProto entry) {
        this.entry = entry;
        term = entry.getTerm();
        index = entry.getIndex();
        sizeBytes = entry.getSerializedSize();
        namesVoters = entry.hasConfigurationEntry();
    }

    /** For an entry that is found on disk. */
    static Slot stored(LogEntryProto entry, Place place) throws IOException {
        // A scanned entry shares its whole segment's bytes, which must not stay in memory.
        Slot slot = new Slot(entry.hasConfigurationEntry() ? LogEntryProto.parseFrom(entry.toByteArray()) : entry);
        slot.place = place;
        slot.synced.complete(slot.index);
        slot.evict();
        return slot;
    }

    void evict() {
        if (!namesVoters) {
            entry = null;
        }
    }
}
