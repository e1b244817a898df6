package clickledger.recount;

import static clickledger.recount.PeriodBorders.DAY_MS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Recounts one UTC day of a stopped node's click shard, and prints each slice's cost and a hash of the result. It needs the recount's
 * class path. Arguments: the shard's files, a working folder, the day, grace in minutes, threads, rounds, and the way: sql, whole (quick, all
 * at the cut) or follow (quick, as the files land). Each round starts with the notes and indexes that the day before leaves.
 * With -DlastMinutes=N it counts only the end of the day, and keeps all notes.
 */
public class RecountRace {
    static long cpu, wall, total;

    public static void main(String[] args) throws Exception {
        Path files = Path.of(args[0]), work = Files.createDirectories(Path.of(args[1]));
        LocalDate day = LocalDate.parse(args[2]);
        long startMs = day.toEpochDay() * DAY_MS;
        PeriodBorders borders = new PeriodBorders(startMs, startMs + DAY_MS, Long.parseLong(args[3]) * 60_000);
        Limits limits = new Limits(Integer.parseInt(args[4]), 1L << 30, 32L << 30);
        List<SegmentFiles> all = manifest(files, work, limits);
        ServiceDays days = new ServiceDays(day, LongStream.range(0, ServiceDays.COUNT).mapToObj(back -> startMs - back * DAY_MS).toList());
        long rows = all.stream().filter(s -> s.firstStampMs() >= startMs && s.firstStampMs() < borders.endMs()).mapToLong(SegmentFiles::rows).sum();
        for (int round = 0; round < Integer.parseInt(args[5]); round++) {
            for (SegmentFiles segment : Long.getLong("lastMinutes") == null ? all : List.<SegmentFiles>of()) {
                for (SegmentFiles.File file : segment.firstStampMs() >= borders.previousCutMs() ? segment.files() : List.<SegmentFiles.File>of()) {
                    Files.deleteIfExists(work.resolve("notes").resolve(file.sha256() + ".note"));
                }
            }
            try (var indexes = Files.newDirectoryStream(Files.createDirectories(work.resolve("index")), "*" + day.minusDays(1) + "*")) {
                indexes.forEach(Scratch::delete);
            }
            lap(null);
            total = 0;
            try (PeriodRecount recount = new PeriodRecount(borders, new ShardShare(0, 1, List.of(), borders.cutMs() - Long.getLong("lastMinutes", 10_000) * 60_000), files::resolve, limits, work, new OldRows.Indexed(work.resolve("index")));
                    SourceSums sums = new SourceSums(recount, days, limits, work, SourceTable.MAX_ROWS)) {
                sums.follow();
                Notes.Room room = Notes.Room.within(limits);
                if (!args[6].equals("sql")) {
                    recount.use(new Notes(work.resolve("notes"), days, room, Throwable::printStackTrace));
                }
                long waiting = 0;
                for (SegmentFiles next : args[6].equals("follow") ? all : List.<SegmentFiles>of()) {
                    long heldMs = next.firstStampMs();
                    if (heldMs >= recount.throughMs() && heldMs < borders.cutMs()) {
                        if (waiting >= room.rows() || (waiting >= 100_000 && heldMs - recount.throughMs() >= borders.cutMs() - heldMs)) {
                            recount.advance(_ -> all, heldMs);
                            lap("slice of %,d".formatted(waiting));
                            waiting = 0;
                        }
                        waiting += next.rows();
                    }
                }
                recount.advance(_ -> all, Long.MAX_VALUE);
                lap("at the cut, %,d".formatted(waiting));
                List<String> carried = recount.writeCarriedRows().stream().map(file -> file.rows() + " " + file.sha256().substring(0, 8)).toList();
                String sources = sums.write().map(table -> Hashing.of(table.path()).substring(0, 8)).orElse("");
                lap("carried files and sources");
                recount.indexForNextPeriod();
                lap("index");
                System.out.printf("%s: %,d ns a row. %s %s carried %s sources %s%n", args[6], total / rows, recount.counts(),
                        Hashing.of("" + recount.partitions() + recount.priorPeriods() + recount.duplicatesDigest() + recount.voidsDigest() + recount.rowsDigest(0)).substring(0, 8),
                        carried, sources);
            }
        }
    }

    static void lap(String what) {
        long nowCpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos(), now = System.nanoTime();
        if (what != null) {
            System.out.printf("  %-28s CPU %6.2f s, elapsed %6.2f s%n", what, (nowCpu - cpu) / 1e9, (now - wall) / 1e9);
        }
        total += nowCpu - cpu;
        cpu = nowCpu;
        wall = now;
    }

    static List<SegmentFiles> manifest(Path files, Path work, Limits limits) throws Exception {
        Path saved = work.resolve("manifest.txt");
        if (!Files.exists(saved)) {
            List<String> lines = new ArrayList<>();
            try (Database db = new Database(limits, work.resolve("spill"))) {
                db.query("SELECT filename, min(position), max(position) + 1, min(stamp_ms), max(stamp_ms) FROM read_parquet('" + files.toAbsolutePath()
                        + "/*s-click-0-0*.parquet', union_by_name = true) GROUP BY 1 ORDER BY 1", r -> {
                    Path p = Path.of(r.getString(1));
                    lines.add(p.getFileName() + " " + Hashing.of(p) + " " + r.getLong(2) + " " + r.getLong(3) + " " + r.getLong(4) + " " + r.getLong(5));
                });
            }
            Files.write(saved, lines);
        }
        TreeMap<Long, SegmentFiles> all = new TreeMap<>();
        for (String line : Files.readAllLines(saved)) {
            String[] w = line.split(" ");
            long number = Long.parseLong(w[0].split("-")[3]);
            SegmentFiles.File f = new SegmentFiles.File(w[0], w[1]);
            boolean attempts = w[0].startsWith("attempts");
            all.merge(number, new SegmentFiles(number, Long.parseLong(w[2]), Long.parseLong(w[3]), Long.parseLong(w[4]), Long.parseLong(w[5]), attempts ? f : null, attempts ? null : f),
                    (x, y) -> new SegmentFiles(number, Math.min(x.firstPosition(), y.firstPosition()), Math.max(x.endPosition(), y.endPosition()),
                            Math.min(x.firstStampMs(), y.firstStampMs()), Math.max(x.lastStampMs(), y.lastStampMs()), x.attempts(), y.verdicts()));
        }
        return List.copyOf(all.values());
    }
}
