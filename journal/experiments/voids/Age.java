package clickledger.storage.verdicts;

import clickledger.blocks.ClickIds;
import clickledger.core.clicks.verdicts.Lull;
import clickledger.core.io.Wire;
import clickledger.storage.disk.DiskFileStore;
import clickledger.testkit.ManualLoop;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.function.*;

/** Age FOLDER IDS_A_RUN RUNS...: what an absent id costs a store of so many large runs, by each cure. Compile it with storage's test classpath. */
public class Age {
    static Path folder;
    static CountingStore files;

    public static void main(String[] args) throws Exception {
        files = new CountingStore(new DiskFileStore(folder = Path.of(args[0])));
        int ids = Integer.parseInt(args[1]);
        List<RunInfo> runs = new ArrayList<>();
        for (int arg = 2; arg < args.length; arg++) {
            while (runs.size() < Integer.parseInt(args[arg])) {
                runs.add(write(runs.size(), ids));
            }
            byte[] state = Wire.pack(new RunVerdictStore.State(runs.size(), runs));
            files.listWorkingFiles(IndexFile.PREFIX).forEach(files::delete);
            ManualLoop loop = new ManualLoop();
            RunVerdictStore plain = open(state, new ManualLoop(), 0), held = open(state, new ManualLoop(), 1 << 30), indexed = open(state, loop, 0);
            long began = cpuNs();
            loop.run(0);
            long buildNs = cpuNs() - began, all = (long) ids * runs.size(), bytes = 0;
            indexed.deleteObsolete(List.of());
            for (String name : files.listWorkingFiles(IndexFile.PREFIX)) {
                bytes += Files.size(folder.resolve(name));
            }
            System.out.printf("%d runs of %d: built from nothing in %d ns an id; %.1f bytes an id in %d files%n", runs.size(), ids, buildNs / all, bytes / (double) all, files.listWorkingFiles(IndexFile.PREFIX).size());
            Lull lull = indexed.lulls(runs.size()).apply("new");
            for (int turn = 0; turn < 4; turn++) {
                boolean cold = turn == 3;
                System.out.println(cold ? "  cold" : "  cached");
                time("ask each run", plain::get, cold ? 30 : 2000, cold);
                time("hold the directories", held::get, cold ? 500 : 50_000, cold);
                time("index", indexed::get, cold ? 500 : 100_000, cold);
                time("with a lull", id -> plain.get(id, lull), 200_000, cold);
            }
        }
    }

    static RunVerdictStore open(byte[] state, ManualLoop loop, int held) {
        return new RunVerdictStore(files, loop, 42, state, 0, UnaryOperator.identity(), new StoreShape(held, 4, 40));
    }

    static RunInfo write(int run, int ids) {
        var hasher = Hashing.komihash5_0(42);
        Generation generation = new Generation(run, hasher);
        Random random = new Random(run);
        for (int i = 0; i < ids; i++) {
            byte[] id = ClickIds.pack(new UUID(random.nextLong(), random.nextLong()).toString());
            generation.put(hasher.hashBytesToLong(id), id, -1, new byte[58], run);
        }
        return VerdictRunWriter.write(files, generation.fileName(), generation.span(), generation.sorted(), ids);
    }

    static void time(String name, Function<String, byte[]> get, int count, boolean cold) throws Exception {
        Random random = new Random();
        List<String> ids = random.longs(count).mapToObj(n -> new UUID(n, ~n).toString()).toList();
        if (cold) {
            new ProcessBuilder("sh", "-c", "for f in " + folder + "/*; do dd if=$f iflag=nocache count=0 status=none; done").start().waitFor();
        } else {
            ids.forEach(get::apply);
        }
        files.reads().set(0);
        long began = System.nanoTime(), cpu = cpuNs();
        ids.forEach(get::apply);
        System.out.printf("    %-22s %7.2f reads %9.1f us, CPU %8.1f%n", name, files.reads().get() / (double) count, (System.nanoTime() - began) / 1e3 / count, (cpuNs() - cpu) / 1e3 / count);
    }

    static long cpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
