package clickledger.server.admin.auth;

import clickledger.core.io.Cursors;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenRequests;
import clickledger.server.http.Call;
import clickledger.server.http.Caller;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.Route;
import clickledger.server.http.Values;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates, lists and revokes tokens. A secret is shown once, by the node that made it, and goes nowhere else. */
public final class TokenRoutes {

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");
    private static final long REFRESH_TIMEOUT_MS = 1_000;

    private final NodeServices node;
    private final TokenCache cache;
    private final String adminSha256;

    record TokenInfo(
            String name,
            Role role,
            @Nullable Id advertiserId,
            Instant createdAt,
            String createdBy,
            @Nullable Instant revokedAt,
            @Nullable String revokedBy,
            @Nullable Instant expiresAt,
            boolean expired,
            boolean suspended) {}

    /** The nodes in {@code unreachedNodes} learn of the change within seconds of reaching the control shard. */
    record CreatedToken(String token, @JsonUnwrapped TokenInfo info, List<Integer> unreachedNodes) {}

    /** Its {@code unreachedNodes} also has those of the {@link FormerMachines}. */
    record RevokedToken(@JsonUnwrapped TokenInfo info, List<Integer> unreachedNodes) {}

    record AcceptedTokens(List<Integer> unreachedNodes) {}

    record Tokens(List<TokenInfo> tokens, @Nullable String nextCursor) {}

    record TokenCursor(String afterName) {}

    record Identity(String name, Role role, @Nullable Id advertiserId, List<Id> advertiserIds) {}

    /** A request for a token, as the API description shows it. */
    record NewToken(String name, Role role, @Nullable Id advertiserId) {}

    record NewExpiringToken(
            String name, Role role, @Nullable Id advertiserId, Instant expiresAt) {}

    /** Either, as it is read. */
    record NewTokenText(
            @Nullable String name,
            @Nullable String role,
            @Nullable String advertiserId,
            @Nullable String expiresAt) {}

    public TokenRoutes(NodeServices node, TokenCache cache) {
        this.node = node;
        this.cache = cache;
        adminSha256 = cache.adminSha256();
        node.transport().serve(TokenCache.Refresh.class, (_, _) -> cache.refresh());
        GaugeWithCallback.builder()
                .name("clickledger_tokens_ending")
                .help("The programs' tokens that are about to expire or just have, and are not revoked.")
                .callback(gauge -> gauge.call((double) cache.endingTokens()))
                .register(node.metrics());
    }

    public List<Route> routes() {
        return List.of(
                Route.post("/v1/tokens", "Create a token, and show its secret this once")
                        .audited()
                        .takes(NewToken.class)
                        .json(CreatedToken.class, call -> create(call, false)),
                Route.post("/v1/expiring-tokens", "Create a token that expires, and show its secret this once")
                        .audited()
                        .takes(NewExpiringToken.class)
                        .json(CreatedToken.class, call -> create(call, true)),
                Route.get("/v1/tokens", "The tokens, revoked ones too, in order of name")
                        .paged()
                        .json(Tokens.class, this::list),
                Route.delete("/v1/tokens/{name}", "Revoke a token for good")
                        .audited()
                        .json(RevokedToken.class, this::revoke),
                Route.post("/v1/restored-tokens/accept", "Let the tokens that a restore has suspended work again")
                        .audited()
                        .json(AcceptedTokens.class, this::acceptRestored),
                Route.get("/v1/whoami", "The name and role of the caller's token")
                        .keepsClicksComing()
                        .allow(Role.values())
                        .json(Identity.class, call -> CompletableFuture.completedFuture(identity(call.caller()))));
    }

    private CompletableFuture<CreatedToken> create(Call call, boolean expires) {
        NewTokenText wanted = call.json(NewTokenText.class);
        String name = checkedName(Values.required("name", wanted.name()));
        if (name.equals(Token.ADMIN)) {
            throw Problem.conflict("the name admin is that of the token that creation made");
        }
        Role role = Values.choice("role", Values.required("role", wanted.role()), Role.class);
        if ((role == Role.ADVERTISER) != (wanted.advertiserId() != null)) {
            throw Problem.invalid("advertiser_id is needed for the role advertiser, and allowed for no other");
        }
        Long advertiserId = wanted.advertiserId() == null ? null : Values.id("advertiser_id", wanted.advertiserId());
        Long expiresAtMs = expires ? checkedEndMs(Values.required("expires_at", wanted.expiresAt())) : null;
        call.noteForAudit(
                "name " + name + ", role " + Values.nameOf(role) + (advertiserId == null ? "" : " " + advertiserId)
                        + (expiresAtMs == null ? "" : ", expires " + Instant.ofEpochMilli(expiresAtMs)));
        String secret = Secrets.create();
        String sha256 = HexFormat.of().formatHex(Secrets.sha256(secret));
        TokenRequests.Create create = new TokenRequests.Create(
                name, role, advertiserId, sha256, call.caller().name(), expiresAtMs);
        return node.forCall(call)
                .ask(ShardId.CONTROL, create)
                .thenCompose(token ->
                        tellAllNodes().thenApply(unreached -> new CreatedToken(secret, info(token, false), unreached)));
    }

