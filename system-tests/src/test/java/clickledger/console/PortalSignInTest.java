package clickledger.console;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An agency follows its portal's link into the console of a real cluster. */
class PortalSignInTest {
    @Test
    void aLinkSignsInForItsAdvertisersAndLeavesNoTokenInTheAddress(@TempDir Path directory) throws Exception {
        RSAKey key = new RSAKeyGenerator(2048).generate();
        Path keys = Files.writeString(directory.resolve("portal.json"), new JWKSet(key).toString());
        Map<String, String> settings = Map.of("portal.keys", keys.toString(), "portal.audience", "billing");
        try (Browser browser = new Browser(directory);
                ManualCluster cluster =
                        new ManualCluster(directory.resolve("cluster"), "2027-01-05T08:00:00Z", settings)) {
            Api agency = cluster.node(2).as(tokenFor(key, "17", "23"));
            assertThat(agency.get("/v1/advertisers/23/invoices").status()).isEqualTo(200);
            assertThat(agency.get("/v1/advertisers/18/invoices").status()).isEqualTo(403);
            assertThat(agency.get("/v1/periods").status()).isEqualTo(403);

            browser.start(cluster.node(1).url());
            browser.sees("Access token");
            browser.open("/advertisers/23/invoices?token=" + tokenFor(key, "17", "23"));
            browser.sees("Sign out", "advertiser 23");
            assertThat(browser.address()).endsWith("#/advertisers/23/invoices");

            browser.script("const choice = document.querySelector('header select[name=advertiser]');"
                    + "choice.value = '17'; choice.dispatchEvent(new Event('change'))");
            browser.sees("advertiser 17");
            assertThat(browser.address()).endsWith("#/advertisers/17");

            browser.open("/?token=" + tokenFor(key, "5"));
            browser.sees("advertiser 5");
            assertThat(browser.address()).endsWith("#/advertisers/5");
            assertThat(browser.errors()).isEmpty();
        }
    }

    static String tokenFor(RSAKey key, String... advertisers) throws JOSEException {
        long now = Instant.now().getEpochSecond();
        SignedJWT token = new SignedJWT(
                new JWSHeader(JWSAlgorithm.RS256),
                new JWTClaimsSet.Builder()
                        .audience("billing")
                        .claim("iat", now)
                        .claim("exp", now + 900)
                        .claim("advertisers", List.of(advertisers))
                        .build());
        token.sign(new RSASSASigner(key));
        return token.serialize();
    }
}
