package clickledger.bench.run;

/** A run could not be carried through. */
public final class LoadException extends RuntimeException {
    LoadException(String message) {
        super(message);
    }
}
