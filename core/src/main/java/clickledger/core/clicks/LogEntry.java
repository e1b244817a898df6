package clickledger.core.clicks;

import clickledger.core.archive.Listing;
import clickledger.core.io.Wire;
import org.jspecify.annotations.Nullable;

/** One entry of a click shard's log. It holds writes or a listing of archive files; with neither, it asks for a checkpoint. */
record LogEntry(
        int format, @Nullable Writes writes, @Nullable Listing listing) {
    private static final int FORMAT = 1;

    static LogEntry checkpoint() {
        return new LogEntry(FORMAT, null, null);
    }

    static LogEntry of(Writes writes) {
        return new LogEntry(FORMAT, writes, null);
    }

    static LogEntry of(Listing listing) {
        return new LogEntry(FORMAT, null, listing);
    }

    byte[] encode() {
        return Wire.encode(this);
    }

    static LogEntry decode(byte[] bytes) {
        LogEntry entry = Wire.decode(bytes, LogEntry.class);
        if (entry.format != FORMAT) {
            throw new IllegalStateException(
                    "a click log entry has format " + entry.format + ", which needs a newer release");
        }
        return entry;
    }
}
