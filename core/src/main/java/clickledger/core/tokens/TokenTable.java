package clickledger.core.tokens;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.io.Wire;
import clickledger.core.replica.Concern;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.tokens.TokenRequests.Changes;
import clickledger.core.tokens.TokenRequests.Create;
import clickledger.core.tokens.TokenRequests.ListTokens;
import clickledger.core.tokens.TokenRequests.ReadChanges;
import clickledger.core.tokens.TokenRequests.Revoke;
import clickledger.core.tokens.TokenRequests.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The control shard's tokens. Its state is the list of their changes, and its version that list's length. */
public final class TokenTable implements Concern {
    /** Revoked ones count too. The whole table is in each checkpoint and in each node's memory. */
    static final int MAX_TOKENS = 100_000;

    private static final int CHANGES_PER_PAGE = 5_000;

    private final ControlContext control;
    private final LongSupplier nowMs;
    private final List<Token> changes = new ArrayList<>();
    private final NavigableMap<String, Token> byName = new TreeMap<>();

    sealed interface Entry {}

    /** @param mayPassLimit if it is an operator's, and there would otherwise be too few to revoke one */
    @Format("tokens.log.created")
    record Created(Token token, @Since(2) boolean mayPassLimit) implements Entry {}

    /** @param adminSha256 null in entries from before the last operator token was protected */
    @Format("tokens.log.revoked")
    record Revoked(
            String name, Token.Act act, @Since(1) @Nullable String adminSha256) implements Entry {}

    @Format("tokens.checkpoint")
    private record Saved(List<Token> changes) {}

    public TokenTable(ControlContext control, byte @Nullable [] saved, LongSupplier nowMs) {
        this.control = control;
        this.nowMs = nowMs;
        if (saved != null) {
            Wire.decode(saved, Saved.class).changes().forEach(this::put);
        }
    }

    /** The tokens of a saved state, by name. */
    public static List<Token> tokensIn(byte[] saved) {
        NavigableMap<String, Token> latest = new TreeMap<>();
        Wire.decode(saved, Saved.class).changes().forEach(token -> latest.put(token.name(), token));
        return List.copyOf(latest.values());
    }

    @Override
    public Object apply(Object entry) {
        return switch ((Entry) entry) {
            case Created(Token token, boolean mayPassLimit) -> create(token, mayPassLimit);
            case Revoked revoked -> revoke(revoked);
        };
    }

    @Override
    public byte[] state() {
        return Wire.encode(new Saved(changes));
    }

    @Override
    public @Nullable CompletableFuture<?> handle(Request<?> request) {
        return switch (request) {
            case Create create -> log(create.by(), act -> creation(create, act));
            case Revoke revoke -> log(revoke.by(), act -> revocation(revoke, act));
            case ListTokens list -> control.read(() -> list(list));
            case ReadChanges read ->
                read.linearizable()
                        ? control.read(() -> changesAfter(read.afterVersion()))
                        : CompletableFuture.completedFuture(changesAfter(read.afterVersion()));
            default -> null;
        };
    }

    private CompletableFuture<Object> log(String by, Function<Token.Act, Entry> entry) {
        return control.read(() -> entry.apply(new Token.Act(nowMs.getAsLong(), by)))
                .thenCompose(control::propose)
                .thenApply(result -> {
                    if (result instanceof Refusal refusal) {
                        throw refusal;
                    }
                    return result;
                });
    }

    private Entry creation(Create request, Token.Act act) {
        requireUnrevoked(request.by());
        return new Created(
                new Token(request.name(), request.role(), request.advertiserId(), request.sha256(), act, null),
                request.role() == Role.OPERATOR && control.replica().formatVersion() >= 2);
    }

    /** The node that asks may have missed the revocation. One of {@code admin} may be that of a restored cluster's old token. */
    private void requireUnrevoked(String by) {
        Token author = byName.get(by);
        if (author != null && author.revoked() != null && !by.equals(Token.ADMIN)) {
            throw new Refusal(Refusal.Code.CONFLICT, "the token " + by + " has been revoked");
        }
    }

    /** Checked before logging too, since a node with the setting {@code admin.token} asks again and again. */
    private Entry revocation(Revoke request, Token.Act act) {
        // A token may revoke itself, and the request may then be repeated.
        if (!request.name().equals(request.by())) {
            requireUnrevoked(request.by());
        }
        if (isLastOperator(request.name(), request.adminSha256())) {
            throw lastOperator(request.name());
        }
        return new Revoked(request.name(), act, request.adminSha256());
    }

    private boolean isLastOperator(String name, String adminSha256) {
        return Stream.concat(
                        operators(),
                        Stream.of(admin(adminSha256))
                                .filter(admin -> admin.revoked() == null)
                                .map(Token::name))
                .allMatch(name::equals);
    }

    private Stream<String> operators() {
        return byName.values().stream()
                .filter(token -> token.role() == Role.OPERATOR && token.revoked() == null)
                .map(Token::name);
    }

    private static Refusal lastOperator(String name) {
        return new Refusal(Refusal.Code.CONFLICT, name + " is the last operator token; create another one first");
    }

    private Token admin(String sha256) {
        Token revoked = byName.get(Token.ADMIN);
        Token.Act created = new Token.Act(control.replica().spec().createdAtMs(), Token.ADMIN);
        return revoked != null && revoked.sha256().equals(sha256)
                ? revoked
                : new Token(Token.ADMIN, Role.OPERATOR, null, sha256, created, null);
    }

    private Object create(Token token, boolean mayPassLimit) {
        Token known = byName.get(token.name());
        if (known != null) {
            return known.sha256().equals(token.sha256())
                    ? known
                    : new Refusal(Refusal.Code.CONFLICT, "there is or was a token named " + token.name());
        }
        return byName.size() < MAX_TOKENS || (mayPassLimit && operators().count() < 2)
                ? put(token)
                : new Refusal(Refusal.Code.CONFLICT, "a cluster holds at most " + MAX_TOKENS + " tokens");
    }

    private Object revoke(Revoked entry) {
        String name = entry.name();
        String adminSha256 = entry.adminSha256();
        if (adminSha256 != null && isLastOperator(name, adminSha256)) {
            return lastOperator(name);
        }
        Token known = adminSha256 != null && name.equals(Token.ADMIN) ? admin(adminSha256) : byName.get(name);
        if (known == null) {
            return new Refusal(Refusal.Code.NOT_FOUND, "no token has that name");
        }
        return known.revoked() == null ? put(known.revokedBy(entry.act())) : known;
    }

    private Token put(Token token) {
        changes.add(token);
        byName.put(token.name(), token);
        return token;
    }

    private Tokens list(ListTokens request) {
        List<Token> page = byName.tailMap(request.afterName(), false).values().stream()
                .limit(request.limit())
                .toList();
        return new Tokens(
                page, !page.isEmpty() && byName.higherKey(page.getLast().name()) != null);
    }

    /** A replica that is behind the asker has nothing for it. */
    private Changes changesAfter(long version) {
        int from = Math.clamp(version, 0, changes.size());
        int to = Math.min(changes.size(), from + CHANGES_PER_PAGE);
        return new Changes(List.copyOf(changes.subList(from, to)), Math.max(version, to), to < changes.size());
    }
}
