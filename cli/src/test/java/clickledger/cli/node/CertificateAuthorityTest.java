package clickledger.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bouncycastle.asn1.x509.GeneralName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAuthorityTest {
    @Test
    void aHostsFinalDotIsLeftOutAsClientsLeaveItOut(@TempDir Path folder) throws Exception {
        CertificateAuthority.create(folder, "c");

        CertificateAuthority.read(folder).issue(folder, "db1.example.com.");

        try (InputStream pem = Files.newInputStream(folder.resolve("node.pem"))) {
            X509Certificate issued =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
            assertThat(issued.getSubjectAlternativeNames())
                    .containsExactly(List.of(GeneralName.dNSName, "db1.example.com"));
        }
    }
}
