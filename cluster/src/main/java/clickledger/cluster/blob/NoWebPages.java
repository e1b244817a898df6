package clickledger.cluster.blob;

import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Fails a read that a proxy has answered with 200 and a page of its own, which would pass for a damaged object or an empty listing.
 * No object and no listing is HTML. Writes are left alone, since some stores answer them with that type.
 */
final class NoWebPages implements ExecutionInterceptor {
    @Override
    public void afterTransmission(Context.AfterTransmission call, ExecutionAttributes attributes) {
        SdkHttpMethod method = call.httpRequest().method();
        SdkHttpResponse answer = call.httpResponse();
        if ((method == SdkHttpMethod.GET || method == SdkHttpMethod.HEAD)
                && answer.isSuccessful()
                && answer.firstMatchingHeader("Content-Type").orElse("").startsWith("text/html")) {
            throw SdkException.create("a web page came in place of the bucket's answer", null);
        }
    }
}
