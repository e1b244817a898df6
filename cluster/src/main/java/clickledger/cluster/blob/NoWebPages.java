package clickledger.cluster.blob;

import java.util.Locale;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;

/**
 * Fails a read that a proxy has answered with 200 and a page of its own, which would pass for a damaged object or an empty listing.
 * No object and no listing is HTML. A tool may have copied an object as text or JSON, but the bucket then gives its ETag.
 * Writes are left alone, since some stores answer them with such types.
 */
final class NoWebPages implements ExecutionInterceptor {
    @Override
    public void afterTransmission(Context.AfterTransmission call, ExecutionAttributes attributes) {
        SdkHttpMethod method = call.httpRequest().method();
        SdkHttpResponse answer = call.httpResponse();
        String type = answer.firstMatchingHeader("Content-Type").orElse("").toLowerCase(Locale.ROOT);
        boolean isNotice = (call.request() instanceof GetObjectRequest || call.request() instanceof HeadObjectRequest)
                && (type.startsWith("text/plain") || type.startsWith("application/json"))
                && answer.firstMatchingHeader("ETag").isEmpty();
        if ((method == SdkHttpMethod.GET || method == SdkHttpMethod.HEAD)
                && answer.isSuccessful()
                && (type.startsWith("text/html") || isNotice)) {
            throw SdkException.create("a web page came in place of the bucket's answer", null);
        }
    }
}