    private long checkedEndMs(String text) {
        long endMs = Values.timeMs("expires_at", text);
        if (cache.hasCome(endMs)) {
            throw Problem.invalid("expires_at " + Instant.ofEpochMilli(endMs) + " has passed already");
        }
        return endMs;
    }

    private CompletableFuture<RevokedToken> revoke(Call call) {
        String name = checkedName(call.text("name"));
        call.noteForAudit("name " + name);
        return node.ask(
                        ShardId.CONTROL,
                        new TokenRequests.Revoke(name, call.caller().name(), adminSha256))
                .thenCompose(token -> tellAllNodes()
                        .thenApply(unreached -> new RevokedToken(info(token, false), withFormer(unreached))));
    }

    private List<Integer> withFormer(List<Integer> unreached) {
        return Stream.concat(unreached.stream(), cache.formerNodes().stream())
                .distinct()
                .sorted()
                .toList();
    }

    private CompletableFuture<Tokens> list(Call call) {
        TokenCursor cursor = call.cursor(TokenCursor.class);
        return node.ask(
                        ShardId.CONTROL,
                        new TokenRequests.ListTokens(cursor == null ? "" : cursor.afterName(), call.limit()))
                .thenApply(page -> new Tokens(
                        infos(page),
                        page.more()
                                ? Cursors.encode(
                                        new TokenCursor(page.tokens().getLast().name()))
                                : null));
    }

    private List<TokenInfo> infos(TokenRequests.Tokens page) {
        Set<String> suspended = page.suspended() == null ? Set.of() : Set.copyOf(page.suspended());
        return page.tokens().stream()
                .filter(this::isOfThisCluster)
                .map(token -> info(token, suspended.contains(token.name())))
                .toList();
    }

    private TokenInfo info(Token token, boolean suspended) {
        Token.Act revoked = token.revoked();
        Long endMs = token.expiresAtMs();
        return new TokenInfo(
                token.name(),
                token.role(),
                idOrNull(token.advertiserId()),
                Instant.ofEpochMilli(token.created().atMs()),
                token.created().by(),
                revoked == null ? null : Instant.ofEpochMilli(revoked.atMs()),
                revoked == null ? null : revoked.by(),
                endMs == null ? null : Instant.ofEpochMilli(endMs),
                endMs != null && cache.hasCome(endMs),
                suspended);
    }

    private CompletableFuture<AcceptedTokens> acceptRestored(Call call) {
        return node.ask(
                        ShardId.CONTROL,
                        new TokenRequests.AcceptRestored(call.caller().name()))
                .thenCompose(_ -> tellAllNodes())
                .thenApply(AcceptedTokens::new);
    }

    /** A restore brings a new admin token, so the old one's revocation says nothing. */
    private boolean isOfThisCluster(Token token) {
        return !token.name().equals(Token.ADMIN) || token.sha256().equals(adminSha256);
    }

    /** Gives the nodes that did not confirm. */
    private CompletableFuture<List<Integer>> tellAllNodes() {
        Set<Integer> unreached = new ConcurrentSkipListSet<>();
        CompletableFuture<?>[] told = node.nodes().get().stream()
                .map(view -> view.member().id())
                .map(id -> node.shards()
                        .callNode(id, new TokenCache.Refresh(), REFRESH_TIMEOUT_MS)
                        .handle((_, failure) -> failure != null && unreached.add(id)))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(told).thenApply(_ -> List.copyOf(unreached));
    }

    /** The name of a token that can be created or revoked. */
    public static String checkedName(String name) {
        if (Secrets.couldBeOne(name)) {
            throw Problem.invalid("name looks like a token's secret; give its name, which GET /v1/whoami shows");
        }
        if (!NAME.matcher(name).matches()) {
            throw Problem.invalid("name must be 1 to 64 letters, digits and ._@-, and start with a letter or a digit");
        }
        return name;
    }

    private static Identity identity(Caller caller) {
        List<Id> ids = caller.advertiserIds().stream().map(Id::new).toList();
        return new Identity(caller.name(), caller.role(), ids.isEmpty() ? null : ids.getFirst(), ids);
    }

    private static @Nullable Id idOrNull(@Nullable Long id) {
        return id == null ? null : new Id(id);
    }
}
