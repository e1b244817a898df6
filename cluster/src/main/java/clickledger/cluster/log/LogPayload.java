package clickledger.cluster.log;

import clickledger.raft.Payload;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A command's bytes. They stay in memory until they are both durable and released. Safe for any thread. */
public final class LogPayload implements Payload {
    /** Where a log has stored the bytes. */
    interface Place {
        byte[] read() throws IOException;
    }

    private final int sizeBytes;
    private volatile byte @Nullable [] bytes;
    private volatile @Nullable Place place;
    private boolean released;

    public LogPayload(byte[] bytes) {
        this.bytes = bytes;
        sizeBytes = bytes.length;
    }

    LogPayload(Place place, int sizeBytes) {
        this.place = place;
        this.sizeBytes = sizeBytes;
    }

    @Override
    public int sizeBytes() {
        return sizeBytes;
    }

    /** Null if they have left memory. */
    public byte @Nullable [] cached() {
        return bytes;
    }

    /** It may wait for the disk, and fails if the entry is damaged or has been trimmed. */
    public byte[] load() throws IOException {
        byte[] cached = bytes;
        return cached != null ? cached : Objects.requireNonNull(place).read();
    }

    /** Says that the bytes are unlikely to be needed again. */
    public synchronized void release() {
        released = true;
        if (place != null) {
            bytes = null;
        }
    }

    synchronized void storedAt(Place durable) {
        place = durable;
        if (released) {
            bytes = null;
        }
    }
}
