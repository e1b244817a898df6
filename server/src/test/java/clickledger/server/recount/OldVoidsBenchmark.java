package clickledger.server.recount;

import static clickledger.server.recount.VoidedTraffic.FIRST_PERIOD;
import static clickledger.server.recount.VoidedTraffic.SEGMENTS_A_DAY;

import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.ledger.Sealing.PartitionSum;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Recounting.Result;
import clickledger.core.sealing.Seal;
import clickledger.recount.Limits;
import clickledger.recount.Scratch;
import clickledger.server.recount.VoidedTraffic.Bill;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.disk.DiskFileStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes one shard's archive for 60 days with old voids and a probe, and three endings of a few days to it. It prints
 * what recounting and exporting the last day of each costs, and checks the totals. The first line is for a node that has no indexes yet. Arguments: a folder, rows a day,
 * threads and rounds. The archive stays in the folder for the next run. For Linux.
 */
final class OldVoidsBenchmark {
    private enum Ending {
        NONE(false, false),
        VOIDS(true, false),
        PROBE(false, true);

        private final boolean voids;
        private final boolean probes;

        Ending(boolean voids, boolean probes) {
            this.voids = voids;
            this.probes = probes;
        }
    }

    /** From one cut to the next. */
    record Day(List<ArchivedSegment> segments, Map<Integer, Bill> bills) {}

    private static final int HISTORY_DAYS = 60;
    private static final int ENDING_DAYS = 3;
    private static final ShardId SHARD = ShardId.click(0);
    private static final ClusterSpec SPEC = RecountServiceTest.spec(VoidedTraffic.FIRST_MS, VoidedTraffic.GRACE_MS);

    private final Path folder;
    private final DiskFileStore store;
    private final int segmentRows;
    private final Limits limits;

    private OldVoidsBenchmark(Path folder, DiskFileStore store, long rowsADay, Limits limits) {
        this.folder = folder;
        this.store = store;
        this.segmentRows =
                (int) Math.ceilDiv(rowsADay, (long) SEGMENTS_A_DAY * VoidedTraffic.BLOCK) * VoidedTraffic.BLOCK;
        this.limits = limits;
    }

    public static void main(String[] args) throws IOException {
        Path folder = Path.of(args[0]).resolve(args[1]);
        Limits limits = new Limits(Integer.parseInt(args[2]), 1L << 30, 32L << 30);
        try (DiskFileStore store = new DiskFileStore(folder.resolve("archive"))) {
            new OldVoidsBenchmark(folder, store, Long.parseLong(args[1]), limits).run(Integer.parseInt(args[3]));
        }
    }

    private void run(int rounds) throws IOException {
        List<Day> history = new ArrayList<>();
        for (int day = 0; day < HISTORY_DAYS; day++) {
            history.add(day(day, true, true));
        }
        try (Scratch scratch = new Scratch(folder)) {
            System.out.println("COLD  " + recount(history, scratch.resolve("history")));
            Map<Ending, List<Day>> endings = new TreeMap<>();
            for (Ending ending : Ending.values()) {
                Path work = linkTree(scratch.resolve("history"), scratch.resolve(ending.name()));
                List<Day> days = new ArrayList<>(history);
                for (int day = HISTORY_DAYS; day < HISTORY_DAYS + ENDING_DAYS; day++) {
                    if (day > HISTORY_DAYS) {
                        recount(days, work);
                    }
                    days.add(day(day, ending.voids, ending.probes));
                }
                endings.put(ending, days);
            }
            for (int round = 0; round < rounds; round++) {
                for (Ending ending : Ending.values()) {
                    // Each round starts from the indexes that the day before left.
                    Path work = linkTree(scratch.resolve(ending.name()), scratch.resolve("round"));
                    System.out.printf("%-5s %s%n", ending, recount(endings.get(ending), work));
                    Scratch.delete(work);
                }
            }
        }
    }

