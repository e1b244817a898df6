package clickledger.security;

import static clickledger.contract.ManualCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.node.AdminFolder;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.net.Certificates;
import clickledger.cluster.net.NodeTls;
import clickledger.server.admin.health.CertificateWatch;
import clickledger.server.node.Node;
import clickledger.support.Command;
import clickledger.support.EmbeddedCluster;
import clickledger.support.Ports;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates that are renewed, are out of date by some clock, or don't go with their keys. */
class CertificatesTest {
    private static final LocalCluster.Shape WITH_TLS = new LocalCluster.Shape(3, null, Map.of("shards", "1"), true);
    private static final String[] FILES = {"ca.pem", "node.pem", "node.key"};
    private static final Duration YEAR = Duration.ofDays(365);

    @TempDir
    Path folder;

    private int distrusts;

    @Test
    void aNodeWhoseClockIsYearsOffStillTrustsItsPeersAndNobodyElse(@TempDir Path other) throws Exception {
        LocalCluster cluster = LocalCluster.create(folder, Ports.free(), WITH_TLS);
        NodeConfig node = cluster.node(1).config();
        NodeConfig peer = cluster.node(2).config();
        NodeConfig stranger =
                LocalCluster.create(other, Ports.free(), WITH_TLS).node(2).config();
        NodeConfig expired = cluster.node(3).config();
        redate(expired, "node.pem", -2, -1);
        // To the node this is the same as a clock that is two years back.
        redate(peer, "node.pem", 2, 22);

        for (int years : new int[] {0, -57, 72}) {
            assertThat(accepts(node, years, peer)).as("%d years off", years).isTrue();
            assertThat(accepts(node, years, stranger)).isFalse();
        }
        assertThat(accepts(node, 0, expired)).isFalse();
    }

