package clickledger.cluster.net;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.core.io.Sha256;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A node's TLS, from one reading of the files in its configuration folder.
 *
 * @param signer the authority that vouches for the chain that peers are shown
 * @param shownToClients the node's own certificate, and then its issuers'. Empty if a proxy ends their TLS
 */
public record Certificates(
        Sources sources,
        List<X509Certificate> authorities,
        Optional<X509Certificate> signer,
        List<X509Certificate> shownToPeers,
        List<X509Certificate> shownToClients,
        SslContext peerServer,
        SslContext peerClient,
        @Nullable SslContext forClients) {
    public static final String AUTHORITY_FILE = "ca.pem";
    public static final String CERTIFICATE_FILE = "node.pem";
    public static final String KEY_FILE = "node.key";

    private static final String PEER_PROTOCOL = "TLSv1.3";

    record Pair(PemFile chain, PemFile key) {
        static Pair read(Path folder, Path chain, Path key) {
            return new Pair(PemFile.read(folder.resolve(chain)), PemFile.read(folder.resolve(key)));
        }

        SslContext triedServer() throws SSLException {
            SslContext server =
                    SslContextBuilder.forServer(key.key(), chain.certificates()).build();
            TrialHandshake.require(server, chain.path(), key.path());
            return server;
        }
    }

    record Sources(
            PemFile authorities, Pair peers, @Nullable Pair clients) {
        static Sources read(NodeConfig config) {
            Path folder = config.configDir();
            return new Sources(
                    PemFile.read(folder.resolve(AUTHORITY_FILE)),
                    Pair.read(folder, Path.of(CERTIFICATE_FILE), Path.of(KEY_FILE)),
                    config.settings().get(Setting.HTTP_TLS) == Setting.TlsEnd.PROXY
                            ? null
                            : Pair.read(
                                    folder,
                                    config.settings().get(Setting.HTTP_CERTIFICATE),
                                    config.settings().get(Setting.HTTP_KEY)));
        }

        List<PemFile> all() {
            return clients == null
                    ? List.of(authorities, peers.chain, peers.key)
                    : List.of(authorities, peers.chain, peers.key, clients.chain, clients.key);
        }
    }

    /** For the JDK's own HTTP clients: trusts this authority and no other. */
    public static SSLContext trusting(Path authority) throws SSLException {
        SslContextBuilder client = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
        return ((JdkSslContext) client.trustManager(authority.toFile()).build()).context();
    }

    /** Its SHA-256, in hex. */
    public static String fingerprint(X509Certificate certificate) {
        try {
            return HexFormat.of().formatHex(Sha256.newDigest().digest(certificate.getEncoded()));
        } catch (CertificateEncodingException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /** Null if each of the chain is valid now. The text follows the words "the certificate". */
    public static @Nullable String whyOutOfDate(List<X509Certificate> chain, Instant now) {
        for (X509Certificate certificate : chain) {
            String problem = whyOutOfDate(certificate, now);
            if (problem != null) {
                return certificate.equals(chain.getFirst())
                        ? problem
                        : "comes with that of " + certificate.getSubjectX500Principal() + ", which " + problem;
            }
        }
        return null;
    }

    private static @Nullable String whyOutOfDate(X509Certificate certificate, Instant now) {
        Instant from = certificate.getNotBefore().toInstant();
        Instant until = certificate.getNotAfter().toInstant();
        if (now.isAfter(until)) {
            return "expired at " + until;
        }
        return now.isBefore(from) ? "is not valid before " + from : null;
    }

    /** Between nodes, each end accepts any certificate of the cluster's own authorities, which sign nothing but nodes. */
    static Certificates load(Sources sources, InstantSource wallClock) throws SSLException {
        List<X509Certificate> authorities = sources.authorities.certificates();
        List<X509Certificate> chain = sources.peers.chain.certificates();
        PrivateKey key = sources.peers.key.key();
        var _ = sources.peers.triedServer();
        PeerTrust trust = new PeerTrust(authorities, chain.getFirst(), wallClock);
        Pair clients = sources.clients;
        return new Certificates(
                sources,
                authorities,
                PeerTrust.signerAmong(authorities, chain),
                chain,
                clients == null ? List.of() : clients.chain.certificates(),
                SslContextBuilder.forServer(key, chain)
                        .trustManager(trust)
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols(PEER_PROTOCOL)
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(key, chain)
                        .trustManager(trust)
                        .endpointIdentificationAlgorithm(null)
                        .protocols(PEER_PROTOCOL)
                        .build(),
                clients == null ? null : clients.triedServer());
    }

    /** When the first of those that it depends on expires. */
    public Instant end() {
        return Stream.of(shownToPeers, shownToClients, signer.stream().toList())
                .flatMap(List::stream)
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }
}
