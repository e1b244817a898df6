package clickledger.server.admin.auth;

import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenRequests.Changes;
import clickledger.core.tokens.TokenRequests.ReadChanges;
import clickledger.server.http.Caller;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tokens of one history of the control shard, by their hashes. Only the cache's worker changes it. */
final class TokenCopy {
    /** A person sees a refusal, and asks for a new token. These may go on failing unseen. */
    private static final Set<Role> PROGRAMS =
            Set.of(Role.INGEST, Role.FRAUD, Role.CREDITS, Role.BUDGETS, Role.SPEND, Role.BACKUP);

    /** A version, and the change that led to it. That has a time and a hash, so no other history has it there. */
    record Place(long version, @Nullable Token last) {
        ReadChanges read(boolean linearizable) {
            return new ReadChanges(Math.max(0, version - 1), linearizable);
        }

        boolean isIn(Changes changes) {
            long index = changes.tokens().size() - 1 - (changes.version() - version);
            return last == null
                    || (index >= 0
                            && index < changes.tokens().size()
                            && last.equals(changes.tokens().get((int) index)));
        }
    }

    final Map<ByteBuffer, Caller> callers = new ConcurrentHashMap<>();
    final Map<ByteBuffer, String> revokedNames = new ConcurrentHashMap<>();

    /** Those that have an end. One is here before it is among the callers, and stays, so no reader finds it without its end. */
    final Map<ByteBuffer, Long> expiresAtMs = new ConcurrentHashMap<>();

    /** The programs' tokens that have an end, until they are revoked. */
    final Map<ByteBuffer, Token> expiringPrograms = new ConcurrentHashMap<>();

    /** What a restore has brought, until an operator accepts it. */
    final Map<ByteBuffer, Token> suspended = new ConcurrentHashMap<>();

    /** The names of those that never expire, by the hashes of their tokens. Used by the worker alone. */
    final SortedMap<String, String> operators = new TreeMap<>();

    /** Their hashes. Used by the worker alone. */
    final List<String> revokedAdmins = new ArrayList<>();

    /** Used by the worker alone. */
    final List<Token> revoked = new ArrayList<>();

    /** A replica that is no leader is believed from this version on. */
    final long believedFrom;

    private volatile Place place = new Place(0, null);
    private volatile boolean loaded;
    private long suspendedThrough = Long.MAX_VALUE;

    TokenCopy(long believedFrom) {
        this.believedFrom = believedFrom;
    }

    Place place() {
        return place;
    }

    /** Whether it has ever been filled. */
    boolean isLoaded() {
        return loaded;
    }

    void markLoaded() {
        loaded = true;
    }

    /** Takes the answer to a {@link Place#read}, unless that lacks a change which this copy had then. Says whether it did. */
    boolean apply(Place asked, Changes changes) {
        // Answers may overtake each other, so some or all of these changes may have been applied, and undone since.
        if (!(changes.version() < place.version() ? asked : place).isIn(changes)) {
            return false;
        }
        List<Token> tokens = changes.tokens();
        int unseen = Math.clamp(changes.version() - place.version(), 0, tokens.size());
        // Tokens may have been revoked just before the acceptance, so that counts only with the last page.
        if (changes.suspendedThrough() > 0 || !changes.more() || suspended.isEmpty()) {
            suspendedThrough = Math.min(suspendedThrough, changes.suspendedThrough());
        }
        long version = changes.version() - unseen;
        for (Token token : tokens.subList(tokens.size() - unseen, tokens.size())) {
            if (++version <= suspendedThrough && token.revoked() == null) {
                suspended.put(hashOf(token), token);
            } else {
                put(token);
            }
        }
        if (suspendedThrough == 0) {
            suspended.values().forEach(this::put);
        }
        if (unseen > 0) {
            place = new Place(changes.version(), tokens.getLast());
        }
        return true;
    }

    /** Whether this history has the token, and has not revoked it. The admin token is in none until it is revoked. */
    boolean lacksRevocationOf(Token token, ByteBuffer adminHash) {
        ByteBuffer hash = hashOf(token);
        return hash.equals(adminHash)
                ? !revokedNames.containsKey(hash)
                : callers.containsKey(hash) || suspended.containsKey(hash);
    }

    /** The order is that in which a token moves, so none is missed on its way. */
    boolean has(ByteBuffer hash) {
        return suspended.containsKey(hash) || callers.containsKey(hash) || revokedNames.containsKey(hash);
    }

    boolean hasRevoked(String sha256) {
        return revokedNames.containsKey(hashOf(sha256));
    }

    private static ByteBuffer hashOf(Token token) {
        return hashOf(token.sha256());
    }

    private static ByteBuffer hashOf(String sha256) {
        return ByteBuffer.wrap(HexFormat.of().parseHex(sha256));
    }

    private void put(Token token) {
        ByteBuffer hash = hashOf(token);
        if (token.revoked() == null) {
            if (token.expiresAtMs() != null) {
                expiresAtMs.put(hash, token.expiresAtMs());
                if (PROGRAMS.contains(token.role())) {
                    expiringPrograms.put(hash, token);
                }
            }
            callers.put(
                    hash,
                    new Caller(
                            token.name(),
                            token.role(),
                            Stream.ofNullable(token.advertiserId()).toList()));
            if (token.isLastingOperator()) {
                operators.put(token.sha256(), token.name());
            }
        } else {
            revokedNames.put(hash, token.name());
            revoked.add(token);
            if (ReplacedAdmins.isOrWasAdmin(token.name())) {
                revokedAdmins.add(token.sha256());
            }
            callers.remove(hash);
            expiringPrograms.remove(hash);
            operators.remove(token.sha256());
        }
        suspended.remove(hash);
    }
}
