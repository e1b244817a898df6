package clickledger.client.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Whom a client trusts. A server's certificate must always name the URL's host. The JDK checks that, but refuses any
 * name with an underscore, so for those the certificate must list exactly that name.
 */
final class Tls {
    private static final int DNS_NAME = 2;

    private final SslContext context;

    /** Without a file, it trusts the JVM's authorities. */
    Tls(@Nullable Path caFile) {
        try {
            SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
            context = (caFile == null ? builder : builder.trustManager(caFile.toFile())).build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new IllegalArgumentException("cannot read CA certificates from " + caFile, e);
        }
    }

    /** After its handshake, {@link #verifyName} must pass before anything is sent. */
    SslHandler newHandler(ByteBufAllocator allocator, BaseUrl url) {
        SslHandler handler = context.newHandler(allocator, url.host(), url.port());
        if (!jdkChecks(url.host())) {
            SSLParameters parameters = handler.engine().getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("");
            handler.engine().setSSLParameters(parameters);
        }
        return handler;
    }

    static void verifyName(SslHandler handler, String host)
            throws SSLPeerUnverifiedException, CertificateParsingException {
        if (jdkChecks(host)) {
            return;
        }
        X509Certificate leaf = (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
        Collection<List<?>> names = leaf.getSubjectAlternativeNames();
        if (names == null
                || names.stream()
                        .noneMatch(
                                name -> name.get(0).equals(DNS_NAME) && host.equalsIgnoreCase((String) name.get(1)))) {
            throw new SSLPeerUnverifiedException("the certificate has no name matching " + host);
        }
    }

    private static boolean jdkChecks(String host) {
        return host.indexOf('_') < 0;
    }
}
