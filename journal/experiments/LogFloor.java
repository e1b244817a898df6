import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;

/** What one durable append costs its thread, by the way the file is written. Run: {@code java LogFloor.java FOLDER}. */
public class LogFloor {
    private static final int APPENDS = 200;

    public static void main(String[] arguments) throws IOException {
        Path file = Path.of(arguments[0], "floor");
        for (int sizeBytes : new int[] {4096, 49_152, 499_712}) {
            for (String way : List.of("nothing", "zerofill", "append", "append-direct", "reuse", "reuse-direct")) {
                if (way.startsWith("reuse")) {
                    fill(file, sizeBytes);
                }
                time(file, way, sizeBytes);
                Files.delete(file);
            }
        }
    }

    private static void fill(Path file, int sizeBytes) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE, ExtendedOpenOption.DIRECT)) {
            ByteBuffer zeros = aligned(sizeBytes);
            for (int i = 0; i <= APPENDS; i++) {
                channel.write(zeros.clear().limit(sizeBytes));
            }
            channel.force(true);
        }
    }

    private static void time(Path file, String way, int sizeBytes) throws IOException {
        ByteBuffer zeros = ByteBuffer.allocateDirect(1 << 20);
        ByteBuffer buffer = aligned(sizeBytes);
        byte[] entry = new byte[sizeBytes];
        new Random(1).nextBytes(entry);
        long[] nanos = new long[APPENDS];
        var threads = ManagementFactory.getThreadMXBean();
        try (FileChannel channel =
                FileChannel.open(file, CREATE, WRITE, way.endsWith("direct") ? ExtendedOpenOption.DIRECT : WRITE)) {
            long cpuNanos = threads.getCurrentThreadCpuTime();
            long end = 0;
            long zeroed = 0;
            for (int i = 0; i < APPENDS; i++) {
                long startNanos = System.nanoTime();
                if (way.equals("zerofill") && end + sizeBytes > zeroed) {
                    zeroed += channel.write(zeros.clear(), zeroed);
                }
                if (!way.equals("nothing")) {
                    end += channel.write(buffer.clear().put(entry).flip(), end);
                    channel.force(false);
                }
                nanos[i] = System.nanoTime() - startNanos;
                LockSupport.parkNanos(3_000_000);
            }
            long cpuMicros = (threads.getCurrentThreadCpuTime() - cpuNanos) / APPENDS / 1000;
            Arrays.sort(nanos);
            System.out.printf("%7d %-14s cpu %4d us, p50 %5d us%n", sizeBytes, way, cpuMicros, nanos[APPENDS / 2] / 1000);
        }
    }

    private static ByteBuffer aligned(int sizeBytes) {
        return ByteBuffer.allocateDirect(sizeBytes + 8192).alignedSlice(4096);
    }
}
