package clickledger.cluster.files;

import clickledger.core.io.Format;
import clickledger.core.replica.Derived;
import org.jspecify.annotations.Nullable;

/**
 * The note beside a checkpoint that a majority has contradicted its replica. Without it a restart would offer the checkpoint
 * again, and one copy would make its state the majority's.
 *
 * @param index the checkpoint's, so that a note which a crash has left behind doesn't count against the next
 */
@Format("files.outvoted")
public record Outvoted(
        long index, Derived kind, String reason, @Nullable String disguisedFile) {}
