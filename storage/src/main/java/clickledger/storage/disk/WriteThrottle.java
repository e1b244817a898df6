package clickledger.storage.disk;

import java.io.IOException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Lets the process's large files reach the disk one piece at a time. A log's sync waits behind whatever the device has
 * queued, and when segments roll, a dozen files are written at once. Logs, small files and a file's last piece take no turn.
 */
public final class WriteThrottle {
    public static final int PIECE_BYTES = 1 << 20;

    private static final Lock DISK = new ReentrantLock(true);

    public interface Piece {
        void write() throws IOException;
    }

    private WriteThrottle() {}

    public static void take(Piece piece) throws IOException {
        DISK.lock();
        try {
            piece.write();
        } finally {
            DISK.unlock();
        }
    }
}
