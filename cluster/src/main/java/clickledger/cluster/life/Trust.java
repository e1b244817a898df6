package clickledger.cluster.life;

import clickledger.cluster.files.Outvoted;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * How far a replica believes its own checkpoint, by how its instances have ended. It tells operators what was mended. Only that
 * it was {@link Outvoted} is stored: all else it finds again by itself after a restart of the node.
 */
final class Trust {
    private static final int FAILURES_BEFORE_SUSPICION = 3;

    /** An instance that lasted this long got past its replay, so its failure begins a new row. */
    private static final long STEADY_MS = 600_000;

    /** The other replicas may need this long to take a checkpoint. */
    private static final long PATIENCE_MS = 5000;

    enum Level {
        FULL,
        /** It keeps failing from there, so it takes a newer one if another replica has that. */
        SUSPECT,
        /** It stays on disk until another has replaced it, but nobody starts from it. */
        NONE
    }

    private final ShardId shard;
    private final Effects effects;
    private final Logger logger;
    private Ending.@Nullable Disowned disowned;
    private @Nullable String haltReason;
    private @Nullable Outvoted unstored;
    private long disownedAtMs;
    private int failuresInARow;
    private @Nullable Throwable lastFailure;
    private boolean failureIsUnreported;

    /** The index of its checkpoint when this row of failures first had it look for another. */
    private OptionalLong suspectIndex = OptionalLong.empty();

    Trust(ShardId shard, Effects effects, Logger logger) {
        this.shard = shard;
        this.effects = effects;
        this.logger = logger;
    }

    Level level() {
        if (disowned != null) {
            return Level.NONE;
        }
        return failuresInARow < FAILURES_BEFORE_SUSPICION ? Level.FULL : Level.SUSPECT;
    }

    /**
     * The least index of a checkpoint that a suspect replica copies. It stays where the suspicion began: between its failures the
     * replica stores each newer one too, and so would never find another's ahead of its own.
     */
    long curedFrom(long ownIndex) {
        suspectIndex = OptionalLong.of(suspectIndex.orElse(ownIndex));
        return suspectIndex.getAsLong() + 1;
    }

    @Nullable
    String haltReason() {
        return haltReason;
    }

    /** The folder may show that it was outvoted before the node's restart. */
    void loaded(Effects.Facts facts, long nowMs) {
        Outvoted note = facts.note();
        if (note != null && disowned == null) {
            disown(new Ending.Disowned(note.kind(), note.reason(), true, note.disguisedFile()), facts, nowMs);
        }
    }

    void disown(Ending.Disowned wrong, Effects.Facts facts, long nowMs) {
        logger.error("{} gives up its state, since {}", shard, wrong.reason());
        disowned = wrong;
        disownedAtMs = nowMs;
        failureIsUnreported = false;
        if (wrong.outvoted() && facts.checkpointIndex().isPresent() && facts.note() == null) {
            unstored = new Outvoted(
                    facts.checkpointIndex().getAsLong(), wrong.kind(), wrong.reason(), wrong.disguisedFile());
        }
        if (wrong.disguisedFile() != null) {
            effects.markWrong(wrong.disguisedFile());
        }
    }

    @Nullable
    Outvoted unstoredNote() {
        return unstored;
    }

    void noteWasStored() {
        unstored = null;
    }

    /** A start or an instance has failed. */
    void failed(Throwable cause, long ranMs, long nowMs) {
        if (cause instanceof DamagedFileException damage) {
            effects.suspect(damage.file());
        }
        if (disowned == null) {
            count(cause, ranMs);
        } else if (haltReason == null && nowMs - disownedAtMs >= PATIENCE_MS) {
            haltReason = disowned.reason();
            logger.error(
                    "{} has halted, since {}. It waits for another replica's state: {}",
                    shard,
                    haltReason,
                    cause.toString());
        }
    }

    /** Trouble with the disk, the memory or the other nodes says nothing about the state. One file that stays damaged does. */
    private void count(Throwable cause, long ranMs) {
        Throwable before = lastFailure;
        lastFailure = isOfState(cause) ? cause : null;
        boolean again = cause instanceof DamagedFileException damage
                ? before instanceof DamagedFileException earlier
                        && earlier.file().equals(damage.file())
                : before != null;
        failuresInARow = lastFailure == null ? 0 : again && ranMs < STEADY_MS ? failuresInARow + 1 : 1;
        failureIsUnreported = lastFailure != null;
        if (failuresInARow < FAILURES_BEFORE_SUSPICION) {
            suspectIndex = OptionalLong.empty();
        } else {
            // The others take it during the pause. If it ran, it would take the same, and never find a newer one.
            effects.askForCheckpoint();
        }
    }

    /** The lost files explain its failures. */
    void startsWithoutFiles() {
        failuresInARow = 0;
        failureIsUnreported = false;
    }

    void copied() {
        Ending.Disowned wrong = level() == Level.SUSPECT
                ? new Ending.Disowned(Derived.CHECKPOINT, "it kept failing with " + lastFailure)
                : disowned;
        if (wrong != null) {
            effects.reportMend(wrong.kind(), wrong.reason() + ", so it copied another replica's state");
            failureIsUnreported = false;
        }
        failuresInARow = 0;
        disowned = null;
        unstored = null;
        haltReason = null;
    }

    /** A start has put a damaged file right, which explains a failure at such a file. */
    void repaired(String what) {
        effects.reportMend(Derived.DAMAGED_FILE, what);
        failureIsUnreported &= !(lastFailure instanceof DamagedFileException);
    }

    /** Only now is it known that the replay got past what had failed. */
    void caughtUp() {
        if (failureIsUnreported && lastFailure instanceof DamagedFileException damage) {
            repaired(damage.getMessage() + ", so it started again with a sound one");
        } else if (failureIsUnreported) {
            effects.reportMend(Derived.MEMORY, "it failed with " + lastFailure + ", so it replayed its log");
        }
        failureIsUnreported = false;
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