    private Day day(int day, boolean voids, boolean probes) {
        Path file = folder.resolve("day-" + day + (voids ? "-voids" : "") + (probes ? "-probes" : "") + ".json");
        if (!Files.exists(file)) {
            List<VoidedTraffic> traffic = LongStream.range((long) day * SEGMENTS_A_DAY, (day + 1L) * SEGMENTS_A_DAY)
                    .mapToObj(number -> new VoidedTraffic(number, segmentRows, voids, probes))
                    .toList();
            Map<Integer, Bill> bills = new TreeMap<>();
            traffic.parallelStream()
                    .map(VoidedTraffic::bills)
                    .forEachOrdered(own -> own.forEach((period, bill) -> bills.merge(period, bill, Bill::plus)));
            List<ArchivedSegment> segments = traffic.parallelStream()
                    .map(rows -> new ParquetArchive().write(store, SHARD, rows, null))
                    .toList();
            JsonMapper.shared().writeValue(file, new Day(segments, bills));
        }
        return JsonMapper.shared().readValue(file, Day.class);
    }

    /** Does all that a node does for the last day's seal, and says what that cost. */
    private String recount(List<Day> days, Path work) throws IOException {
        int period = FIRST_PERIOD + days.size() - 1;
        List<ArchivedSegment> segments =
                days.stream().flatMap(day -> day.segments().stream()).toList();
        RecountBenchmark.Archives archives = new RecountBenchmark.Archives(store.directory(), segments);
        long startCpuNs = RecountBenchmark.cpuNs();
        long startBytes = bytesRead();
        Result result;
        try (ShardRecount recount = new ShardRecount(SPEC, SHARD, period, null, archives, limits, work)) {
            archives.throughMs = SPEC.calendar().cutMs(period) - RecountBenchmark.HEAD_START_MS;
            recount.advance().indexAhead();
            archives.throughMs = SPEC.calendar().cutMs(period);
            result = recount.finish().result();
        }
        double cpuSeconds = (RecountBenchmark.cpuNs() - startCpuNs) / 1e9;
        long readBytes = bytesRead() - startBytes;
        return "%,d clicks, %,d old voids: %.1f s of CPU, %,d MB read, %,.1f MB to export"
                .formatted(
                        checkedBill(days, period, result).clicks(),
                        result.priorPeriods().voided(),
                        cpuSeconds,
                        readBytes / 1_000_000,
                        exportedBytes(segments, result.archive()) / 1e6);
    }

    private static Bill checkedBill(List<Day> days, int period, Result result) {
        Bill billed = result.partitions().stream()
                .map(PartitionSum::total)
                .map(sum -> new Bill(sum.clicks(), sum.costMicros().longValueExact()))
                .reduce(new Bill(0, 0), Bill::plus);
        Bill expected = days.stream()
                .map(day -> day.bills().getOrDefault(period, new Bill(0, 0)))
                .reduce(new Bill(0, 0), Bill::plus);
        if (!billed.equals(expected)) {
            throw new IllegalStateException("period " + period + " bills " + billed + ", not " + expected);
        }
        return billed;
    }

    /** Without the ledger's tables. */
    private static long exportedBytes(List<ArchivedSegment> segments, Seal.ArchiveCut cut) {
        long bytes =
                cut.carried().stream().mapToLong(file -> file.ref().sizeBytes()).sum();
        for (ArchivedSegment segment : segments) {
            for (ArchiveFile file : segment.files()) {
                List<Seal.Segments> ranges = file.equals(segment.attempts()) ? cut.attempts() : cut.verdicts();
                if (ranges.stream().anyMatch(range -> range.holds(segment.number()))) {
                    bytes += file.ref().sizeBytes();
                }
            }
        }
        return bytes;
    }

    private static Path linkTree(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Path link = to.resolve(from.relativize(path));
                if (Files.isDirectory(path)) {
                    Files.createDirectories(link);
                } else {
                    Files.createLink(link, path);
                }
            }
        }
        return to;
    }

    /** What the process has read, from the page cache or the disk. */
    private static long bytesRead() throws IOException {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/self/io")).getFirst().replace("rchar: ", ""));
    }
}
