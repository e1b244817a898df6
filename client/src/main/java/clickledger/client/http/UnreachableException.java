package clickledger.client.http;

import io.netty.handler.ssl.NotSslRecordException;
import java.security.cert.CertPathBuilderException;

/** No connection could be made, so the request was certainly not received. */
public final class UnreachableException extends NotSentException {
    UnreachableException(BaseUrl url, Throwable cause) {
        super("cannot connect to " + url + ": " + rootMessage(cause), cause);
    }

    private static String rootMessage(Throwable failure) {
        Throwable cause = failure.getCause();
        if (cause != null) {
            return rootMessage(cause);
        }
        if (failure instanceof CertPathBuilderException) {
            return "its certificate is from an authority that is not trusted here. Give the cluster's ca.pem with --ca, or as the client's CA file";
        }
        return failure instanceof NotSslRecordException
                ? "it does not speak HTTPS, so begin its URL with http://"
                : String.valueOf(failure.getMessage());
    }
}
