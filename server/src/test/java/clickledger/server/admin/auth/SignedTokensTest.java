package clickledger.server.admin.auth;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import clickledger.core.replica.Done;
import clickledger.core.tokens.Role;
import clickledger.server.http.Authenticator;
import clickledger.server.http.Call;
import clickledger.server.http.Caller;
import clickledger.server.http.HttpLimits;
import clickledger.server.http.HttpServer;
import clickledger.server.http.Route;
import clickledger.server.http.Tempo;
import clickledger.server.http.TestClient;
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
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignedTokensTest {
    private static final Caller ORDINARY = new Caller("edge", Role.INGEST, List.of());

    private final ECKey key;
    private final SignedTokens tokens;
    private final long start = Instant.now().getEpochSecond();
    private final Path keysFile;
    private final AtomicInteger checksBegun = new AtomicInteger();
    private final List<String> checked = new CopyOnWriteArrayList<>();
    private volatile CompletableFuture<Done> mayCheck = CompletableFuture.completedFuture(Done.DONE);
    private volatile Instant now = Instant.ofEpochSecond(start);

    SignedTokensTest(@TempDir Path folder) throws JOSEException, IOException {
        key = new ECKeyGenerator(Curve.P_256).generate();
        keysFile = Files.writeString(folder.resolve("portal.json"), new JWKSet(key).toString());
        tokens = new SignedTokens(keysFile, "billing", this::clock, _ -> ORDINARY);
    }

    @AfterEach
    void close() {
        tokens.close();
    }

    private Instant clock() {
        if (Thread.currentThread().getName().equals("signed-tokens")) {
            checksBegun.incrementAndGet();
            mayCheck.join();
        }
        return now;
    }

    @Test
    void readsOnlyItsAdvertisersAndOnlyUntilItExpires() throws JOSEException {
        String token = sign(claims().claim("role", "operator"));

        Caller agency = tokens.identify(token);
        assertThat(agency).isEqualTo(new Caller("portal:17", Role.ADVERTISER, List.of(17L, Long.MAX_VALUE)));
        assertThatThrownBy(() -> agency.requireAdvertiser(18)).hasMessageContaining("may read only");
        now = Instant.ofEpochSecond(start + 899);
        assertThat(tokens.identifyToDiagnose(token)).isEqualTo(agency);
        now = Instant.ofEpochSecond(start + 900);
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
            StringBuilder changed = new StringBuilder(token);
            changed.insert(random.nextInt(token.lastIndexOf('.')), (char) random.nextInt('!', '~'));
            assertRefused(changed.toString(), "refused");
        }
    }

    @Test
    void aFloodOfFalseTokensHoldsUpNoKnownOne() throws Exception {
        String known = sign(claims());
        tokens.identify(known);
        mayCheck = new CompletableFuture<>();
        try (HttpServer server = serve()) {
            TestClient client = new TestClient(server.address().getPort(), known);
            var forged = client.as(forgery()).send("GET", "/me", new byte[0]);
            await().until(() -> checksBegun.get() == 1);

            assertThat(client.get("/me").text()).contains("portal:17");
            assertThat(client.as(Secrets.create()).get("/me").text()).contains("edge");
            assertThat(client.as("a.b").get("/me").status()).isEqualTo(401);
            mayCheck.complete(Done.DONE);
            assertThat(forged.join().detail()).contains("signature");
        } finally {
            mayCheck.complete(Done.DONE);
        }
    }

    /** The flood's first check is held, so a second one of it would be queued before the new token's. */
    @Test
    void aFloodOfFalseTokensHoldsUpANewOneByOneCheck() throws Exception {
        mayCheck = new CompletableFuture<>();
        String fresh = sign(claims());
        try (HttpServer server = serve();
                Socket flood = new Socket(
                        InetAddress.getLoopbackAddress(), server.address().getPort())) {
            String request = "GET /me HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer " + forgery() + "\r\n\r\n";
            flood.getOutputStream().write(request.repeat(50).getBytes(US_ASCII));
            await().until(() -> checksBegun.get() == 1);
            var signIn = new TestClient(server.address().getPort(), fresh).send("GET", "/me", new byte[0]);
            await().until(() -> checked.contains(fresh) && checked.size() >= 2);

            assertThat(checked).hasSize(2);
            mayCheck.complete(Done.DONE);
            assertThat(signIn.join().text()).contains("portal:17");
        } finally {
            mayCheck.complete(Done.DONE);
        }
    }

    @Test
    void noNumberOfForgeriesUsesUpTheChecks() throws JOSEException {
        String forged = forgery();
        for (int check = 0; check < 250; check++) {
            assertThatThrownBy(tokens.check(forged, () -> false)::join).hasMessageContaining("signature");
        }

        assertThat(tokens.check(sign(claims()), () -> false).join()).isEqualTo(Done.DONE);
    }

    @Test
    void aNewTokenIsHeldToItsRoleAndItsAdvertisers() throws Exception {
        try (HttpServer server = serve()) {
            TestClient client = new TestClient(server.address().getPort(), sign(claims()));
            assertThat(client.get("/advertisers/18").status()).isEqualTo(403);
            assertThat(client.as(sign(claims())).post("/act", "{}").status()).isEqualTo(403);
            assertThat(client.as(sign(claims())).get("/advertisers/17").status())
                    .isEqualTo(200);
        }
    }

    @Test
    void expiredTokensAreForgottenFirst() throws JOSEException {
        PortalKeys keys = new PortalKeys(PortalKeys.read(keysFile), "billing", 20);
        List<String> signed = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            signed.add(sign(claims().claim("exp", start + (i < 10 ? 600 : 900))));
            keys.callerOf(signed.getLast(), now);
        }

        keys.callerOf(sign(claims()), now.plusSeconds(600));

        assertThat(signed).filteredOn(keys::remembers).isEqualTo(signed.subList(10, 20));
    }

    @Test
    void aRemovedKeysTokenEndsWithIt() throws JOSEException, IOException {
        String old = sign(claims());
        tokens.identify(old);
        ECKey next = new ECKeyGenerator(Curve.P_256).generate();

        Files.writeString(keysFile, new JWKSet().toString());
        tokens.followFile();
        assertThatThrownBy(() -> tokens.identify(old)).hasMessageContaining("can't use its portal.keys");

        Files.writeString(keysFile, new JWKSet(next).toString());
        tokens.followFile();
        assertRefused(old, "signature");
        assertThat(tokens.identify(sign(claims(), JWSAlgorithm.ES256, new ECDSASigner(next))))
                .isNotNull();
    }

    @Test
    void aKeyOfAnotherKindIsLeftOut(@TempDir Path folder) throws IOException {
        OctetKeyPair other = new OctetKeyPair.Builder(Curve.Ed25519, Base64URL.encode(new byte[32])).build();
        Path file = Files.writeString(folder.resolve("keys.json"), new JWKSet(List.of(other, key)).toString());
        assertThat(PortalKeys.read(file).getKeys()).containsExactly(key.toPublicJWK());

        Files.writeString(file, new JWKSet(other).toString());
        assertThatThrownBy(() -> PortalKeys.read(file)).hasMessageContaining("at least one of EC");
    }

    @Test
    void soIsOneOnACurveThatTheLibraryLacks() throws IOException {
        String usable = key.toPublicJWK().toJSONString();
        Files.writeString(keysFile, "{\"keys\":[" + usable.replace("P-256", "BP-256") + "," + usable + "]}");

        assertThat(PortalKeys.read(keysFile).getKeys()).containsExactly(key.toPublicJWK());
    }

    @Test
    void theFileMayHoldNoPrivateKey(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("keys.json"), new JWKSet(key).toString(false));
        assertThatThrownBy(() -> PortalKeys.read(file)).hasMessageContaining("only public keys");
        Files.writeString(file, "-----BEGIN PUBLIC KEY-----");
        assertThatThrownBy(() -> PortalKeys.read(file)).hasMessageContaining("JWK set");
    }

    /** It notes each token whose check has been queued. */
    private HttpServer serve() throws IOException {
        Authenticator noting = new Authenticator() {
            @Override
            public Caller identify(String token) {
                return tokens.identify(token);
            }

            @Override
            public boolean needsCheck(String token) {
                return tokens.needsCheck(token);
            }

            @Override
            public CompletableFuture<Done> check(String token, BooleanSupplier isAbandoned) {
                CompletableFuture<Done> check = tokens.check(token, isAbandoned);
                checked.add(token);
                return check;
            }
        };
        Function<Call, CompletableFuture<String>> name =
                call -> CompletableFuture.completedFuture(call.caller().name());
        List<Route> routes = List.of(
                Route.get("/me", "Who calls").allow(Role.values()).json(String.class, name),
                Route.get("/advertisers/{advertiser}", "A read")
                        .allow(Role.ADVERTISER)
                        .json(String.class, name),
                Route.post("/act", "A write").json(String.class, name));
        return new HttpServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                HttpLimits.forHeap(1L << 30),
                new HttpServer.Service(routes, noting, (_, _, _) -> {}, () -> Tempo.of(3, 3, 3)));
    }

    private String forgery() throws JOSEException {
        return sign(claims(), JWSAlgorithm.ES256, new ECDSASigner(new ECKeyGenerator(Curve.P_256).generate()));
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
