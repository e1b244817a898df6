package clickledger.cluster.aside;

import java.io.IOException;

/** Something that is read from the disk each time it is needed. */
public interface Source<T> {
    T read() throws IOException;
}
