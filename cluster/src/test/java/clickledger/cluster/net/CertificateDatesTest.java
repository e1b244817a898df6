package clickledger.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The chain was issued on 2027-01-08: the node's certificate for 90 days, and its issuer's for 10. */
class CertificateDatesTest {
    @Test
    void everyCertificateOfTheChainMustBeValid() throws IOException, CertificateException {
        try (InputStream pem = getClass().getResourceAsStream("/chain.pem")) {
            List<X509Certificate> chain = CertificateFactory.getInstance("X.509").generateCertificates(pem).stream()
                    .map(X509Certificate.class::cast)
                    .toList();

            assertThat(Certificates.whyOutOfDate(chain, Instant.parse("2027-01-10T00:00:00Z")))
                    .isNull();
            assertThat(Certificates.whyOutOfDate(chain, Instant.parse("2027-02-01T00:00:00Z")))
                    .startsWith("comes with that of CN=middle, which expired at 2027-01-18");
            assertThat(Certificates.whyOutOfDate(chain, Instant.parse("2027-06-01T00:00:00Z")))
                    .startsWith("expired at 2027-04-08");
        }
    }
}
