package clickledger.cluster.host;

import clickledger.cluster.raft.LogBase;
import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.replica.Checkpoint;
import java.util.List;

/** A checkpoint as it is stored and sent: the replica's state and files, and its place in the log. */
@Format("host.manifest")
record Manifest(LogBase base, byte[] state, List<FileRef> files) {
    long index() {
        return base.index();
    }

    Checkpoint checkpoint() {
        return new Checkpoint(base.index(), state, files);
    }
}
