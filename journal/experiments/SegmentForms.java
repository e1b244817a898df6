package clickledger.storage.archive;

import clickledger.core.archive.ArchivedSegment;
import clickledger.core.io.*;
import clickledger.core.model.AttemptRows;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.DiskFileStore;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;
import java.util.function.IntConsumer;

/**
 * Parquet against the log's own packed rows in a checked file, on a real disk: writing a million rows, and reading one.
 * Put storage's classes and test classes on the class path, and give it an empty folder. See ../one-copy.md.
 */
public class SegmentForms {
    static final int ROWS = 1 << 20;

    public static void main(String[] args) throws Exception {
        SampleSegment rows = ArchiveBenchmark.traffic(new SplittableRandom(1));
        byte[] packed = AttemptRows.pack(rows.attempts.stream().map(row -> row.attempt()).toList());
        int block = packed.length / ROWS * 64;
        for (int round = 0; round < 6; round++) {
            for (boolean cached : new boolean[] {true, false}) {
                DiskFileStore disk = new DiskFileStore(Path.of(args[0], round + "-" + cached));
                FileStore store = new FileStore() {
                    public Sink create(String name) { return cached ? disk.create(name) : disk.createUncached(name); }
                    public void read(String name, long at, byte[] into, int offset, int length) { disk.read(name, at, into, offset, length); }
                    public List<String> list() { return disk.list(); }
                    public void delete(String name) { disk.delete(name); }
                };
                System.out.println(cached ? "through the page cache" : "direct, so that reads are cold");
                ParquetArchive format = new ParquetArchive();
                ArchivedSegment[] segment = new ArchivedSegment[1];
                FileRef[] binary = new FileRef[1];
                time("write Parquet, ns a row", 1, ROWS, _ -> segment[0] = format.write(store, ShardId.click(0), rows, null));
                time("write binary, ns a row", 1, ROWS, _ -> {
                    try (CheckedFile.Writer file = new CheckedFile.Writer(store, "binary")) {
                        file.write(packed);
                        binary[0] = file.finish();
                    }
                });
                System.out.printf("  bytes a row: %.1f and %.1f%n",
                        segment[0].attempts().ref().sizeBytes() / (double) ROWS, binary[0].sizeBytes() / (double) ROWS);
                for (int group = 0; group < 8; group++) {
                    format.open(store, segment[0]).attemptAt(SampleSegment.FIRST_POSITION + group * 131_072L);
                }
                int reads = cached ? 5000 : 100;
                time("an id from Parquet, us", reads, 1000, row -> format.open(store, segment[0]).idAt(SampleSegment.FIRST_POSITION + row));
                time("a click from Parquet, us", reads, 1000, row -> format.open(store, segment[0]).clickAt(SampleSegment.FIRST_POSITION + row));
                time("64 binary rows, us", reads, 1000, row -> {
                    new CheckedFile(store, binary[0]).read((long) row / 64 * block, block);
                });
            }
        }
    }

    static void time(String what, int times, int divisor, IntConsumer work) {
        long cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long wall = System.nanoTime();
        new SplittableRandom().ints(times, 0, ROWS).forEach(work);
        System.out.printf("  %s: CPU %.1f, elapsed %.1f%n", what,
                (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpu) / (double) times / divisor,
                (System.nanoTime() - wall) / (double) times / divisor);
    }
}
