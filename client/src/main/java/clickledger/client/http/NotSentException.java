package clickledger.client.http;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The request was certainly not received, so any request may be sent again. */
public class NotSentException extends IOException {
    NotSentException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
