package clickledger.server.admin.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.tokens.Role;
import clickledger.server.http.Caller;
import clickledger.testkit.KnownIssue;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignedTokensTest {
    private static final Caller ORDINARY = new Caller("edge", Role.INGEST, List.of());

    private final ECKey key;
    private final SignedTokens tokens;
    private final long start = Instant.now().getEpochSecond();
    private Instant now = Instant.ofEpochSecond(start);

    SignedTokensTest() throws JOSEException {
        key = new ECKeyGenerator(Curve.P_256).generate();
        tokens = new SignedTokens(new JWKSet(key.toPublicJWK()), "billing", () -> now, _ -> ORDINARY);
    }

    @Test
    void readsOnlyItsAdvertisersAndOnlyUntilItExpires() throws JOSEException {
        String token = sign(claims().claim("role", "operator"));

        Caller agency = tokens.identify(token);
        assertThat(agency).isEqualTo(new Caller("portal:17", Role.ADVERTISER, List.of(17L, Long.MAX_VALUE)));
        assertThatThrownBy(() -> agency.requireAdvertiser(18)).hasMessageContaining("may read only");
        now = now.plusSeconds(899);
        assertThat(tokens.identifyToDiagnose(token)).isEqualTo(agency);
        now = now.plusSeconds(1);
        assertRefused(token, "has expired");
    }

    @Test
    void namesTheClaimThatIsWrong() throws JOSEException {
        assertRefused(sign(claims().audience("mail")), "aud");
        for (String claim : List.of("aud", "iat", "exp", "advertisers")) {
            assertRefused(sign(claims().claim(claim, null)), claim);
        }
        assertRefused(sign(claims().claim("exp", start + 901)), "15 minutes");
        assertRefused(sign(claims().claim("iat", start + 61)), "future");
        for (Object ids : List.of(List.of(), "17", List.of("*"), List.of(0), List.of(1.5))) {
            assertRefused(sign(claims().claim("advertisers", ids)), "advertiser");
        }
    }

    @Test
    void takesOnlyThePortalsSignature() throws JOSEException {
        JWSSigner stranger = new ECDSASigner(new ECKeyGenerator(Curve.P_256).generate());
        JWSSigner publicKeyAsSecret = new MACSigner(key.toPublicKey().getEncoded());

        assertRefused(sign(claims(), JWSAlgorithm.ES256, stranger), "signature");
        assertRefused(sign(claims(), JWSAlgorithm.HS256, publicKeyAsSecret), "algorithm");
        assertRefused(new PlainJWT(claims().build()).serialize(), "plain");
    }

    @Test
    void anyChangeOfHeaderOrClaimsIsRefused() throws JOSEException {
        String token = sign(claims());
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            now = now.plusSeconds(1);
            StringBuilder changed = new StringBuilder(token);
            changed.insert(random.nextInt(token.lastIndexOf('.')), (char) random.nextInt('!', '~'));
            assertRefused(changed.toString(), "refused");
        }
    }

    @Test
    void aFloodOfFalseTokensHoldsUpNoKnownOne() throws JOSEException {
        String known = sign(claims());
        Caller caller = tokens.identify(known);
        for (int check = 1; check < SignedTokens.CHECKS_PER_SECOND; check++) {
            assertRefused("a.b." + check, "refused");
        }
        String fresh = sign(claims().subject("another"));

        assertThatThrownBy(() -> tokens.identify("a.b.c")).hasMessageContaining("too many");
        assertThat(tokens.identify(known)).isEqualTo(caller);
        assertThat(tokens.identify(Secrets.create())).isEqualTo(ORDINARY);
        now = now.plusSeconds(1);
        assertThat(tokens.identify(fresh)).isEqualTo(caller);
    }

    @Test
    @KnownIssue(failsWith = "too many new signed tokens")
    void aFloodOfFalseTokensHoldsUpNoNewOne() throws JOSEException {
        JWSSigner stranger = new ECDSASigner(new ECKeyGenerator(Curve.P_256).generate());
        String forged = sign(claims(), JWSAlgorithm.ES256, stranger);
        for (int check = 0; check < SignedTokens.CHECKS_PER_SECOND; check++) {
            assertRefused(forged, "signature");
        }

        assertThat(tokens.identify(sign(claims())).role()).isEqualTo(Role.ADVERTISER);
    }

    @Test
    void aKeyOfAnotherKindIsLeftOut(@TempDir Path folder) throws IOException {
        OctetKeyPair other = new OctetKeyPair.Builder(Curve.Ed25519, Base64URL.encode(new byte[32])).build();
        Path file = Files.writeString(folder.resolve("keys.json"), new JWKSet(List.of(other, key)).toString());
        assertThat(SignedTokens.readKeys(file).getKeys()).containsExactly(key.toPublicJWK());

        Files.writeString(file, new JWKSet(other).toString());
        assertThatThrownBy(() -> SignedTokens.readKeys(file)).hasMessageContaining("at least one of EC");
    }

    @Test
    void theFileMayHoldNoPrivateKey(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("keys.json"), new JWKSet(key).toString(false));
        assertThatThrownBy(() -> SignedTokens.readKeys(file)).hasMessageContaining("only public keys");
        Files.writeString(file, "-----BEGIN PUBLIC KEY-----");
        assertThatThrownBy(() -> SignedTokens.readKeys(file)).hasMessageContaining("JWK set");
    }

    private void assertRefused(String token, String why) {
        assertThatThrownBy(() -> tokens.identify(token)).hasMessageContainingAll("the signed token is refused", why);
    }

    private JWTClaimsSet.Builder claims() {
        return new JWTClaimsSet.Builder()
                .audience("billing")
                .claim("iat", start)
                .claim("exp", start + 900)
                .claim("advertisers", List.of("17", Long.MAX_VALUE));
    }

    private String sign(JWTClaimsSet.Builder claims) throws JOSEException {
        return sign(claims, JWSAlgorithm.ES256, new ECDSASigner(key));
    }

    private static String sign(JWTClaimsSet.Builder claims, JWSAlgorithm algorithm, JWSSigner signer)
            throws JOSEException {
        SignedJWT token = new SignedJWT(new JWSHeader(algorithm), claims.build());
        token.sign(signer);
        return token.serialize();
    }
}
