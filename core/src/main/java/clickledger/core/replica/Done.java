package clickledger.core.replica;

import clickledger.core.io.Format;

/** The answer to a request that has nothing to report but success. */
@Format("done")
public record Done() {
    public static final Done DONE = new Done();
}
