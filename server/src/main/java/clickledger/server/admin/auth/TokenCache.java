package clickledger.server.admin.auth;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.net.Peers.NodeView;
import clickledger.cluster.net.Peers.State;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenRequests;
import clickledger.core.tokens.TokenRequests.Changes;
import clickledger.core.tokens.TokenRequests.ReadChanges;
import clickledger.server.admin.auth.SeenTokens.Admin;
import clickledger.server.http.Authenticator;
import clickledger.server.http.Caller;
import clickledger.server.http.Problem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of the token table, so that no request waits for the control shard. The node that changes a token
 * tells the others at once, and each also asks every few seconds. The admin token comes from the configuration, and
 * so works without a quorum on a node that has ever seen the table, which holds only its revocation.
 */
public final class TokenCache implements Authenticator, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TokenCache.class);
    private static final Caller ADMIN_CALLER = new Caller(Token.ADMIN, Role.OPERATOR, null);
    private static final long POLL_MS = 2_000;
    private static final long FIRST_POLL_MS = 50;
    private static final long TIMEOUT_MS = 1_500;
    private static final long FRESH_MS = 10_000;

    /** Long enough to start dead nodes again. Senders repeat what is refused for a day. */
    private static final long CUT_OFF_LIMIT_MS = 3_600_000;

    private final Shards shards;
    private final Config config;
    private final ByteBuffer adminHash;
    private final Map<ByteBuffer, Caller> callers = new ConcurrentHashMap<>();
    private final Map<ByteBuffer, String> revokedNames = new ConcurrentHashMap<>();
    private final Worker worker;
    private final Supplier<List<NodeView>> nodes;
    private final boolean neverSeen;
    private final AtomicInteger replicaTurn = new AtomicInteger();
    private volatile long version;
    private volatile long confirmedMs;
    private volatile boolean loaded;
    private volatile long inTouchMs;
    private volatile Admin admin;

    private final SeenTokensFile file;
    private final long versionAtStart;
    private final SeenOperators operatorsAtStart;

    /** Their names by the hashes of their tokens. Used by the worker alone. */
    private final SortedMap<String, String> operators = new TreeMap<>();

    /**
     * What it takes from the node's configuration.
     *
     * @param adminRevoked by the setting {@code admin.token}, which the node passes on to the whole cluster
     */
    public record Config(Disk folder, byte[] adminTokenSha256, boolean adminRevoked) {
        public Config(Path directory, byte[] adminTokenSha256, boolean adminRevoked) {
            this(new LocalDisk(directory), adminTokenSha256, adminRevoked);
        }
    }

    /** One thread that never waits, one for the disk, and the monotonic clock. The seeded simulation brings its own. */
    public interface Worker extends Executor {
        void schedule(long delayMs, Runnable task);

        long elapsedMs();

        /** The future completes on the first thread. */
        CompletableFuture<Done> blocking(Runnable work);

        void close();
    }

    /** Asks a node to catch up with the control shard now. */
    @Format("tokens.refresh")
    public record Refresh() implements Request<Done> {}

    public TokenCache(Shards shards, Supplier<List<NodeView>> nodes, Config config) throws IOException {
        this(shards, nodes, config, new TokenThread());
    }

    public TokenCache(Shards shards, Supplier<List<NodeView>> nodes, Config config, Worker worker) throws IOException {
        this.worker = worker;
        this.nodes = nodes;
        inTouchMs = worker.elapsedMs();
        confirmedMs = worker.elapsedMs() - FRESH_MS;
        this.shards = shards;
        this.config = config;
        adminHash = ByteBuffer.wrap(config.adminTokenSha256().clone());
        Optional<SeenTokens> saved = SeenTokens.read(config.folder());
        neverSeen = saved.isEmpty();
        SeenTokens seen = saved.orElse(SeenTokens.UNKNOWN);
        operatorsAtStart = SeenOperators.read(config.folder(), seen);
        file = new SeenTokensFile(config.folder(), worker, seen, operatorsAtStart);
        versionAtStart = seen.version();
        admin = seen.admin();
    }

    /** Starts to follow the control shard. */
    public void poll() {
        if (hearsMostOfControl()) {
            inTouchMs = worker.elapsedMs();
        }
        Futures.whenDone(
                follow().thenCompose(_ -> passOnAdminRevocation()).exceptionallyCompose(_ -> refreshFromAnyReplica()),
                (_, failure) -> {
                    if (failure != null) {
                        LOG.debug("the tokens can't be refreshed now", failure);
                    }
                    worker.schedule(loaded ? POLL_MS : FIRST_POLL_MS, this::poll);
                });
    }

    /** Completes once the cache has every change that was committed before the call, and a restart would keep them. */
    public CompletableFuture<Done> refresh() {
        return follow().thenComposeAsync(_ -> file.saved(), worker);
    }

    /** It doesn't wait for the disk, so one that hangs holds no revocation up. */
    private CompletableFuture<Done> follow() {
        long startMs = worker.elapsedMs();
        return shards.callLeader(ShardId.CONTROL, new ReadChanges(version, true), TIMEOUT_MS)
                .thenComposeAsync(
                        changes -> {
                            apply(changes, true);
                            if (changes.more()) {
                                return follow();
                            }
                            confirmedMs = startMs;
                            inTouchMs = worker.elapsedMs();
                            return CompletableFuture.completedFuture(Done.DONE);
                        },
                        worker);
    }

    /** Whether it has ever been filled. */
    public boolean isLoaded() {
        return loaded;
    }

    @Override
    public @Nullable Caller identify(String token) {
        Caller caller = lookUp(token);
        if (caller != null && worker.elapsedMs() - inTouchMs >= CUT_OFF_LIMIT_MS) {
            throw Problem.unavailable(
                    "this node has been cut off from the control shard for an hour, and can't tell whether the token was revoked");
        }
        return caller;
    }

    /** Only hashes are compared, so the time taken tells nothing about a secret. */
    private @Nullable Caller lookUp(String token) {
        ByteBuffer hash = ByteBuffer.wrap(Secrets.sha256(token));
        if (hash.equals(adminHash)) {
            return switch (config.adminRevoked() ? Admin.REVOKED : admin) {
                case VALID -> ADMIN_CALLER;
                case REVOKED -> null;
                case UNKNOWN -> throw cannotTell();
            };
        }
        // A table that is half loaded may have a token's creation and not yet its revocation.
        Caller caller = loaded ? callers.get(hash) : null;
        // A sender gives up on 401 but retries on 503, so a token that may be new is not called wrong.
        if (caller == null
                && Secrets.couldBeOne(token)
                && !revokedNames.containsKey(hash)
                && worker.elapsedMs() - confirmedMs >= FRESH_MS) {
            throw cannotTell();
        }
        return caller;
    }

    /** A founder has no file yet, and must say why there is no quorum. A node that lost the file looks the same. */
    @Override
    public @Nullable Caller identifyToDiagnose(String token) {
        byte[] hash = Secrets.sha256(token);
        String operator = operatorsAtStart.namesBySha256().get(HexFormat.of().formatHex(hash));
        if (!loaded && operator != null && !revokedNames.containsKey(ByteBuffer.wrap(hash))) {
            return new Caller(operator, Role.OPERATOR, null);
        }
        boolean inDoubt = neverSeen && admin == Admin.UNKNOWN && !config.adminRevoked();
        return inDoubt && adminHash.equals(ByteBuffer.wrap(hash)) ? ADMIN_CALLER : lookUp(token);
    }

    @Override
    public @Nullable String revokedName(String token) {
        ByteBuffer hash = ByteBuffer.wrap(Secrets.sha256(token));
        return hash.equals(adminHash) ? Token.ADMIN : revokedNames.get(hash);
    }

    @Override
    public void close() {
        worker.close();
    }

    String adminSha256() {
        return HexFormat.of().formatHex(config.adminTokenSha256());
    }

    private static Problem cannotTell() {
        return Problem.unavailable("this node doesn't know the token, and can't reach the control shard to ask");
    }

    /** Then no revocation can be committed behind this node's back, whether or not they have a leader. */
    private boolean hearsMostOfControl() {
        List<NodeView> heard =
                nodes.get().stream().filter(view -> view.state() != State.DOWN).toList();
        Set<Integer> ids = heard.stream().map(view -> view.member().id()).collect(Collectors.toSet());
        return heard.stream()
                .flatMap(view -> view.replicas().stream())
                .filter(replica -> replica.shard().equals(ShardId.CONTROL))
                .map(ReplicaReport::voters)
                .anyMatch(voters -> 2 * voters.stream().filter(ids::contains).count() > voters.size());
    }

    private CompletableFuture<Done> passOnAdminRevocation() {
        return config.adminRevoked() && admin != Admin.REVOKED
                ? shards.callLeader(
                                ShardId.CONTROL,
                                new TokenRequests.Revoke(Token.ADMIN, "setting:admin.token", adminSha256()),
                                TIMEOUT_MS)
                        .thenCompose(_ -> follow())
                : CompletableFuture.completedFuture(Done.DONE);
    }

    /** Lets a node that starts while the control shard has no leader serve the shards that have one. */
    private CompletableFuture<Done> refreshFromAnyReplica() {
        List<Integer> serving = shards.servingNodes(ShardId.CONTROL);
        if (serving.isEmpty()) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        int node = serving.get(Math.floorMod(replicaTurn.getAndIncrement(), serving.size()));
        return shards.callReplica(node, ShardId.CONTROL, new ReadChanges(version, false), TIMEOUT_MS)
                .thenApplyAsync(
                        changes -> {
                            apply(changes, false);
                            return Done.DONE;
                        },
                        worker);
    }

    private void apply(Changes changes, boolean fromLeader) {
        // Answers may overtake each other, so some or all of these changes may have been applied, and undone since.
        int unseen = Math.clamp(changes.version() - version, 0, changes.tokens().size());
        List<Token> tokens = changes.tokens();
        for (Token token : tokens.subList(tokens.size() - unseen, tokens.size())) {
            ByteBuffer hash = ByteBuffer.wrap(HexFormat.of().parseHex(token.sha256()));
            if (token.revoked() == null) {
                callers.put(hash, new Caller(token.name(), token.role(), token.advertiserId()));
                if (token.role() == Role.OPERATOR) {
                    operators.put(token.sha256(), token.name());
                }
            } else {
                revokedNames.put(hash, token.name());
                callers.remove(hash);
                operators.remove(token.sha256());
            }
        }
        version = Math.max(version, changes.version());
        if (loaded || (!changes.more() && (fromLeader || version >= versionAtStart))) {
            admin = revokedNames.containsKey(adminHash) ? Admin.REVOKED : Admin.VALID;
            loaded = true;
            file.keep(new SeenTokens(version, admin), operators);
        }
    }
}
