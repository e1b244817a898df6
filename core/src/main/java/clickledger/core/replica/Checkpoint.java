package clickledger.core.replica;

import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.io.Header;
import java.util.List;

/**
 * A replica's whole state after the log entry at {@code index}: a small blob and the immutable files that it names.
 * Any replica of the shard can start from it once it has copied those files.
 */
@Format("checkpoint")
public record Checkpoint(long index, byte[] state, List<FileRef> files) {
    /** The oldest format version that can read its state. */
    public int formatVersion() {
        return state.length == 0 ? 0 : Header.read(state, 0).version();
    }
}
