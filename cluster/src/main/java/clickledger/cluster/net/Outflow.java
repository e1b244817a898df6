package clickledger.cluster.net;

import java.nio.file.Path;

/** A handler's answer to {@link Transport#stream}. The caller gets the file's bytes in its place. */
public interface Outflow {
    Path file();
}
