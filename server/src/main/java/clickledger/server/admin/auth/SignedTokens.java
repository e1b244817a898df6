package clickledger.server.admin.auth;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.core.tokens.Role;
import clickledger.server.http.Authenticator;
import clickledger.server.http.Caller;
import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the short-lived JWTs that a portal signs for its advertisers, and passes every other token on. */
public final class SignedTokens implements Authenticator {
    private static final Logger LOG = LoggerFactory.getLogger(SignedTokens.class);
    private static final Set<JWSAlgorithm> ALGORITHMS =
            Set.of(JWSAlgorithm.RS256, JWSAlgorithm.PS256, JWSAlgorithm.ES256);
    private static final int MIN_RSA_BITS = 2048;
    private static final Duration MAX_LIFE = Duration.ofMinutes(15);
    private static final Duration CLOCK_SKEW = Duration.ofMinutes(1);
    private static final String ADVERTISERS = "advertisers";
    private static final int MAX_REMEMBERED = 10_000;

    /** Anybody can send a false token, and its signature is checked on a thread that also takes clicks. */
    static final int CHECKS_PER_SECOND = 200;

    private final Authenticator ordinary;
    private final InstantSource clock;
    private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
    private final Map<ByteBuffer, Grant> bySha256 = new ConcurrentHashMap<>();

    // Guarded by this.
    private long second;
    private int checksInSecond;

    private record Grant(Caller caller, Instant expires) {}

    SignedTokens(JWKSet keys, String audience, InstantSource clock, Authenticator ordinary) {
        this.ordinary = ordinary;
        this.clock = clock;
        processor.setJWSKeySelector(new JWSVerificationKeySelector<>(ALGORITHMS, new ImmutableJWKSet<>(keys)));
        processor.setJWTClaimsSetVerifier(
                new DefaultJWTClaimsVerifier<>(audience, null, Set.of("iat", "exp", ADVERTISERS)));
    }

    /** Only the ordinary tokens, unless the settings name a portal. */
    public static Authenticator besides(Authenticator ordinary, NodeConfig config) {
        Optional<Path> keys = config.settings().find(Setting.PORTAL_KEYS);
        return keys.isEmpty()
                ? ordinary
                : new SignedTokens(
                        readKeys(config.configDir().resolve(keys.get())),
                        config.settings().get(Setting.PORTAL_AUDIENCE),
                        InstantSource.system(),
                        ordinary);
    }

    static JWKSet readKeys(Path file) {
        String setting = "setting portal.keys is " + file + ", which ";
        try {
            JWKSet keys = JWKSet.load(file.toFile());
            List<JWK> usable =
                    keys.getKeys().stream().filter(SignedTokens::isUsable).toList();
            if (usable.isEmpty() || keys.containsNonPublicKeys()) {
                throw new ConfigException(setting + "must hold only public keys, and at least one of EC or of RSA with "
                        + MIN_RSA_BITS + " bits or more");
            }
            keys.getKeys().stream()
                    .filter(key -> !isUsable(key))
                    .forEach(key -> LOG.warn(
                            "the key {} in {} is not used, since it is neither of EC nor of RSA with {} bits",
                            key.getKeyID(),
                            file,
                            MIN_RSA_BITS));
            return new JWKSet(usable);
        } catch (IOException | ParseException e) {
            throw new ConfigException(setting + "can't be read as a JWK set: " + e.getMessage());
        }
    }

    @Override
    public @Nullable Caller identify(String token) {
        return isSigned(token) ? callerOf(token) : ordinary.identify(token);
    }

    @Override
    public @Nullable Caller identifyToDiagnose(String token) {
        return isSigned(token) ? callerOf(token) : ordinary.identifyToDiagnose(token);
    }

    @Override
    public @Nullable String revokedName(String token) {
        return ordinary.revokedName(token);
    }

    @Override
    public @Nullable Expiry expiry(String token) {
        return ordinary.expiry(token);
    }

    private Caller callerOf(String token) {
        Instant now = clock.instant();
        ByteBuffer hash = ByteBuffer.wrap(Secrets.sha256(token));
        Grant grant = bySha256.get(hash);
        if (grant == null) {
            countCheck();
            grant = check(token, now);
            if (bySha256.size() >= MAX_REMEMBERED) {
                bySha256.clear();
            }
            bySha256.put(hash, grant);
        }
        if (!now.isBefore(grant.expires())) {
            throw refused("it has expired");
        }
        return grant.caller();
    }

    private synchronized void countCheck() {
        long now = clock.instant().getEpochSecond();
        checksInSecond = now == second ? checksInSecond + 1 : 1;
        second = now;
        if (checksInSecond > CHECKS_PER_SECOND) {
            throw Problem.overloaded("too many new signed tokens have come at once; send it again");
        }
    }

    private Grant check(String token, Instant now) {
        JWTClaimsSet claims;
        try {
            claims = processor.process(token, null);
        } catch (ParseException | BadJOSEException | JOSEException | RuntimeException e) {
            throw refused(String.valueOf(e.getMessage()));
        }
        if (claims.getIssueTime() == null || claims.getExpirationTime() == null) {
            throw refused("iat and exp must be times");
        }
        Instant issued = claims.getIssueTime().toInstant();
        Instant expires = claims.getExpirationTime().toInstant();
        if (issued.isAfter(now.plus(CLOCK_SKEW))) {
            throw refused("its iat is in the future");
        }
        if (expires.isAfter(issued.plus(MAX_LIFE))) {
            throw refused("its exp is over 15 minutes after its iat");
        }
        List<Long> advertisers = advertisersOf(claims);
        // Shares of memory and of reads go by the name, so a fresh token must not bring a fresh one.
        return new Grant(new Caller("portal:" + advertisers.getFirst(), Role.ADVERTISER, advertisers), expires);
    }

    private static List<Long> advertisersOf(JWTClaimsSet claims) {
        if (!(claims.getClaim(ADVERTISERS) instanceof List<?> ids) || ids.isEmpty()) {
            throw refused("advertisers must be a list of one or more ids");
        }
        try {
            return ids.stream()
                    .map(id -> Values.id("an advertiser", String.valueOf(id)))
                    .distinct()
                    .toList();
        } catch (Problem badId) {
            throw refused(String.valueOf(badId.getMessage()));
        }
    }

    private static boolean isUsable(JWK key) {
        return key instanceof ECKey || (key instanceof RSAKey && key.size() >= MIN_RSA_BITS);
    }

    private static boolean isSigned(String token) {
        return token.indexOf('.') >= 0;
    }

    private static Problem refused(String why) {
        return new Problem(401, "unauthorized", "the signed token is refused: " + why);
    }
}
