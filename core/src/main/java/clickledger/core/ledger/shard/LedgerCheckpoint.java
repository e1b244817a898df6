package clickledger.core.ledger.shard;

import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.io.FormatException;
import clickledger.core.io.Since;
import clickledger.core.io.Wire;
import clickledger.core.ledger.budgets.SavedChanges;
import clickledger.core.ledger.publish.Chain;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Derived;
import clickledger.core.replica.StateDigest;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A ledger replica's state right after a publish, when no delta is pending and every entry is in a run file. */
@Format("ledger.checkpoint")
record LedgerCheckpoint(
        Positions.Saved positions,
        List<Chain> chains,
        List<RunSet.Saved> runs,
        List<Statements.Saved> statements,
        @Since(5) @Nullable SavedChanges budgets) {

    static LedgerCheckpoint of(ClusterSpec spec, @Nullable Checkpoint checkpoint) {
        if (checkpoint == null) {
            return new LedgerCheckpoint(Positions.Saved.initial(spec), List.of(), List.of(), List.of(), null);
        }
        return Wire.decode(checkpoint.state(), LedgerCheckpoint.class);
    }

    /** Replicas merge runs and write statements at their own pace, so each of those has a digest of its own. */
    static List<StateDigest> digests(Checkpoint checkpoint) {
        LedgerCheckpoint state = Wire.decode(checkpoint.state(), LedgerCheckpoint.class);
        if (!state.files().equals(checkpoint.files())) {
            throw new FormatException("its state names other files than it lists");
        }
        return Stream.of(
                        Stream.of(StateDigest.ofState(
                                checkpoint,
                                state.budgets == null
                                        ? List.of(state.positions, state.chains)
                                        : List.of(state.positions, state.chains, state.budgets))),
                        StateDigest.ofNewest(Derived.CHECKPOINT, state.changeFiles(), FileRef::name),
                        StateDigest.ofNewest(
                                Derived.LEDGER_RUN,
                                state.runs,
                                run -> run.file().name()),
                        StateDigest.ofNewest(
                                Derived.STATEMENT,
                                state.statements,
                                saved -> saved.file() == null
                                        ? "the close of "
                                                + BillingCalendar.name(
                                                        saved.chain().period())
                                                + (saved.edition() == 0 ? "" : ", edition " + saved.edition())
                                        : saved.file().name()))
                .flatMap(digests -> digests)
                .toList();
    }

    List<FileRef> files() {
        return Stream.of(
                        runs.stream().map(RunSet.Saved::file),
                        statements.stream().flatMap(Statements.Saved::files),
                        changeFiles().stream())
                .flatMap(files -> files)
                .toList();
    }

    private List<FileRef> changeFiles() {
        return budgets == null ? List.of() : budgets.files();
    }
}
