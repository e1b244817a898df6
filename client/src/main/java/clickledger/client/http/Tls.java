package clickledger.client.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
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

    private final @Nullable Path caFile;

    // Guarded by this.
    private byte[] authorities = new byte[0];
    private SslContext context;

    /** Without a file, it trusts the JVM's authorities. */
    Tls(@Nullable Path caFile) {
        this.caFile = caFile;
        try {
            if (caFile != null) {
                authorities = Files.readAllBytes(caFile);
            }
            context = caFile == null ? newBuilder().build() : trusting(authorities);
        } catch (IOException | IllegalArgumentException e) {
            throw new IllegalArgumentException("cannot read CA certificates from " + caFile, e);
        }
    }

    private static SslContextBuilder newBuilder() {
        return SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    }

    private static SslContext trusting(byte[] pem) throws SSLException {
        return newBuilder().trustManager(new ByteArrayInputStream(pem)).build();
    }

    /** A sender outlives a change of the cluster's authority, so each new connection goes by what the file has now. */
    private synchronized SslContext currentContext() {
        if (caFile == null) {
            return context;
        }
        try {
            byte[] now = Files.readAllBytes(caFile);
            if (!Arrays.equals(now, authorities)) {
                context = trusting(now);
                authorities = now;
            }
        } catch (IOException | IllegalArgumentException unreadable) {
            // It may be half written, or have been a temporary file. Its last sound content still holds.
        }
        return context;
    }

    /** After its handshake, {@link #verifyName} must pass before anything is sent. */
    SslHandler newHandler(ByteBufAllocator allocator, BaseUrl url) {
        SslHandler handler = currentContext().newHandler(allocator, url.host(), url.port());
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
