package clickledger.cluster.host;

import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far a replica believes its own checkpoint, by how its runs have ended. It tells operators what was mended. None of it
 * is stored: after a restart of the node, the replica finds again what is wrong. It runs on the node's loop, except where a
 * method says otherwise.
 */
final class Trust {
    private static final Logger LOG = LoggerFactory.getLogger(Trust.class);
    private static final int FAILURES_BEFORE_DOUBT = 3;

    /** A run that lasted this long got past its replay, so its failure begins a new row. */
    private static final long STEADY_MS = 600_000;

    /** The other replicas may need this long to take a checkpoint. */
    private static final long PATIENCE_MS = 5000;

    enum Level {
        FULL,
        /** It keeps failing from there, so it takes a newer one if another replica has that. */
        DOUBTED,
        /** It stays on disk until another has replaced it, but nobody starts from it. */
        NONE
    }

    private final HostServices services;
    private final ShardId shard;
    private volatile Ending.@Nullable Disowned disowned;
    private volatile HostReport.@Nullable Halt halt;
    private long disownedAtMs;
    private int failuresInARow;
    private String lastFailure = "";
    private boolean failureIsUntold;

    Trust(HostServices services, ShardId shard) {
        this.services = services;
        this.shard = shard;
    }

    Level level() {
        if (isDisowned()) {
            return Level.NONE;
        }
        return failuresInARow < FAILURES_BEFORE_DOUBT ? Level.FULL : Level.DOUBTED;
    }

    /** For any thread. */
    boolean isDisowned() {
        return disowned != null;
    }

    /** For any thread. */
    Optional<HostReport.Halt> halt() {
        return Optional.ofNullable(halt);
    }

    void disown(Ending.Disowned wrong) {
        LOG.error("{} gives up its state, since {}", shard, wrong.reason());
        disowned = wrong;
        disownedAtMs = services.nowMs();
        failureIsUntold = false;
    }

    /** A disowned replica has not got another's state. */
    void copyFailed(Throwable cause) {
        Ending.Disowned wrong = Objects.requireNonNull(disowned);
        if (halt == null && services.nowMs() - disownedAtMs >= PATIENCE_MS) {
            halt = new HostReport.Halt(shard, wrong.reason());
            LOG.error(
                    "{} has halted, since {}. It waits for another replica's state: {}",
                    shard,
                    wrong.reason(),
                    cause.toString());
        }
    }

    /** Trouble with the disk, the memory or the other nodes says nothing about the state. */
    void runFailed(Throwable cause, long ranMs) {
        boolean ofState = cause instanceof RuntimeException
                && !(cause instanceof UncheckedIOException
                        || cause instanceof DamagedFileException
                        || cause instanceof Refusal
                        || cause instanceof CancellationException
                        || cause.getCause() instanceof IOException
                        || cause.getCause() instanceof Error);
        if (ofState) {
            failuresInARow = ranMs < STEADY_MS ? failuresInARow + 1 : 1;
            lastFailure = cause.toString();
            failureIsUntold = true;
        } else {
            failuresInARow = 0;
        }
    }

    /** The folder is ready for a start, with another replica's checkpoint or its own. */
    void prepared(boolean copied) {
        if (!copied) {
            return;
        }
        Ending.Disowned wrong = level() == Level.DOUBTED
                ? new Ending.Disowned(Derived.CHECKPOINT, "it kept failing with " + lastFailure)
                : disowned;
        if (wrong != null) {
            services.mends().add(shard, wrong.kind(), wrong.reason() + ", so it copied another replica's state");
            failureIsUntold = false;
        }
        failuresInARow = 0;
        disowned = null;
        halt = null;
    }

    /** Only now is it known that the replay got past what had failed. */
    void caughtUp() {
        if (failureIsUntold) {
            services.mends().add(shard, Derived.MEMORY, "it failed with " + lastFailure + ", so it replayed its log");
            failureIsUntold = false;
        }
    }
}
