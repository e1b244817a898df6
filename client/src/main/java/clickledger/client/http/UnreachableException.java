package clickledger.client.http;

/** No connection could be made, so the request was certainly not received. */
public final class UnreachableException extends NotSentException {
    UnreachableException(BaseUrl url, Throwable cause) {
        super("cannot connect to " + url + ": " + rootMessage(cause), cause);
    }

    private static String rootMessage(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause != null ? rootMessage(cause) : String.valueOf(failure.getMessage());
    }
}
