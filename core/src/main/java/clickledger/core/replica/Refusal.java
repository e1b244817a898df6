package clickledger.core.replica;

import clickledger.core.io.Since;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Why a request has no answer. The code and the message travel between nodes, and the message reaches the user. */
public final class Refusal extends RuntimeException {
    /** Only {@link #UNKNOWN} leaves it open whether a write was stored. */
    public enum Code {
        NOT_LEADER,
        UNAVAILABLE,
        OVERLOADED,
        UNKNOWN,
        INVALID,
        NOT_FOUND,
        CONFLICT,
        /** A click shard has handed over some of the keys that the request is for. */
        @Since(3)
        MOVED
    }

    private final Code code;

    public Refusal(Code code, String message) {
        super(message, null, false, false);
        this.code = code;
    }

    public Code code() {
        return code;
    }

    /** The refusal behind a failed future. Any other failure is {@link Code#UNKNOWN}. */
    public static Refusal of(Throwable failure) {
        Throwable cause = unwrap(failure);
        return cause instanceof Refusal refusal ? refusal : new Refusal(Code.UNKNOWN, cause.toString());
    }

    /** Strips the wrappers that futures put around a failure. */
    public static Throwable unwrap(Throwable failure) {
        Throwable cause = failure.getCause();
        boolean wrapper = failure instanceof CompletionException || failure instanceof ExecutionException;
        return wrapper && cause != null ? unwrap(cause) : failure;
    }
}
