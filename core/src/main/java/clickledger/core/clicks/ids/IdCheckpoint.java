package clickledger.core.clicks.ids;

import clickledger.core.io.FileRef;
import java.util.List;

/** The id index's part of a checkpoint. {@link IdIndex.Factory} needs only the state, which names the files too. */
public record IdCheckpoint(byte[] state, List<FileRef> files) {}
