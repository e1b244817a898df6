package clickledger.core.io;

/** Sound bytes that this release cannot read. That is not damage, so nothing tries to repair it. */
public final class FormatException extends IllegalStateException {
    public FormatException(String message) {
        super(message);
    }

    FormatException(String message, Throwable cause) {
        super(message, cause);
    }
}
