package clickledger.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.net.PemFile;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bouncycastle.asn1.x509.GeneralName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAuthorityTest {
    @Test
    void aNodeThatIsAddedDuringAChangeTrustsBothAndIsSignedByTheOneThatAllTrust(@TempDir Path admin, @TempDir Path node)
            throws Exception {
        CertificateAuthority authority = new CertificateAuthority(admin, "c");
        authority.create();
        // As a crash between the two files leaves it.
        Files.writeString(admin.resolve("next-ca.key"), "of no certificate");
        authority.signWithNewest();
        authority.addSuccessor();
        List<X509Certificate> both = authority.certificates();
        authority.addSuccessor();

        authority.issue(node, "db1");
        assertThat(read(node, "ca.pem")).hasSize(2).isEqualTo(both);
        read(node, "node.pem").getFirst().verify(both.getFirst().getPublicKey());

        authority.signWithNewest();
        authority.issue(node, "db1");
        read(node, "node.pem").getFirst().verify(both.getLast().getPublicKey());
        assertThatThrownBy(authority::addSuccessor).hasMessageContaining("drop-ca");
    }

    @Test
    void anAuthorityThatTheOperatorHasListedStaysThereAndReachesNoNode(@TempDir Path admin, @TempDir Path node)
            throws Exception {
        new CertificateAuthority(node, "web").create();
        X509Certificate web = read(node, "ca.pem").getFirst();
        CertificateAuthority authority = new CertificateAuthority(admin, "c");
        authority.create();
        Files.write(admin.resolve("ca.pem"), Files.readAllBytes(node.resolve("ca.pem")), StandardOpenOption.APPEND);

        authority.addSuccessor();
        authority.dropAllButNewest();
        authority.issue(node, "db1");

        assertThat(read(admin, "ca.pem")).containsExactly(web, authority.signer());
        assertThat(read(node, "ca.pem")).containsExactly(authority.signer());
    }

    private static List<X509Certificate> read(Path folder, String name) {
        return PemFile.read(folder.resolve(name)).certificates();
    }

    @Test
    void aHostsFinalDotIsLeftOutAsClientsLeaveItOut(@TempDir Path folder) throws Exception {
        CertificateAuthority authority = new CertificateAuthority(folder, "c");
        authority.create();

        authority.issue(folder, "db1.example.com.");

        try (InputStream pem = Files.newInputStream(folder.resolve("node.pem"))) {
            X509Certificate issued =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
            assertThat(issued.getSubjectAlternativeNames())
                    .containsExactly(List.of(GeneralName.dNSName, "db1.example.com"));
        }
    }
}
