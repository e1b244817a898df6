package clickledger.cluster.net;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A node's TLS, from the files in its configuration folder. Only a local cluster has none, and only on loopback. */
public final class Certificates {
    public static final String AUTHORITY_FILE = "ca.pem";
    public static final String CERTIFICATE_FILE = "node.pem";
    public static final String KEY_FILE = "node.key";

    private static final String PEER_PROTOCOL = "TLSv1.3";

    /** Netty's reader, which passes over a key in the same file as the JDK's does not, is for its subclasses alone. */
    private abstract static class Pem extends SslContext {
        static X509Certificate[] certificates(File file) throws CertificateException {
            return toX509Certificates(file);
        }
    }

    private Certificates() {}

    /** For the JDK's own HTTP clients: trusts this authority and no other. */
    public static SSLContext trusting(Path authority) throws SSLException {
        SslContextBuilder client = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
        return ((JdkSslContext) client.trustManager(authority.toFile()).build()).context();
    }

    /** Each end accepts any certificate of the cluster's own authority, which signs nothing but nodes. */
    public static PeerTransport.@Nullable Tls forPeers(NodeConfig config, InstantSource wallClock) throws IOException {
        if (config.definition().local()) {
            requireLoopback(config);
            return null;
        }
        File certificate = file(config, Path.of(CERTIFICATE_FILE));
        File key = file(config, Path.of(KEY_FILE));
        TrialHandshake.require(certificate, key);
        PeerTrust authority = new PeerTrust(
                read(file(config, Path.of(AUTHORITY_FILE))), read(certificate).getFirst(), wallClock);
        return new PeerTransport.Tls(
                SslContextBuilder.forServer(certificate, key)
                        .trustManager(authority)
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols(PEER_PROTOCOL)
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(certificate, key)
                        .trustManager(authority)
                        .endpointIdentificationAlgorithm(null)
                        .protocols(PEER_PROTOCOL)
                        .build());
    }

    public static @Nullable SslContext forClients(NodeConfig config) throws SSLException {
        if (!servesTls(config)) {
            return null;
        }
        File certificate = file(config, config.settings().get(Setting.HTTP_CERTIFICATE));
        File key = file(config, config.settings().get(Setting.HTTP_KEY));
        TrialHandshake.require(certificate, key);
        return SslContextBuilder.forServer(certificate, key).build();
    }

    /** The node's own certificate, and then its issuers'. Empty if it serves no TLS. */
    public static List<X509Certificate> shownToClients(NodeConfig config) throws IOException {
        return servesTls(config) ? read(file(config, config.settings().get(Setting.HTTP_CERTIFICATE))) : List.of();
    }

    private static boolean servesTls(NodeConfig config) {
        return !config.definition().local() && config.settings().get(Setting.HTTP_TLS) != Setting.TlsEnd.PROXY;
    }

    private static List<X509Certificate> read(File file) throws IOException {
        try {
            return List.of(Pem.certificates(file));
        } catch (CertificateException e) {
            throw new ConfigException("cannot read a certificate from " + file + ": " + e.getMessage());
        }
    }

    private static void requireLoopback(NodeConfig config) {
        for (Setting<InetSocketAddress> setting : List.of(Setting.HTTP_LISTEN, Setting.PEER_LISTEN)) {
            InetSocketAddress address = config.listenAddress(setting);
            if (address.isUnresolved() || !address.getAddress().isLoopbackAddress()) {
                throw new ConfigException("setting " + setting.name()
                        + " must be a loopback address, because a local cluster has no TLS; use clickledger init");
            }
        }
    }

    private static File file(NodeConfig config, Path name) {
        File file = config.configDir().resolve(name).toFile();
        if (!file.canRead()) {
            throw new ConfigException("cannot read " + file);
        }
        return file;
    }
}
