package clickledger.core.ledger.shard;

import clickledger.core.io.FileRef;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The age of a ledger shard's files, where no replica runs that could tell it. */
public final class LedgerFiles {
    private LedgerFiles() {}

    /** Those of a checkpoint that hold nothing of a later period. */
    public static Set<FileRef> through(int period, ClusterSpec spec, Checkpoint checkpoint) {
        LedgerCheckpoint state = LedgerCheckpoint.of(spec, checkpoint);
        return Stream.concat(
                        state.runs().stream()
                                .filter(run -> run.summary().lastPeriod() <= period)
                                .map(RunSet.Saved::file),
                        state.statements().stream()
                                .filter(statement -> statement.chain().period() <= period)
                                .map(Statements.Saved::file)
                                .filter(Objects::nonNull))
                .collect(Collectors.toSet());
    }
}
