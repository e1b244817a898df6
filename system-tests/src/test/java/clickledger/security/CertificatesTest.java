package clickledger.security;

import static clickledger.contract.ManualCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cli.local.LocalCluster;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.net.Certificates;
import clickledger.server.node.Node;
import clickledger.support.Command;
import clickledger.support.EmbeddedCluster;
import clickledger.support.Ports;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates that are out of date by some clock, or don't go with their keys. */
class CertificatesTest {
    private static final LocalCluster.Shape WITH_TLS = new LocalCluster.Shape(3, null, Map.of("shards", "1"), true);
    private static final Duration YEAR = Duration.ofDays(365);

    @TempDir
    Path folder;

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

    private static boolean accepts(NodeConfig node, int yearsOff, NodeConfig caller) throws IOException {
        SslHandler accepting = Certificates.forPeers(node, () -> inYears(yearsOff))
                .server()
                .newHandler(UnpooledByteBufAllocator.DEFAULT);
        EmbeddedChannel server = new EmbeddedChannel(accepting);
        EmbeddedChannel client = new EmbeddedChannel(
                Certificates.forPeers(caller, Instant::now).client().newHandler(UnpooledByteBufAllocator.DEFAULT));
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
        var key = new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) readPem(folder.resolve("ca.key")));
        try (JcaPEMWriter writer =
                new JcaPEMWriter(Files.newBufferedWriter(node.configDir().resolve(name)))) {
            writer.writeObject(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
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
