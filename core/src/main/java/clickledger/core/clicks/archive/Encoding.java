package clickledger.core.clicks.archive;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writing of one segment's files, by the thread that asks first. A loop that is short of memory takes it over from the
 * background's queue, or waits for the thread that has begun it.
 */
final class Encoding {
    private final Supplier<ArchivedSegment> write;
    private @Nullable ArchivedSegment written;

    Encoding(Supplier<ArchivedSegment> write) {
        this.write = write;
    }

    synchronized ArchivedSegment files() {
        if (written == null) {
            written = write.get();
        }
        return written;
    }
}
