package clickledger.core.ledger.shard;

import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.io.Wire;
import clickledger.core.ledger.publish.Chain;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A ledger replica's state right after a publish, when no delta is pending and every entry is in a run file. */
@Format("ledger.checkpoint")
record LedgerCheckpoint(
        Positions.Saved positions, List<Chain> chains, List<RunSet.Saved> runs, List<Statements.Saved> statements) {

    static LedgerCheckpoint of(ClusterSpec spec, @Nullable Checkpoint checkpoint) {
        if (checkpoint == null) {
            return new LedgerCheckpoint(Positions.Saved.initial(spec), List.of(), List.of(), List.of());
        }
        return Wire.decode(checkpoint.state(), LedgerCheckpoint.class);
    }

    List<FileRef> files() {
        return Stream.concat(
                        runs.stream().map(RunSet.Saved::file),
                        statements.stream().map(Statements.Saved::file).filter(Objects::nonNull))
                .toList();
    }
}
