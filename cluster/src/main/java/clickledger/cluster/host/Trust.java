package clickledger.cluster.host;

import clickledger.cluster.files.Outvoted;
import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far a replica believes its own checkpoint, by how its runs have ended. It tells operators what was mended. Only that
 * it was {@link Outvoted} is stored: all else it finds again by itself after a restart of the node. It runs on the node's loop,
 * except where a method says otherwise.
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
    private final ShardFolder folder;
    private volatile Ending.@Nullable Disowned disowned;
    private volatile HostReport.@Nullable Halt halt;
    private @Nullable Outvoted unstored;
    private long disownedAtMs;
    private int failuresInARow;
    private @Nullable Throwable lastFailure;
    private boolean failureIsUntold;

    /** The index of its checkpoint when this row of failures first had it look for another. */
    private OptionalLong doubtedIndex = OptionalLong.empty();

    Trust(HostServices services, ShardFolder folder) {
        this.services = services;
        this.folder = folder;
        shard = folder.shard();
    }

    Level level() {
        if (isDisowned()) {
            return Level.NONE;
        }
        return failuresInARow < FAILURES_BEFORE_DOUBT ? Level.FULL : Level.DOUBTED;
    }

    /**
     * The least index of a checkpoint that a doubted replica copies. It stays where the doubt began: between its failures the
     * replica stores each newer one too, and so would never find another's ahead of its own.
     */
    long curedFrom(long ownIndex) {
        doubtedIndex = OptionalLong.of(doubtedIndex.orElse(ownIndex));
        return doubtedIndex.getAsLong() + 1;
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
        StoredCheckpoint own = folder.checkpoint();
        if (wrong.outvoted() && own != null && folder.outvoted() == null) {
            unstored = new Outvoted(own.index(), wrong.kind(), wrong.reason(), wrong.disguisedFile());
        }
    }

    /** Between two runs. A note that can't be written holds up no copy, and the next call tries again. */
    CompletableFuture<Done> store() {
        Outvoted note = unstored;
        if (note == null) {
            return Steps.done();
        }
        return services.loop().blocking(() -> folder.writeOutvoted(note)).handle((_, failure) -> {
            if (failure == null) {
                unstored = null;
            } else {
                LOG.warn(
                        "{} cannot note that it was outvoted: {}",
                        shard,
                        Refusal.unwrap(failure).toString());
            }
            return Done.DONE;
        });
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

    /** Trouble with the disk, the memory or the other nodes says nothing about the state. One file that stays damaged does. */
    void runFailed(Throwable cause, long ranMs) {
        Throwable before = lastFailure;
        lastFailure = isOfState(cause) ? cause : null;
        boolean again = cause instanceof DamagedFileException damage
                ? before instanceof DamagedFileException earlier
                        && earlier.file().equals(damage.file())
                : before != null;
        failuresInARow = lastFailure == null ? 0 : again && ranMs < STEADY_MS ? failuresInARow + 1 : 1;
        failureIsUntold = lastFailure != null;
        if (failuresInARow < FAILURES_BEFORE_DOUBT) {
            doubtedIndex = OptionalLong.empty();
        }
    }

    void prepared(Recovery.Outcome outcome) {
        if (outcome == Recovery.Outcome.LACKS_FILES) {
            // The lost files explain its failures.
            failuresInARow = 0;
            failureIsUntold = false;
        } else if (outcome == Recovery.Outcome.COPIED) {
            Ending.Disowned wrong = level() == Level.DOUBTED
                    ? new Ending.Disowned(Derived.CHECKPOINT, "it kept failing with " + lastFailure)
                    : disowned;
            if (wrong != null) {
                services.mends().add(shard, wrong.kind(), wrong.reason() + ", so it copied another replica's state");
                failureIsUntold = false;
            }
            failuresInARow = 0;
            disowned = null;
            unstored = null;
            halt = null;
        }
    }

    /** A start has put a damaged file right, which explains a failure at such a file. */
    void repaired(String what) {
        services.incidents().repaired();
        services.mends().add(shard, Derived.DAMAGED_FILE, what);
        failureIsUntold &= !(lastFailure instanceof DamagedFileException);
    }

    /** Only now is it known that the replay got past what had failed. */
    void caughtUp() {
        if (failureIsUntold && lastFailure instanceof DamagedFileException damage) {
            repaired(damage.getMessage() + ", so it started again with a sound one");
        } else if (failureIsUntold) {
            services.mends().add(shard, Derived.MEMORY, "it failed with " + lastFailure + ", so it replayed its log");
        }
        failureIsUntold = false;
    }

    private static boolean isOfState(Throwable failure) {
        return failure instanceof DamagedFileException
                || Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                        .noneMatch(cause -> cause instanceof IOException
                                || cause instanceof Error
                                || cause instanceof Refusal
                                || cause instanceof CancellationException);
    }
}