    @Test
    void aNodeThatClientsWouldRefuseSaysWhy() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(folder, WITH_TLS, Node.Environment.REAL)) {
            NodeConfig node = cluster.config(3);
            Path config = node.configDir();
            cluster.stop(3);
            redate(node, "web.pem", -2, -1);
            Files.copy(cluster.config(2).configDir().resolve("node.key"), config.resolve("web.key"));
            Files.writeString(
                    config.resolve("node.properties"),
                    "http.certificate=web.pem\nhttp.key=web.key\n",
                    StandardOpenOption.APPEND);

            assertThatThrownBy(() -> cluster.start(3)).hasMessageContainingAll("web.key does not work with", "web.pem");

            Files.copy(config.resolve("node.key"), config.resolve("web.key"), StandardCopyOption.REPLACE_EXISTING);
            cluster.start(3);
            eventually()
                    .untilAsserted(
                            () -> assertThat(Command.run(folder, "status").out())
                                    .contains("clients refuse node 3, because its certificate expired at"));
        }
    }

    @Test
    void aNodeKeepsItsCertificatesWhileItsFilesWouldCutItOff(@TempDir Path other) throws Exception {
        LocalCluster cluster = LocalCluster.create(folder, Ports.free(), WITH_TLS);
        NodeConfig node = cluster.node(1).config();
        Path own = node.configDir();
        Path stranger =
                LocalCluster.create(other, Ports.free(), WITH_TLS).node(1).configDir();
        NodeTls tls = NodeTls.of(node, Instant::now);
        Certificates first = tls.inUse();
        Path sound = Files.createDirectory(other.resolve("sound"));
        copy(own, sound, FILES);
        String both = Files.readString(own.resolve("ca.pem")) + Files.readString(stranger.resolve("ca.pem"));

        List<Map.Entry<String, ThrowingCallable>> faults = List.of(
                Map.entry("cannot read", () -> Files.delete(own.resolve("node.pem"))),
                Map.entry("cannot read a key", () -> Files.writeString(own.resolve("node.key"), "")),
                Map.entry(
                        "cannot read a certificate",
                        () -> Files.writeString(own.resolve("node.pem"), both.substring(0, 200))),
                Map.entry(
                        "partly written",
                        () -> Files.writeString(own.resolve("ca.pem"), both.substring(0, both.length() - 3))),
                Map.entry(
                        "partly written",
                        () -> Files.writeString(own.resolve("ca.pem"), "---", StandardOpenOption.APPEND)),
                Map.entry("does not work with", () -> copy(cluster.node(2).configDir(), own, "node.pem")),
                Map.entry("expired at", () -> redate(node, "node.pem", -2, -1)),
                Map.entry("not valid before", () -> redate(node, "node.pem", 1, 2)),
                Map.entry("is for [db2], and not for [127.0.0.1]", () -> new AdminFolder(folder).certify(own, "db2")),
                Map.entry("no authority in", () -> copy(stranger, own, "ca.pem")),
                Map.entry("new to this node", () -> copy(stranger, own, FILES)));
        for (var fault : faults) {
            assertThatCode(fault.getValue()).doesNotThrowAnyException();
            assertThat(renew(tls)).contains(fault.getKey());
            assertThat(tls.inUse()).isSameAs(first);
            copy(sound, own, FILES);
            assertThat(renew(tls)).isNull();
        }

        Files.writeString(own.resolve("ca.pem"), both);
        assertThat(renew(tls)).isNull();
        copy(stranger, own, FILES);
        assertThat(renew(tls)).contains("lacks the authority of the certificate in use");
        Files.writeString(own.resolve("ca.pem"), both);
        assertThat(renew(tls)).isNull();
        assertThat(distrusts).isZero();
        copy(stranger, own, FILES);
        assertThat(renew(tls)).isNull();
        assertThat(distrusts).isOne();
    }

    @Test
    void aCertificateThatHasExpiredCanBeRenewedAndTheMetricFollows() throws Exception {
        NodeConfig node =
                LocalCluster.create(folder, Ports.free(), WITH_TLS).node(1).config();
        redate(node, "node.pem", -2, -1);
        NodeTls tls = NodeTls.of(node, Instant::now);
        PrometheusRegistry metrics = new PrometheusRegistry();
        CertificateWatch.reportEnd(tls, metrics);
        assertThat(reportedEnd(metrics)).isBefore(Instant.now());

        redate(node, "node.pem", -1, 2);

        assertThat(renew(tls)).isNull();
        assertThat(reportedEnd(metrics)).isBetween(inYears(1), inYears(2));
    }

    @Test
    void anOperatorsOwnCertificateMustKeepANameAndItsIntermediate() throws Exception {
        var shape = new LocalCluster.Shape(3, null, Map.of("http.certificate", "web.pem"), true);
        NodeConfig node =
                LocalCluster.create(folder, Ports.free(), shape).node(1).config();
        X509v3CertificateBuilder middle = draft(node, "root", "middle");
        write(node, "web.pem", draft(node, "middle", "bills.example"), middle);
        NodeTls tls = NodeTls.of(node, Instant::now);

        write(node, "web.pem", draft(node, "middle", "bills.example"));
        assertThat(renew(tls)).contains("lacks the certificate of CN=middle");
        write(node, "web.pem", draft(node, "middle", "shop.example"), middle);
        assertThat(renew(tls)).contains("not for [bills.example]");
        write(node, "web.pem", draft(node, "middle", "*.example"), middle);
        assertThat(renew(tls)).isNull();
        assertThat(tls.inUse().shownToClients().getFirst().getSubjectX500Principal())
                .hasToString("CN=*.example");
    }

    /** With the node's own key. */
    private static X509v3CertificateBuilder draft(NodeConfig node, String issuer, String name) throws IOException {
        var own = (X509CertificateHolder) readPem(node.configDir().resolve("node.pem"));
        return new X509v3CertificateBuilder(
                        new X500Name("CN=" + issuer),
                        own.getSerialNumber(),
                        own.getNotBefore(),
                        own.getNotAfter(),
                        new X500Name("CN=" + name),
                        own.getSubjectPublicKeyInfo())
                .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(GeneralName.dNSName, name)));
    }

    private static Instant reportedEnd(PrometheusRegistry metrics) {
        return Instant.ofEpochSecond((long) ((GaugeSnapshot) metrics.scrape().get(0))
                .getDataPoints()
                .getFirst()
                .getValue());
    }

    private String renew(NodeTls tls) {
        Certificates before = tls.inUse();
        tls.renew("127.0.0.1", Instant.now(), () -> distrusts++);
        assertThat(tls.inUse()).as("until the files have settled").isSameAs(before);
        tls.renew("127.0.0.1", Instant.now(), () -> distrusts++);
        return tls.refusal();
    }

    static void copy(Path from, Path to, String... names) throws IOException {
        for (String name : names) {
            Files.copy(from.resolve(name), to.resolve(name), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private static boolean accepts(NodeConfig node, int yearsOff, NodeConfig caller) throws IOException {
        SslHandler accepting =
                NodeTls.of(node, () -> inYears(yearsOff)).server().newHandler(UnpooledByteBufAllocator.DEFAULT);
        EmbeddedChannel server = new EmbeddedChannel(accepting);
        EmbeddedChannel client = new EmbeddedChannel(
                NodeTls.of(caller, Instant::now).client().newHandler(UnpooledByteBufAllocator.DEFAULT));
        try {
            while (!client.outboundMessages().isEmpty()) {
                pass(client, server);
                pass(server, client);
            }
        } catch (DecoderException _) {
            return false;
        }
        return accepting.handshakeFuture().isSuccess();
    }

    private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
        while (!from.outboundMessages().isEmpty()) {
            to.writeInbound(from.<Object>readOutbound());
        }
    }

    /** Writes the node's certificate again, valid between these years from now. */
    private void redate(NodeConfig node, String name, int fromYears, int toYears)
            throws IOException, OperatorCreationException {
        X509CertificateHolder old =
                (X509CertificateHolder) readPem(node.configDir().resolve("node.pem"));
        X509v3CertificateBuilder draft = new X509v3CertificateBuilder(
                old.getIssuer(),
                old.getSerialNumber(),
                Date.from(inYears(fromYears)),
                Date.from(inYears(toYears)),
                old.getSubject(),
                old.getSubjectPublicKeyInfo());
        for (var id : old.getExtensions().getExtensionOIDs()) {
            draft.addExtension(old.getExtension(id));
        }
        write(node, name, draft);
    }

    private void write(NodeConfig node, String name, X509v3CertificateBuilder... chain)
            throws IOException, OperatorCreationException {
        var key = new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) readPem(folder.resolve("ca.key")));
        try (JcaPEMWriter writer =
                new JcaPEMWriter(Files.newBufferedWriter(node.configDir().resolve(name)))) {
            for (X509v3CertificateBuilder draft : chain) {
                writer.writeObject(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
            }
        }
    }

    private static Object readPem(Path file) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            return parser.readObject();
        }
    }

    private static Instant inYears(int years) {
        return Instant.now().plus(YEAR.multipliedBy(years));
    }
}
