package clickledger.server.admin.auth;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.net.Peers.NodeView;
import clickledger.cluster.net.Peers.State;
import clickledger.cluster.net.ReplicaReport;
import clickledger.cluster.time.ClockStatus;
import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.tokens.DroppedRevocations;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenRequests;
import clickledger.core.tokens.TokenRequests.Changes;
import clickledger.server.admin.auth.SeenTokens.Admin;
import clickledger.server.http.Authenticator;
import clickledger.server.http.Caller;
import clickledger.server.http.Problem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of the token table, so that no request waits for the control shard. The node that changes a token
 * tells the others at once, and each also asks every few seconds. The admin token comes from the configuration, and
 * so works without a quorum on a node that has seen the table since it booted, which holds only its revocation.
 */
public final class TokenCache implements Authenticator, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TokenCache.class);
    private static final Caller ADMIN_CALLER = new Caller(Token.ADMIN, Role.OPERATOR, List.of());
    private static final long POLL_MS = 2_000;
    private static final long FIRST_POLL_MS = 50;
    private static final long TIMEOUT_MS = 1_500;
    private static final long FRESH_MS = 10_000;
    private static final Duration MOST_NOTICE = Duration.ofDays(14);
    private static final Duration TOLD_AFTER_END = Duration.ofDays(1);

    private final Shards shards;
    private final Config config;
    private final ByteBuffer adminHash;
    private final Worker worker;
    private final Supplier<List<NodeView>> nodes;
    private final boolean adminMayDiagnose;
    private final AtomicInteger replicaTurn = new AtomicInteger();
    private volatile TokenCopy copy;
    private volatile CompletableFuture<Done> paging = CompletableFuture.completedFuture(Done.DONE);
    private volatile long confirmedMs;
    private volatile Admin admin;

    /** The revoked tokens of a history that the control shard has lost, until it has revoked them too. */
    private final Queue<Token> lostRevocations = new ConcurrentLinkedQueue<>();

    private final SeenTokensFile file;
    private final CutOffTime cutOff;
    private final SharedRead forUnknownTokens;
    private final FormerMachines former;
    private volatile SeenOperators operatorsAtStart;

    /**
     * What it takes from its node.
     *
     * @param run random
     * @param adminRevoked by the setting {@code admin.token}, which the node passes on to the whole cluster
     * @param replacedAdmins see {@link ReplacedAdmins}
     */
    public record Config(
            Disk folder,
            Disk boot,
            long run,
            byte[] adminTokenSha256,
            boolean adminRevoked,
            List<String> replacedAdmins,
            Supplier<ClockStatus> clock) {
        public Config(
                Machine machine,
                byte[] adminTokenSha256,
                boolean adminRevoked,
                List<String> replacedAdmins,
                Supplier<ClockStatus> clock) {
            this(
                    machine.config(),
                    machine.boot(),
                    machine.random().nextLong(),
                    adminTokenSha256,
                    adminRevoked,
                    replacedAdmins,
                    clock);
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
        cutOff = new CutOffTime(config.folder(), worker);
        forUnknownTokens = new SharedRead(worker, this::follow);
        former = new FormerMachines(nodes, worker::elapsedMs);
        confirmedMs = worker.elapsedMs() - FRESH_MS;
        this.shards = shards;
        this.config = config;
        adminHash = ByteBuffer.wrap(config.adminTokenSha256().clone());
        RecalledTokens recalled = RecalledTokens.read(config.folder(), config.boot(), adminSha256());
        adminMayDiagnose = recalled.adminMayDiagnose();
        operatorsAtStart = recalled.operators();
        file = new SeenTokensFile(config.folder(), config.boot(), worker, recalled.seen(), operatorsAtStart);
        copy = new TokenCopy(recalled.believedFrom());
        admin = recalled.admin();
    }

    /** Starts to follow the control shard. */
    public void poll() {
        cutOff.countUnless(hearsControlStandStill());
        cutOff.save();
        former.look();
        Futures.whenDone(
                follow().thenCompose(_ -> passOnLostRevocations())
                        .thenCompose(_ -> passOnAdminRevocation())
                        .thenCompose(_ -> passOnReplacedAdmin())
                        .exceptionallyCompose(_ -> refreshFromAnyReplica()),
                (_, failure) -> {
                    if (failure != null) {
                        LOG.debug("the tokens can't be refreshed now", failure);
                    }
                    worker.schedule(isLoaded() ? POLL_MS : FIRST_POLL_MS, this::poll);
                });
    }

    /** Completes once the cache has every change that was committed before the call, and a restart would keep them. */
    public CompletableFuture<Done> refresh() {
        return follow().thenComposeAsync(_ -> file.saved(), worker);
    }

    /** It doesn't wait for the disk, so one that hangs holds no revocation up. */
    private CompletableFuture<Done> follow() {
        CompletableFuture<Done> running = paging;
        return running.isDone() ? readPage(false) : running.thenCompose(_ -> follow());
    }

    private CompletableFuture<Done> readPage(boolean isPaging) {
        long startMs = worker.elapsedMs();
        TokenCopy asker = copy;
        TokenCopy.Place asked = asker.place();
        return shards.callLeader(ShardId.CONTROL, asked.read(true), TIMEOUT_MS)
                .thenComposeAsync(
                        changes -> {
                            if (asker == copy && !apply(asker, asked, changes, true)) {
                                LOG.warn("the control shard has lost changes of tokens, so this node reads all anew");
                                operatorsAtStart = SeenOperators.NONE;
                                lostRevocations.addAll(asker.revoked);
                                copy = new TokenCopy(Long.MAX_VALUE);
                            }
                            if (asker != copy || changes.more()) {
                                return isPaging ? readPage(true) : page();
                            }
                            confirmedMs = startMs;
                            cutOff.end();
                            return CompletableFuture.completedFuture(Done.DONE);
                        },
                        worker);
    }

    /** Reads the further pages, or waits for whoever does. */
    private CompletableFuture<Done> page() {
        if (!paging.isDone()) {
            return follow();
        }
        paging = readPage(true);
        return paging;
    }

    /** The nodes whose removed or replaced machines may still honour a token that is revoked now. */
    List<Integer> formerNodes() {
        return former.nodes();
    }

    /** Whether it is filled. */
    public boolean isLoaded() {
        return copy.isLoaded();
    }

    /** A sender gives up on 401, and nobody tells a node of a new token if it is not in the teller's roster. So it asks first. */
    @Override
    public boolean needsCheck(String token) {
        if (!Secrets.couldBeOne(token)) {
            return false;
        }
        byte[] sha256 = Secrets.sha256(token);
        ByteBuffer hash = ByteBuffer.wrap(sha256);
        return !copy.has(hash)
                && !hash.equals(adminHash)
                && !operatorsAtStart.namesBySha256().containsKey(HexFormat.of().formatHex(sha256));
    }

    /** Succeeds only if the control shard doesn't know the token either, since the request's body is gone. */
    @Override
    public CompletableFuture<Done> check(String token, BooleanSupplier isAbandoned) {
        if (!isFresh(copy)) {
            return CompletableFuture.failedFuture(cannotTell());
        }
        return forUnknownTokens.next().handle((_, failure) -> {
            if (failure != null) {
                throw cannotTell();
            }
            if (!needsCheck(token)) {
                throw Problem.unavailable("this node has only just heard of the token; send the request again");
            }
            return Done.DONE;
        });
    }

    private boolean isFresh(TokenCopy known) {
        return known.isLoaded() && worker.elapsedMs() - confirmedMs < FRESH_MS;
    }

    @Override
    public @Nullable Caller identify(String token) {
        return lookUpUnless(cutOff.isAMinute(), token);
    }

    /** A control shard whose nodes are dead looks the same as a cut. An hour is enough to start them again. */
    @Override
    public @Nullable Caller identifyToIngest(String token) {
        return lookUpUnless(cutOff.isAnHour(), token);
    }

    private @Nullable Caller lookUpUnless(boolean isCutOff, String token) {
        Caller caller = lookUp(token);
        if (caller != null && isCutOff) {
            throw Problem.unavailable(
                    "this node is cut off from the control shard, and can't tell whether the token was revoked");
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
        TokenCopy known = copy;
        boolean loaded = known.isLoaded();
        // It is 503, so that a sender keeps its clicks.
        if (loaded && known.suspended.containsKey(hash)) {
            throw Problem.unavailable(
                    "this token comes from a restored backup, and is suspended until an operator runs: clickledger token accept");
        }
        Caller caller = loaded ? known.callers.get(hash) : null;
        // A sender gives up on 401 but retries on 503, so a token that may be new is not called wrong.
        if (caller == null
                && Secrets.couldBeOne(token)
                && !known.revokedNames.containsKey(hash)
                && (!loaded || !isFresh(known))) {
            throw cannotTell();
        }
        Long expiresAtMs = caller == null ? null : known.expiresAtMs.get(hash);
        return expiresAtMs != null && hasSurelyCome(expiresAtMs) ? null : caller;
    }

    /** Whether a token with this end is no longer honoured. Wall clocks can be set back, and the cluster time lags after a stop. */
    boolean hasCome(long endMs) {
        return hasCome(endMs, config.clock().get());
    }

    private static boolean hasCome(long endMs, ClockStatus clock) {
        return clock.wallMs() >= endMs || (clock.nowMs() != null && clock.nowMs() >= endMs);
    }

    /** How many of the programs' tokens are in the last quarter of their life and its last two weeks, or ended in the last day. */
    long endingTokens() {
        long nowMs = config.clock().get().wallMs();
        return copy.expiringPrograms.values().stream()
                .filter(token -> {
                    long endMs = Objects.requireNonNull(token.expiresAtMs());
                    long noticeMs = Math.min(
                            MOST_NOTICE.toMillis(), (endMs - token.created().atMs()) / 4);
                    return nowMs >= endMs - noticeMs && nowMs - endMs < TOLD_AFTER_END.toMillis();
                })
                .count();
    }

    /** A sender gives up on 401, so that takes both clocks: a bad time server must not cost clicks. */
    private boolean hasSurelyCome(long endMs) {
        ClockStatus clock = config.clock().get();
        boolean byBoth = clock.wallMs() >= endMs && clock.nowMs() != null && clock.nowMs() >= endMs;
        if (!byBoth && hasCome(endMs, clock)) {
            throw Problem.unavailable("the token expires at " + Instant.ofEpochMilli(endMs)
                    + ", and the cluster time and the machines' clocks disagree on whether that has come");
        }
        return byBoth;
    }

    /** Without a quorum, it goes by the {@link RecalledTokens}. */
    @Override
    public @Nullable Caller identifyToDiagnose(String token) {
        byte[] hash = Secrets.sha256(token);
        TokenCopy known = copy;
        String operator = operatorsAtStart.namesBySha256().get(HexFormat.of().formatHex(hash));
        if (!known.isLoaded() && operator != null && !known.revokedNames.containsKey(ByteBuffer.wrap(hash))) {
            return new Caller(operator, Role.OPERATOR, List.of());
        }
        boolean inDoubt = adminMayDiagnose && admin == Admin.UNKNOWN && !config.adminRevoked();
        return inDoubt && adminHash.equals(ByteBuffer.wrap(hash)) ? ADMIN_CALLER : lookUp(token);
    }

    @Override
    public @Nullable String revokedName(String token) {
        ByteBuffer hash = ByteBuffer.wrap(Secrets.sha256(token));
        return hash.equals(adminHash) ? Token.ADMIN : copy.revokedNames.get(hash);
    }

    @Override
    public @Nullable Expiry expiry(String token) {
        ByteBuffer hash = ByteBuffer.wrap(Secrets.sha256(token));
        TokenCopy known = copy;
        Caller owner = known.callers.get(hash);
        Long endMs = known.expiresAtMs.get(hash);
        return owner == null || endMs == null ? null : new Expiry(owner.name(), Instant.ofEpochMilli(endMs));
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

    /**
     * Whether it hears most of that shard's nodes, and none leads it. Then no revocation is being committed. That says nothing of
     * earlier ones, and heartbeats may arrive where tokens don't.
     */
    private boolean hearsControlStandStill() {
        List<NodeView> heard =
                nodes.get().stream().filter(view -> view.state() != State.DOWN).toList();
        Set<Integer> ids = heard.stream().map(view -> view.member().id()).collect(Collectors.toSet());
        List<ReplicaReport> control = heard.stream()
                .flatMap(view -> view.replicas().stream())
                .filter(replica -> replica.shard().equals(ShardId.CONTROL))
                .toList();
        return control.stream().noneMatch(ReplicaReport::leading)
                && control.stream()
                        .map(ReplicaReport::voters)
                        .anyMatch(voters ->
                                2 * voters.stream().filter(ids::contains).count() > voters.size());
    }

    /** The last operator's is refused until there is another. It goes to the back, so that it holds up no other. */
    private CompletableFuture<Done> passOnLostRevocations() {
        TokenCopy known = copy;
        while (known.isLoaded() && !lostRevocations.isEmpty()) {
            Token token = lostRevocations.element();
            if (known.lacksRevocationOf(token, adminHash)) {
                return shards.callLeader(ShardId.CONTROL, DroppedRevocations.of(token), TIMEOUT_MS)
                        .thenRun(lostRevocations::remove)
                        .thenCompose(_ -> follow())
                        .thenCompose(_ -> passOnLostRevocations())
                        .exceptionally(failure -> {
                            if (Refusal.of(failure).code() != Refusal.Code.CONFLICT) {
                                throw Refusal.of(failure);
                            }
                            lostRevocations.add(lostRevocations.remove());
                            return Done.DONE;
                        });
            }
            lostRevocations.remove();
        }
        return CompletableFuture.completedFuture(Done.DONE);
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

    /** One at each poll. A node that has the list but not yet the new definition leaves its own token to the others. */
    private CompletableFuture<Done> passOnReplacedAdmin() {
        TokenCopy known = copy;
        return config.replacedAdmins().stream()
                .filter(hash -> !hash.equals(adminSha256()) && !known.hasRevoked(hash))
                .findFirst()
                .map(hash -> shards.callLeader(ShardId.CONTROL, ReplacedAdmins.creation(hash), TIMEOUT_MS)
                        .thenCompose(_ -> shards.callLeader(
                                ShardId.CONTROL, ReplacedAdmins.revocation(hash, adminSha256()), TIMEOUT_MS))
                        .thenCompose(_ -> follow()))
                .orElse(CompletableFuture.completedFuture(Done.DONE));
    }

    /** Lets a node that starts while the control shard has no leader serve the shards that have one. */
    private CompletableFuture<Done> refreshFromAnyReplica() {
        List<Integer> serving = shards.servingNodes(ShardId.CONTROL);
        if (serving.isEmpty()) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        int node = serving.get(Math.floorMod(replicaTurn.getAndIncrement(), serving.size()));
        TokenCopy asker = copy;
        TokenCopy.Place asked = asker.place();
        return shards.callReplica(node, ShardId.CONTROL, asked.read(false), TIMEOUT_MS)
                .thenApplyAsync(
                        changes -> {
                            if (asker == copy) {
                                apply(asker, asked, changes, false);
                            }
                            return Done.DONE;
                        },
                        worker);
    }

    /** Says whether the changes are of the copy's history. */
    private boolean apply(TokenCopy to, TokenCopy.Place asked, Changes changes, boolean fromLeader) {
        if (!to.apply(asked, changes)) {
            return false;
        }
        boolean adminIsRevoked = to.revokedNames.containsKey(adminHash);
        if (to.isLoaded() || (!changes.more() && (fromLeader || to.place().version() >= to.believedFrom))) {
            admin = adminIsRevoked ? Admin.REVOKED : Admin.VALID;
            to.markLoaded();
            long version = to.place().version();
            file.keep(
                    new SeenTokens(version, admin),
                    new SeenByRun(config.run(), version, List.copyOf(to.revokedAdmins)),
                    to.operators);
        } else if (adminIsRevoked) {
            admin = Admin.REVOKED;
        }
        return true;
    }
}
