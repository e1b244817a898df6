package clickledger.storage.disk;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Lets one thread at a time change what a path stands for, so that one can look and then replace in a single step. A file system has
 * no such rename.
 */
public final class FileNames {
    private static final LoadingCache<Path, Object> LOCKS =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build(_ -> new Object());

    public interface Change<T> {
        T make() throws IOException;
    }

    private FileNames() {}

    public static <T> T alone(Path path, Change<T> change) throws IOException {
        synchronized (LOCKS.get(path.toAbsolutePath().normalize())) {
            return change.make();
        }
    }
}
