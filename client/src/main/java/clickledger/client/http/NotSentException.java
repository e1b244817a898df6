package clickledger.client.http;

import java.io.IOException;

/** The request was certainly not received, so any request may be sent again. */
public class NotSentException extends IOException {
    NotSentException(String message, Throwable cause) {
        super(message, cause);
    }
}
