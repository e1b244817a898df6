package clickledger.storage.runs;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.io.Wire;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.store.MergedCursor;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.RunNames;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.ledger.store.RunSummary;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.ledger.store.Statement;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Mends;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Keeps a ledger replica's runs and statements as packed files. {@code docs/internals/ledger.md} has the format. */
public final class PackedRunStore implements RunStore {

    private static final String IN_MEMORY = "unwritten.run";

    private final FileStore files;
    private final Mends mends;

    private final Function<CheckedFile.Writer, RollUps> rollUps;

    public PackedRunStore(FileStore files, Mends mends) {
        this(files, mends, RollUps::new);
    }

    PackedRunStore(FileStore files, Mends mends, Function<CheckedFile.Writer, RollUps> rollUps) {
        this.mends = mends;
        this.rollUps = rollUps;
        this.files = files;
    }

    @Override
    public Packer pack() {
        RunWriter writer = new RunWriter(new MemoryFileStore(), IN_MEMORY, rollUps);
        return new Packer() {
            @Override
            public void add(Row entry) {
                writer.add(entry);
            }

            @Override
            public SortedRun finish(Publish publish) {
                try (writer) {
                    writer.addPublish(publish.watermarkMs(), publish.recordedAtMs(), Wire.pack(publish));
                    PackedRun run = writer.finish(publish.number());
                    return withRightRollUps(run, sums -> write(new MemoryFileStore(), IN_MEMORY, List.of(run), sums));
                }
            }
        };
    }

    @Override
    public SortedRun merge(List<SortedRun> runs) {
        long firstPublish = runs.getFirst().summary().firstPublish();
        long lastPublish = runs.getLast().summary().lastPublish();
        String name = RunNames.of(firstPublish, lastPublish);
        if (runs.size() == 1) {
            SortedRun copy = ((PackedRun) runs.getFirst()).copyTo(files, name);
            return copy.file().crc32c() == runs.getFirst().file().crc32c()
                    ? copy
                    : refuse("writing " + name + " changed a byte");
        }
        PackedRun merged = withRightRollUps(write(files, name, runs, rollUps), sums -> write(files, name, runs, sums));
        // No recount looks at a sealed period again.
        if (merged.fingerprint()
                != runs.stream().mapToLong(SortedRun::fingerprint).sum()) {
            return refuse("merging into " + name + " changed an entry");
        }
        return runs.stream().allMatch(run -> hasPublishesOf(merged, (PackedRun) run))
                ? merged
                : refuse("merging into " + name + " changed a publish");
    }

    private static boolean hasPublishesOf(PackedRun merged, PackedRun input) {
        return LongStream.rangeClosed(
                        input.summary().firstPublish(), input.summary().lastPublish())
                .allMatch(number -> merged.watermarkMs(number) == input.watermarkMs(number)
                        && merged.recordedAtMs(number) == input.recordedAtMs(number)
                        && Arrays.equals(merged.encodedPublish(number), input.encodedPublish(number)));
    }

    private SortedRun refuse(String problem) {
        mends.mended(Derived.LEDGER_RUN, problem + ", so it is thrown away");
        throw new IllegalStateException(problem);
    }

    /** A second try mends a passing fault, and gives the bytes that other replicas have. After a bug, reads do without. */
    private PackedRun withRightRollUps(
            PackedRun run, Function<Function<CheckedFile.Writer, RollUps>, PackedRun> writeAgain) {
        if (RollUpCheck.holds(run)) {
            return run;
        }
        mends.mended(
                Derived.ROLL_UP,
                "the roll-ups of publishes " + run.summary().firstPublish() + " to "
                        + run.summary().lastPublish() + " differed from their entries, and are written again");
        PackedRun again = writeAgain.apply(rollUps);
        return RollUpCheck.holds(again) ? again : writeAgain.apply(RollUps::none);
    }

    private static PackedRun write(
            FileStore store, String name, List<SortedRun> runs, Function<CheckedFile.Writer, RollUps> sums) {
        long firstPublish = runs.getFirst().summary().firstPublish();
        long lastPublish = runs.getLast().summary().lastPublish();
        long entries = runs.stream().mapToLong(run -> run.summary().entries()).sum();
        try (RunWriter writer = new RunWriter(store, name, sums)) {
            for (RowCursor merged = MergedCursor.over(runs); merged.next(); ) {
                writer.add(merged.row());
            }
            runs.forEach(run -> copyPublishes((PackedRun) run, writer));
            PackedRun result = writer.finish(firstPublish);
            if (result.summary().entries() != entries || result.summary().lastPublish() != lastPublish) {
                throw new IllegalStateException("merging " + entries + " entries gave " + result.summary());
            }
            return result;
        }
    }

    private static void copyPublishes(PackedRun run, RunWriter writer) {
        for (long number = run.summary().firstPublish(); number <= run.summary().lastPublish(); number++) {
            writer.addPublish(run.watermarkMs(number), run.recordedAtMs(number), run.encodedPublish(number));
        }
    }

    @Override
    public SortedRun openRun(FileRef file, RunSummary summary) {
        return new PackedRun(new CheckedFile(files, file), summary);
    }

    @Override
    public Statement.Writer writeStatement(String name) {
        return new PackedStatement.FileWriter(files, name + ".statement");
    }

    @Override
    public Statement openStatement(FileRef file) {
        return new PackedStatement(new CheckedFile(files, file));
    }
}
