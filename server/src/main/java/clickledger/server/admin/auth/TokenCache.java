package clickledger.server.admin.auth;

import clickledger.core.replica.Done;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenRequests.Changes;
import clickledger.core.tokens.TokenRequests.ReadChanges;
import clickledger.server.http.Authenticator;
import clickledger.server.http.Caller;
import clickledger.server.http.Problem;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the token table, so that no request waits for the control shard. The node that changes a token
 * tells the others at once, and each also asks every few seconds. The admin token comes from the configuration, and
 * so works without a quorum.
 */
public final class TokenCache implements Authenticator, AutoCloseable {
    static final String ADMIN = "admin";

    private static final Caller ADMIN_CALLER = new Caller(ADMIN, Role.OPERATOR, null);
    private static final long POLL_MS = 2_000;
    private static final long FIRST_POLL_MS = 50;
    private static final long TIMEOUT_MS = 1_500;
    private static final long FRESH_NS = TimeUnit.SECONDS.toNanos(10);

    private final Shards shards;
    private final ByteBuffer adminHash;
    private final Map<ByteBuffer, Caller> callers = new ConcurrentHashMap<>();
    private volatile long version;
    private volatile long confirmedNs = System.nanoTime() - FRESH_NS;
    private volatile boolean loaded;
    private volatile boolean closed;

    /** Asks a node to catch up with the control shard now. */
    public record Refresh() implements Request<Done> {}

    public TokenCache(Shards shards, byte[] adminTokenSha256) {
        this.shards = shards;
        adminHash = ByteBuffer.wrap(adminTokenSha256.clone());
    }

    /** Starts to follow the control shard. */
    public void poll() {
        if (!closed) {
            refresh().exceptionallyCompose(_ -> refreshFromAnyReplica()).whenComplete((_, _) -> {
                long delayMs = loaded ? POLL_MS : FIRST_POLL_MS;
                CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS)
                        .execute(this::poll);
            });
        }
    }

    /** Completes once the cache has every change that was committed before the call. */
    public CompletableFuture<Done> refresh() {
        long startNs = System.nanoTime();
        return shards.callLeader(ShardId.CONTROL, new ReadChanges(version, true), TIMEOUT_MS)
                .thenCompose(changes -> {
                    apply(changes);
                    if (changes.more()) {
                        return refresh();
                    }
                    confirmedNs = startNs;
                    return CompletableFuture.completedFuture(Done.DONE);
                });
    }

    /** Whether it has ever been filled. */
    public boolean isLoaded() {
        return loaded;
    }

    /** Only hashes are compared, so the time taken tells nothing about a secret. */
    @Override
    public @Nullable Caller identify(String token) {
        ByteBuffer hash = ByteBuffer.wrap(Secrets.sha256(token));
        if (hash.equals(adminHash)) {
            return ADMIN_CALLER;
        }
        // A table that is half loaded may have a token's creation and not yet its revocation.
        Caller caller = loaded ? callers.get(hash) : null;
        // A sender gives up on 401 but retries on 503, so a token that may be new is not called wrong.
        if (caller == null && Secrets.couldBeOne(token) && System.nanoTime() - confirmedNs >= FRESH_NS) {
            throw Problem.unavailable("this node doesn't know the token, and can't reach the control shard to ask");
        }
        return caller;
    }

    @Override
    public void close() {
        closed = true;
    }

    /** Lets a node that starts while the control shard has no leader serve the shards that have one. */
    private CompletableFuture<Done> refreshFromAnyReplica() {
        List<Integer> nodes = shards.servingNodes(ShardId.CONTROL);
        if (nodes.isEmpty()) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        int node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
        return shards.callReplica(node, ShardId.CONTROL, new ReadChanges(version, false), TIMEOUT_MS)
                .thenApply(changes -> {
                    apply(changes);
                    return Done.DONE;
                });
    }

    private synchronized void apply(Changes changes) {
        // Answers may overtake each other, so some or all of these changes may have been applied, and undone since.
        int unseen = Math.clamp(changes.version() - version, 0, changes.tokens().size());
        List<Token> tokens = changes.tokens();
        for (Token token : tokens.subList(tokens.size() - unseen, tokens.size())) {
            ByteBuffer hash = ByteBuffer.wrap(HexFormat.of().parseHex(token.sha256()));
            if (token.revoked() == null) {
                callers.put(hash, new Caller(token.name(), token.role(), token.advertiserId()));
            } else {
                callers.remove(hash);
            }
        }
        version = Math.max(version, changes.version());
        loaded = loaded || !changes.more();
    }
}
