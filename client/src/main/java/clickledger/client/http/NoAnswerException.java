package clickledger.client.http;

import java.io.IOException;

/** A request's time ran out. */
public final class NoAnswerException extends IOException {
    NoAnswerException(String message) {
        super(message);
    }
}
