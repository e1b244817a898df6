package clickledger.storage.verdicts;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import com.dynatrace.hash4j.hashing.Hasher64;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the large runs covered by a few {@link IndexFile}s in each stripe, so that an id costs few reads however many there are. It builds one file
 * at a time, off the loop. Nothing waits for that, and no answer depends on it. On the loop only.
 */
final class RunIndex {
    private static final Logger LOG = LoggerFactory.getLogger(RunIndex.class);

    /** A file takes in each smaller one that has at most so many times its ids. So a stripe of 1,000 runs has three. */
    private static final int GROWTH = 8;

    /** Bounds a build's time, where a replica has no index yet. */
    private static final int MAX_NEW_RUNS = 16;

    private final FileStore files;
    private final Loop loop;
    private final Hasher64 hasher;
    private final StoreShape shape;
    private IndexedRuns current;
    private @Nullable IndexBuild building;

    /** Finds the files that an earlier start has left. {@link #follow} must come next. */
    RunIndex(FileStore files, Loop loop, Hasher64 hasher, StoreShape shape, List<VerdictRun> runs) {
        this.files = files;
        this.loop = loop;
        this.hasher = hasher;
        this.shape = shape;
        current = new IndexedRuns(
                shape, runs, runs.stream().anyMatch(VerdictRun::isLarge) ? openFiles() : List.of(), this::heard);
    }

    IndexedRuns current() {
        return current;
    }

    /** Takes the runs as they are now, oldest first, and begins any build that is due. */
    void follow(List<VerdictRun> runs) {
        use(runs, inUse());
        build();
    }

    /** The files that must not be deleted. */
    Stream<String> neededNames() {
        return Stream.concat(
                inUse().map(IndexFile::name), building == null ? Stream.empty() : building.fileNames().stream());
    }

    /** A crash may have left a file beside those that it replaces, so the larger come first. */
    private List<IndexFile> openFiles() {
        List<IndexFile> opened = new ArrayList<>();
        for (String name : files.listWorkingFiles(IndexFile.PREFIX)) {
            try {
                opened.add(IndexFile.open(files, name, shape));
            } catch (DamagedFileException damage) {
                warnOf(damage);
            } catch (Refusal _) {
                // It was just deleted.
            }
        }
        opened.sort(Comparator.comparingInt(file -> -file.layout().slots()));
        return opened;
    }

    private Stream<IndexFile> inUse() {
        IndexedRuns now = current;
        return IntStream.range(0, shape.stripes())
                .boxed()
                .flatMap(stripe -> now.coveredIn(stripe).stream())
                .map(IndexedRuns.Covered::file);
    }

    private void use(List<VerdictRun> runs, Stream<IndexFile> wanted) {
        current = new IndexedRuns(shape, runs, wanted.toList(), this::heard);
    }

    private void heard(DamagedFileException damage) {
        loop.execute(() -> drop(damage));
    }

    private void drop(DamagedFileException damage) {
        if (inUse().anyMatch(file -> file.name().equals(damage.file()))) {
            warnOf(damage);
            use(current.runs(), inUse().filter(file -> !file.name().equals(damage.file())));
            build();
        }
    }

    private void build() {
        IndexBuild build = building == null ? plan() : null;
        if (build == null) {
            return;
        }
        building = build;
        loop.whenDone(loop.search(() -> write(build)), (next, failure) -> {
            building = null;
            if (failure == null) {
                next.run();
            } else {
                failed(Refusal.unwrap(failure));
            }
        });
    }

    /**
     * Off the loop, and gives what the loop does next. Work that fails for a damaged file has that file repaired, which for one that is in no
     * checkpoint means a restart.
     */
    private Runnable write(IndexBuild build) {
        try {
            IndexFile written = build.write(files);
            return () -> replace(build.replaced(), written);
        } catch (DamagedFileException damage) {
            if (!damage.file().startsWith(IndexFile.PREFIX)) {
                throw damage;
            }
            return () -> drop(damage);
        }
    }

    private void replace(List<IndexFile> replaced, IndexFile written) {
        use(current.runs(), Stream.concat(Stream.of(written), inUse().filter(file -> !replaced.contains(file))));
        build();
    }

    private static void failed(Throwable failure) {
        if (failure instanceof DamagedFileException damage) {
            throw damage;
        }
        LOG.warn("The index of verdict histories waits for the next checkpoint: {}", failure.toString());
    }

    /** For the stripe that lacks the most runs. A single one costs no more reads than its index would. */
    private @Nullable IndexBuild plan() {
        int stripe = IntStream.range(0, shape.stripes())
                .boxed()
                .max(Comparator.comparingInt(
                        each -> current.largeUncoveredIn(each).size()))
                .orElseThrow();
        List<VerdictRun> lacking = current.largeUncoveredIn(stripe);
        if (lacking.size() < 2) {
            return null;
        }
        List<VerdictRun> added = lacking.reversed().stream().limit(MAX_NEW_RUNS).toList();
        long items = VerdictRun.itemsOf(added);
        List<IndexedRuns.Covered> replaced = new ArrayList<>();
        for (IndexedRuns.Covered old : current.coveredIn(stripe).stream()
                .sorted(Comparator.comparingLong(each -> VerdictRun.itemsOf(each.runs())))
                .toList()) {
            if (VerdictRun.itemsOf(old.runs()) <= GROWTH * items) {
                items += VerdictRun.itemsOf(old.runs());
                replaced.add(old);
            }
        }
        return new IndexBuild(shape, hasher, stripe, added, replaced);
    }

    private static void warnOf(DamagedFileException damage) {
        LOG.warn("A part of the index of verdict histories is built again: {}", damage.getMessage());
    }
}
