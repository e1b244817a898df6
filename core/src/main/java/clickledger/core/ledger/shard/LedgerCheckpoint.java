package clickledger.core.ledger.shard;

import clickledger.core.io.FileRef;
import clickledger.core.io.FormatVersion;
import clickledger.core.io.Wire;
import clickledger.core.ledger.publish.Chain;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A ledger replica's state right after a publish, when no delta is pending and every entry is in a run file. */
record LedgerCheckpoint(
        int version,
        Positions.Saved positions,
        List<Chain> chains,
        List<RunSet.Saved> runs,
        List<Statements.Saved> statements) {

    static final int VERSION = 1;

    static LedgerCheckpoint of(ClusterSpec spec, @Nullable Checkpoint checkpoint) {
        if (checkpoint == null) {
            return new LedgerCheckpoint(VERSION, Positions.Saved.initial(spec), List.of(), List.of(), List.of());
        }
        LedgerCheckpoint state = Wire.decode(checkpoint.state(), LedgerCheckpoint.class);
        FormatVersion.require("the ledger's checkpoint", state.version(), VERSION);
        return state;
    }

    List<FileRef> files() {
        return Stream.concat(
                        runs.stream().map(RunSet.Saved::file),
                        statements.stream().map(Statements.Saved::file).filter(Objects::nonNull))
                .toList();
    }
}
