package clickledger.core.ledger.shard;

import clickledger.core.io.FileRef;
import clickledger.core.io.MergeTiers;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The age of a ledger shard's files, where no replica runs that could tell it. */
public final class LedgerFiles {
    private LedgerFiles() {}

    /**
     * The oldest runs but for those that are {@code passedOver}, up to the first that holds something of a later period or may yet be
     * merged. The newest is never among them. Every replica ends up with these very files.
     */
    public static Stream<FileRef> finalRuns(
            int period, ClusterSpec spec, Checkpoint checkpoint, LedgerLimits limits, Predicate<FileRef> passedOver) {
        List<RunSet.Saved> runs = LedgerCheckpoint.of(spec, checkpoint).runs();
        MergeTiers<RunSet.Saved> tiers = new MergeTiers<>(RunSet.Saved::firstFlush, RunSet.Saved::flushes);
        return runs.stream()
                .limit(Math.max(0, runs.size() - 1))
                .filter(run -> !passedOver.test(run.file()))
                .takeWhile(run -> run.summary().lastPeriod() <= period
                        && !limits.allowMerging(tiers.destinedWith(run, runs).stream()
                                .map(RunSet.Saved::summary)
                                .toList()))
                .map(RunSet.Saved::file);
    }

    /** The runs and statements that no merge needs, and no close, even if the last one is done again. */
    static List<FileRef> onlyForReads(ClusterSpec spec, Checkpoint checkpoint, LedgerLimits limits) {
        List<Statements.Saved> written = LedgerCheckpoint.of(spec, checkpoint).statements().stream()
                .takeWhile(statement -> statement.file() != null)
                .toList();
        int count = Math.max(0, written.size() - 2);
        return Stream.concat(
                        finalRuns(spec.firstPeriod() + count - 1, spec, checkpoint, limits, _ -> false)
                                .limit(count == 0 ? 0 : Long.MAX_VALUE),
                        written.stream().limit(count).map(statement -> Objects.requireNonNull(statement.file())))
                .toList();
    }

    /** Those of a checkpoint that hold nothing of a later period. */
    public static Set<FileRef> through(int period, ClusterSpec spec, Checkpoint checkpoint) {
        LedgerCheckpoint state = LedgerCheckpoint.of(spec, checkpoint);
        return Stream.concat(
                        state.runs().stream()
                                .filter(run -> run.summary().lastPeriod() <= period)
                                .map(RunSet.Saved::file),
                        state.statements().stream()
                                .filter(statement -> statement.chain().period() <= period)
                                .flatMap(Statements.Saved::files))
                .collect(Collectors.toSet());
    }
}
