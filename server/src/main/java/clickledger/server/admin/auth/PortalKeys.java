package clickledger.server.admin.auth;

import clickledger.cluster.config.ConfigException;
import clickledger.core.tokens.Role;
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
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.JWTParser;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One set of the portal's keys, and the tokens that it has been found to sign. Safe for any thread. */
final class PortalKeys {
    private static final Logger LOG = LoggerFactory.getLogger(PortalKeys.class);
    private static final Set<JWSAlgorithm> ALGORITHMS =
            Set.of(JWSAlgorithm.RS256, JWSAlgorithm.PS256, JWSAlgorithm.ES256);
    private static final int MIN_RSA_BITS = 2048;
    private static final Duration MAX_LIFE = Duration.ofMinutes(15);
    private static final Duration CLOCK_SKEW = Duration.ofMinutes(1);
    private static final String ADVERTISERS = "advertisers";
    private static final int MAX_REMEMBERED = 10_000;

    /** A private or a symmetric key has one of these. */
    private static final Set<String> SECRET_FIELDS = Set.of("d", "p", "k");

    private final int maxRemembered;
    private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
    private final Map<ByteBuffer, Grant> bySha256 = new ConcurrentHashMap<>();

    private record Grant(Caller caller, Instant expires) {
        boolean hasExpired(Instant now) {
            return !now.isBefore(expires);
        }
    }

    PortalKeys(JWKSet keys, String audience) {
        this(keys, audience, MAX_REMEMBERED);
    }

    PortalKeys(JWKSet keys, String audience, int maxRemembered) {
        this.maxRemembered = maxRemembered;
        processor.setJWSKeySelector(new JWSVerificationKeySelector<>(ALGORITHMS, new ImmutableJWKSet<>(keys)));
        processor.setJWTClaimsSetVerifier(
                new DefaultJWTClaimsVerifier<>(audience, null, Set.of("iat", "exp", ADVERTISERS)));
    }

    static JWKSet read(Path file) {
        String setting = "setting portal.keys is " + file + ", which ";
        List<JWK> usable = new ArrayList<>();
        boolean hasSecret = false;
        try {
            Map<String, Object>[] listed =
                    JSONObjectUtils.getJSONObjectArray(JSONObjectUtils.parse(Files.readString(file)), "keys");
            if (listed == null) {
                throw new ParseException("it has no member keys", 0);
            }
            for (Map<String, Object> fields : listed) {
                hasSecret |= SECRET_FIELDS.stream().anyMatch(fields::containsKey);
                usableKey(fields, file).ifPresent(usable::add);
            }
        } catch (IOException | ParseException e) {
            throw new ConfigException(setting + "can't be read as a JWK set: " + e.getMessage());
        }
        if (usable.isEmpty() || hasSecret) {
            throw new ConfigException(setting + "must hold only public keys, and at least one of EC or of RSA with "
                    + MIN_RSA_BITS + " bits or more");
        }
        return new JWKSet(usable);
    }

    /** Each key is parsed by itself, since the library refuses a whole set for one curve that it doesn't know. */
    private static Optional<JWK> usableKey(Map<String, Object> fields, Path file) {
        String why = "it is neither of EC nor of RSA with " + MIN_RSA_BITS + " bits";
        try {
            JWK key = JWK.parse(fields);
            if (isUsable(key)) {
                return Optional.of(key);
            }
        } catch (ParseException e) {
            why = String.valueOf(e.getMessage());
        }
        LOG.warn("the key {} in {} is not used: {}", fields.get("kid"), file, why);
        return Optional.empty();
    }

    /** Cheap, unlike the check of a signature. */
    static JWT parse(String token) {
        try {
            return JWTParser.parse(token);
        } catch (ParseException | RuntimeException e) {
            throw refused(String.valueOf(e.getMessage()));
        }
    }

    boolean remembers(String token) {
        return bySha256.containsKey(hashOf(token));
    }

    /** Checks its signature, unless it {@link #remembers} the token. */
    Caller callerOf(String token, Instant now) {
        ByteBuffer hash = hashOf(token);
        Grant grant = bySha256.get(hash);
        if (grant == null) {
            grant = check(parse(token), now);
            makeRoom(now);
            bySha256.put(hash, grant);
        }
        if (grant.hasExpired(now)) {
            throw refused("it has expired");
        }
        return grant.caller();
    }

    /** It frees a tenth, so that the search is rare. A token that is forgotten early is only checked again. */
    private void makeRoom(Instant now) {
        if (bySha256.size() < maxRemembered) {
            return;
        }
        bySha256.values().removeIf(grant -> grant.hasExpired(now));
        Iterator<Grant> grants = bySha256.values().iterator();
        while (bySha256.size() > maxRemembered * 9 / 10 && grants.hasNext()) {
            grants.next();
            grants.remove();
        }
    }

    private Grant check(JWT token, Instant now) {
        JWTClaimsSet claims;
        try {
            claims = processor.process(token, null);
        } catch (BadJOSEException | JOSEException | RuntimeException e) {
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

    private static ByteBuffer hashOf(String token) {
        return ByteBuffer.wrap(Secrets.sha256(token));
    }

    private static Problem refused(String why) {
        return new Problem(401, "unauthorized", "the signed token is refused: " + why);
    }
}
