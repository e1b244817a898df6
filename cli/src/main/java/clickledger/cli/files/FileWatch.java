package clickledger.cli.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Tells a file that merely has no last line end from one whose last line is still being written. Make it before opening the file. */
final class FileWatch {
    /** A file that has stood still for this long is taken to be whole. */
    static final Duration QUIET = Duration.ofSeconds(3);

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

    private record State(
            long bytes, FileTime changedAt, @Nullable Object identity) {}

    private final Path file;
    private final @Nullable State atOpening;
    private final long quietAtNs;

    /** @param waits if not, only a change that has already come is seen */
    FileWatch(Path file, boolean waits) {
        this.file = file.toString().equals("-") ? Path.of("/dev/stdin") : file;
        atOpening = state();
        // The time may be by another machine's clock, and ahead.
        Duration left = atOpening == null || !waits
                ? Duration.ZERO
                : Duration.between(
                        Instant.now(), atOpening.changedAt.toInstant().plus(QUIET));
        quietAtNs = System.nanoTime() + 1_000_000 * Math.clamp(left.toMillis(), 0, QUIET.toMillis());
    }

    /** Waits until the file changes, or has been {@link #QUIET}. A pipe that has ended changes no more. */
    boolean isChanging() {
        while (atOpening != null && atOpening.equals(state())) {
            if (System.nanoTime() - quietAtNs >= 0) {
                return false;
            }
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
        }
        return atOpening != null;
    }

    /** Null unless it is a regular file. */
    private @Nullable State state() {
        try {
            BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
            return now.isRegularFile() ? new State(now.size(), now.lastModifiedTime(), now.fileKey()) : null;
        } catch (IOException _) {
            return null;
        }
    }
}
