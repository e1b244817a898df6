package clickledger.client.http;

import org.jspecify.annotations.Nullable;
import java.io.IOException;

/** The request was certainly not received, so any request may be sent again. */
public class NotSentException extends IOException {
    NotSentException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
