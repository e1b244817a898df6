package clickledger.core.ledger.store;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.ledger.Publish;
import clickledger.core.replica.Mends;
import java.util.List;

/**
 * Makes and opens a ledger replica's runs and statements. A file's name and bytes depend only on the entries that it
 * holds, so any replica's copy can replace a damaged one. Safe for any thread; opening reads nothing.
 */
public interface RunStore {
    /** Opens a replica's store. */
    interface Factory {
        RunStore open(FileStore files, Mends mends);
    }

    /** Takes one publish's entries in key order. */
    interface Packer {
        void add(Row entry);

        SortedRun finish(Publish publish);
    }

    /** Starts a run that lives in memory. */
    Packer pack();

    /** Writes consecutive runs as one durable file, with every entry unchanged. */
    SortedRun merge(List<SortedRun> runs);

    SortedRun openRun(FileRef file, RunSummary summary);

    /** The file's name begins with {@code name}. */
    Statement.Writer writeStatement(String name);

    Statement openStatement(FileRef file);
}
