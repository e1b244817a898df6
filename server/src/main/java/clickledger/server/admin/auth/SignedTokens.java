package clickledger.server.admin.auth;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.machine.NodeThreads;
import clickledger.core.replica.Done;
import clickledger.server.http.Authenticator;
import clickledger.server.http.Caller;
import clickledger.server.http.Problem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the short-lived JWTs that a portal signs for its advertisers, and passes every other token on. */
public final class SignedTokens implements Authenticator, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SignedTokens.class);
    private static final long READ_KEYS_EVERY_MS = 1000;

    /** Each is of another connection. One thread checks about that many in a few seconds. */
    private static final int MAX_WAITING_CHECKS = 4096;

    private final Path file;
    private final String audience;
    private final InstantSource clock;
    private final Authenticator ordinary;

    /** Anybody can send a false token, so checks get one thread, and none that takes clicks. */
    private final ExecutorService checks = NodeThreads.own(new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_WAITING_CHECKS),
            Thread.ofPlatform().name("signed-tokens").daemon().factory()));

    private final ScheduledExecutorService fileWatch = NodeThreads.own(Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("portal-keys").daemon().factory()));

    /** Null while the file is unusable, since whoever changed it may have meant to remove a key. */
    private volatile @Nullable PortalKeys keys;

    /** What {@link #keys} were made of, or null if the file could not be read. Guarded by this. */
    private byte @Nullable [] content;

    SignedTokens(Path file, String audience, InstantSource clock, Authenticator ordinary) {
        this.file = file;
        this.audience = audience;
        this.clock = clock;
        this.ordinary = ordinary;
        content = contentOf(file);
        keys = new PortalKeys(PortalKeys.read(file), audience);
    }

    /** Only the ordinary tokens, unless the settings name a portal. {@code owner} is given what it must close. */
    public static Authenticator besides(Authenticator ordinary, NodeConfig config, Consumer<AutoCloseable> owner) {
        Optional<Path> keys = config.settings().find(Setting.PORTAL_KEYS);
        if (keys.isEmpty()) {
            return ordinary;
        }
        SignedTokens signed = new SignedTokens(
                config.configDir().resolve(keys.get()),
                config.settings().get(Setting.PORTAL_AUDIENCE),
                InstantSource.system(),
                ordinary);
        owner.accept(signed);
        var _ = signed.fileWatch.scheduleWithFixedDelay(
                signed::followFile, READ_KEYS_EVERY_MS, READ_KEYS_EVERY_MS, TimeUnit.MILLISECONDS);
        return signed;
    }

    /** New keys remember no token, so one of a removed key ends with it. */
    synchronized void followFile() {
        byte[] now = contentOf(file);
        if (keys != null && Arrays.equals(now, content)) {
            return;
        }
        content = now;
        try {
            keys = new PortalKeys(PortalKeys.read(file), audience);
            LOG.info("the portal's keys were read again from {}", file);
        } catch (RuntimeException unusable) {
            if (keys != null) {
                LOG.error("no signed token is taken for now: {}", unusable.getMessage());
            }
            keys = null;
        }
    }

    private static byte @Nullable [] contentOf(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException _) {
            // Reading its keys tells why.
            return null;
        }
    }

    @Override
    public boolean needsCheck(String token) {
        return isSigned(token) ? !keys().remembers(token) : ordinary.needsCheck(token);
    }

    @Override
    public CompletableFuture<Done> check(String token, BooleanSupplier isAbandoned) {
        if (!isSigned(token)) {
            return ordinary.check(token, isAbandoned);
        }
        try {
            PortalKeys.parse(token);
            return CompletableFuture.supplyAsync(
                    () -> {
                        if (isAbandoned.getAsBoolean()) {
                            throw Problem.abandoned();
                        }
                        callerOf(token);
                        return Done.DONE;
                    },
                    checks);
        } catch (Problem malformed) {
            return CompletableFuture.failedFuture(malformed);
        } catch (RejectedExecutionException _) {
            return CompletableFuture.failedFuture(
                    Problem.overloaded("too many new signed tokens have come at once; send it again"));
        }
    }

    @Override
    public @Nullable Caller identify(String token) {
        return isSigned(token) ? callerOf(token) : ordinary.identify(token);
    }

    @Override
    public @Nullable Caller identifyToIngest(String token) {
        return isSigned(token) ? callerOf(token) : ordinary.identifyToIngest(token);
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

    @Override
    public void close() {
        fileWatch.shutdownNow();
        checks.shutdownNow();
    }

    private Caller callerOf(String token) {
        return keys().callerOf(token, clock.instant());
    }

    private PortalKeys keys() {
        PortalKeys now = keys;
        if (now == null) {
            throw Problem.unavailable("this node can't use its portal.keys; its log has the cause");
        }
        return now;
    }

    private static boolean isSigned(String token) {
        return token.indexOf('.') >= 0;
    }
}
