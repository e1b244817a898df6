package clickledger.core.replica;

/** The answer to a request that has nothing to report but success. */
public record Done() {
    public static final Done DONE = new Done();
}
