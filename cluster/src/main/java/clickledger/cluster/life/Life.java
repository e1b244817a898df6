package clickledger.cluster.life;

import clickledger.cluster.files.Outvoted;
import clickledger.cluster.group.Membership;
import clickledger.cluster.life.Effects.Facts;
import clickledger.cluster.life.Event.UnfinishedCopy;
import clickledger.cluster.life.State.Copy;
import clickledger.cluster.life.State.Fork;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Decides what one replica on a node does next. Every kind of trouble has the same cure: stop the instance, put the folder
 * right, and start another. It has no thread, clock or file, and one step is under way at a time.
 */
public final class Life {
    private static final long FIRST_PAUSE_MS = 100;
    private static final long MAX_PAUSE_MS = 3000;

    /** A copy that took longer than this has probably been overtaken by a newer checkpoint. */
    private static final long FRESH_COPY_MS = 2000;

    private static final int MAX_COPY_ROUNDS = 10;

    /** The log outlives instances, so it has a state of its own. */
    private sealed interface Log {
        record Closed() implements Log {}

        record Open() implements Log {}

        /** Its member is frozen, and the next start takes the winner's history. */
        record Forked(Fork winner) implements Log {}

        /** This start does. Whether that works or not, the member then thaws. */
        record Joining(Fork winner) implements Log {}

        record Failed(Throwable cause) implements Log {}
    }

    private enum Goal {
        SERVE,
        LEAVE,
        /** The node stops, so it tries to leave only once more. */
        LEAVE_AND_CLOSE,
        CLOSE
    }

    private final ShardId shard;
    private final Effects effects;
    private final Logger logger;
    private final Trust trust;
    private State state = new State.Dormant();
    private Log log = new Log.Closed();
    private Goal goal = Goal.SERVE;
    private long nowMs;
    private long startedMs;
    private long invitedUntilMs = Long.MIN_VALUE;
    private long pauseMs = FIRST_PAUSE_MS;

    public Life(ShardId shard, Effects effects, Logger logger) {
        this.shard = shard;
        this.effects = effects;
        this.logger = logger;
        trust = new Trust(shard, effects, logger);
    }

    /** Whether the present start can't lead to an instance, so that a long step should give up. */
    public boolean isCancelled() {
        return goal != Goal.SERVE || log instanceof Log.Failed;
    }

    /** Whether its checkpoint is wrong, so that nobody may copy it. */
    public boolean isDisowned() {
        return trust.level() == Trust.Level.NONE;
    }

    /** Why it can't run from its own state, once it has looked in vain for another. */
    public @Nullable String haltReason() {
        return trust.haltReason();
    }

    /** Takes an event at that time of a monotonic clock. */
    public void on(Event event, long atMs) {
        nowMs = atMs;
        switch (event) {
            case Event.Done _ -> done();
            case Event.Answer(boolean yes) -> answered(yes);
            case Event.Loaded(UnfinishedCopy copy) -> loaded(copy);
            case Event.Ended(Ending.Switched(boolean toStoring)) -> enter(new State.Switching(toStoring));
            case Event.Switch(boolean toStoring) -> endInstance(new Ending.Switched(toStoring));
            case Event.Ended(Ending why) -> enter(new State.Stopping(why));
            case Event.Failed(Throwable cause) -> failed(cause);
            case Event.Repaired(String what) -> trust.repaired(what);
            case Event.Invited _ -> invitedUntilMs = nowMs + Membership.INVITATION_MS;
            case Event.Start _ when state instanceof State.Dormant -> begin();
            case Event.CaughtUp _
            when state instanceof State.Replaying || state instanceof State.Skimming -> {
                enter(new State.Serving());
                trust.caughtUp();
            }
            case Event.LogFailed(Throwable cause) -> {
                log = new Log.Failed(cause);
                endInstance(new Ending.Failed(cause));
            }
            case Event.Forked(Fork winner)
            when log instanceof Log.Open -> {
                log = new Log.Forked(winner);
                effects.setFrozen(true);
                endInstance(new Ending.Behind());
            }
            case Event.Unwanted _ when goal == Goal.SERVE && !isInvited() -> aimAt(Goal.LEAVE);
            case Event.Close _ when goal == Goal.SERVE -> aimAt(Goal.CLOSE);
            case Event.Close _ when goal == Goal.LEAVE -> aimAt(Goal.LEAVE_AND_CLOSE);
            case Event.Start _, Event.CaughtUp _, Event.Forked _, Event.Unwanted _, Event.Close _ -> {}
        }
    }

    private void done() {
        switch (state) {
            case State.OpeningLog _ -> {
                log = log instanceof Log.Failed ? log : new Log.Open();
                enter(new State.Loading());
            }
            case State.Surveying _ -> surveyed(effects.facts());
            case State.Repairing _ -> repaired(effects.facts());
            case State.Fetching fetching -> fetched(fetching);
            case State.Installing(Copy copy) -> installed(copy.damage());
            case State.StartingAfresh _ -> installed(null);
            case State.UndoingCopy(String why) -> giveUpStart(new IOException(why));
            case State.DeletingCheckpoint _ -> {
                trust.repaired("its checkpoint was damaged, so it replayed its log");
                startInstance();
            }
            case State.Switching(boolean toStoring) ->
                runUnlessEnded(toStoring ? new State.Skimming() : new State.Replaying());
            case State.Stopping(Ending why) -> stopped(why);
            case State.NotingOutvote(Outvoted _, Ending why) -> {
                trust.noteWasStored();
                recoverFrom(why);
            }
            case State.ClosingLog(Throwable failure) when failure != null -> rest(failure);
            case State.Resting _
            when log instanceof Log.Closed && goal == Goal.SERVE && !isInvited() -> enter(new State.AskingToLeave());
            case State.ClosingLog _, State.Resting _, State.AskingToLeave _ -> begin();
            case State.Leaving _ -> enter(new State.Finished());
            default -> throw new IllegalStateException(state + " doesn't end so");
        }
    }

    private void answered(boolean yes) {
        switch (state) {
            case State.SeekingCheckpoint _ when yes -> copy(new Copy(isDisowned(), null, null, 1));
            case State.SeekingCheckpoint _ -> {
                effects.askForCheckpoint();
                if (isDisowned()) {
                    giveUpStart(new IOException("no replica in reach has a checkpoint that it can use"));
                } else {
                    enter(new State.Repairing());
                }
            }
            case State.SeekingCure _ when yes -> copy(new Copy(false, null, damage(effects.facts()), 1));
            case State.SeekingCure _ -> {
                // Every read is checked, so it serves what it can and no more.
                trust.startsWithoutFiles();
                startInstance();
            }
            case State.Choosing(Copy copy, long minIndex) when yes -> enter(new State.Fetching(copy, minIndex, nowMs));
            case State.Choosing(Copy _, long minIndex) -> {
                effects.askForCheckpoint();
                enter(new State.UndoingCopy("no replica in reach has a checkpoint past entry " + minIndex));
            }
            case State.ConfirmingLoss(Copy copy, long _) when yes -> enter(new State.Installing(copy));
            case State.ConfirmingLoss(Copy copy, long _) -> copy(copy.nextRound());
            case State.Leaving _ when goal == Goal.LEAVE && !isInvited() -> enter(new State.Resting(MAX_PAUSE_MS));
            case State.Leaving _ -> enter(new State.Finished());
            default -> throw new IllegalStateException(state + " has asked nothing");
        }
    }

    private void failed(Throwable cause) {
        switch (state) {
            case State.Stopping _ -> stopped(new Ending.Failed(cause));
            case State.NotingOutvote(Outvoted _, Ending why) -> {
                // That holds up no copy, and the next stop tries again.
                logger.warn("{} cannot note that it was outvoted: {}", shard, cause.toString());
                recoverFrom(why);
            }
            case State.Resting _, State.AskingToLeave _ -> begin();
            // Only the node's next start would come back to it otherwise. A new invitation must not wait for it.
            case State.Leaving _
            when goal == Goal.LEAVE && !isInvited() -> {
                logger.warn("{}: cannot delete its folder, and tries again: {}", shard, cause.toString());
                enter(new State.Resting(MAX_PAUSE_MS));
            }
            case State.Leaving _, State.ClosingLog _ -> {
                logger.error("{} could not be put away", shard, cause);
                enter(new State.Finished());
            }
            default -> giveUpStart(cause);
        }
    }

    /** Nothing is open but perhaps the log. */
    private void begin() {
        startedMs = nowMs;
        if (!(log instanceof Log.Closed)) {
            if (isCancelled()) {
                closeLog(null);
            } else {
                enter(new State.Loading());
            }
            return;
        }
        enter(
                switch (goal) {
                    case SERVE -> new State.OpeningLog();
                    case LEAVE, LEAVE_AND_CLOSE -> new State.Leaving();
                    case CLOSE -> new State.Finished();
                });
    }

    private void loaded(UnfinishedCopy unfinished) {
        trust.loaded(effects.facts(), nowMs);
        if (log instanceof Log.Forked(Fork winner)) {
            log = new Log.Joining(winner);
            if (winner.hasCheckpoint() || winner.base().index() >= 0) {
                copy(new Copy(true, winner, null, 1));
            } else {
                enter(new State.StartingAfresh(winner));
            }
        } else if (unfinished != UnfinishedCopy.NONE) {
            copy(new Copy(unfinished == UnfinishedCopy.IRREVERSIBLE, null, null, 1));
        } else {
            enter(trust.level() == Trust.Level.FULL ? new State.Repairing() : new State.Surveying());
        }
    }

    private void surveyed(Facts facts) {
        if (isDisowned()) {
            enter(new State.SeekingCheckpoint(facts.neededIndex()));
        } else if (facts.lostFiles().isEmpty()) {
            long curedFrom = trust.curedFrom(facts.checkpointIndex().orElse(-1));
            enter(new State.SeekingCheckpoint(Math.max(curedFrom, facts.neededIndex())));
        } else {
            // A lost file explains the failures, and has cures of its own.
            enter(new State.Repairing());
        }
    }

    private void repaired(Facts facts) {
        if (facts.checkpointIndex().orElse(-1) < facts.neededIndex()) {
            copy(new Copy(true, null, damage(facts), 1));
        } else if (!facts.lostFiles().isEmpty()) {
            enter(new State.SeekingCure(facts.neededIndex()));
        } else if (!facts.checkpointIsDamaged()) {
            startInstance();
        } else if (facts.knowsVoters()) {
            enter(new State.DeletingCheckpoint());
        } else {
            // If every node's reads fail for a while, each has an empty log.
            giveUpStart(new IOException(
                    "its checkpoint is unreadable, and is kept until a leader shows that it can be replaced"));
        }
    }

    private static @Nullable String damage(Facts facts) {
        if (!facts.lostFiles().isEmpty()) {
            return facts.lostFiles().getFirst() + " was missing or damaged";
        }
        return facts.checkpointIsDamaged() ? "its checkpoint was damaged" : null;
    }

    private void copy(Copy copy) {
        Fork fork = copy.fork();
        enter(
                copy.round() > MAX_COPY_ROUNDS
                        ? new State.UndoingCopy("no replica in reach can give all the files of its checkpoint")
                        : new State.Choosing(
                                copy,
                                fork == null
                                        ? effects.facts().neededIndex()
                                        : fork.base().index()));
    }

    private void fetched(State.Fetching fetching) {
        Copy copy = fetching.copy();
        boolean isFresh = nowMs - fetching.sinceMs() < FRESH_COPY_MS || copy.round() > MAX_COPY_ROUNDS / 2;
        if (isFresh && effects.facts().lostFiles().isEmpty()) {
            enter(new State.Installing(copy));
        } else if (isFresh && copy.isOnlyWay()) {
            enter(new State.ConfirmingLoss(copy, fetching.minIndex()));
        } else {
            copy(copy.nextRound());
        }
    }

    private void installed(@Nullable String damage) {
        if (damage != null && effects.facts().lostFiles().isEmpty()) {
            trust.repaired(damage + ", so it copied another replica's state");
        }
        if (log instanceof Log.Joining(Fork winner)) {
            effects.reportFork("the shard had gone on without entries that it had committed, so this replica took the"
                    + " history of node " + winner.node());
        }
        trust.copied();
        startInstance();
    }

    private void startInstance() {
        thaw();
        effects.prepared();
        runUnlessEnded(new State.Replaying());
    }

    private void runUnlessEnded(State instance) {
        boolean mayRun = goal == Goal.SERVE && log instanceof Log.Open;
        enter(mayRun ? instance : new State.Stopping(new Ending.Closed()));
    }

    private void giveUpStart(Throwable cause) {
        thaw();
        enter(new State.Stopping(new Ending.Failed(cause)));
    }

    private void thaw() {
        if (log instanceof Log.Joining) {
            log = new Log.Open();
            effects.setFrozen(false);
        }
    }

    private void stopped(Ending why) {
        if (why instanceof Ending.Disowned wrong) {
            effects.reportFailure();
            trust.disown(wrong, effects.facts(), nowMs);
        }
        Outvoted note = trust.unstoredNote();
        if (note == null) {
            recoverFrom(why);
        } else {
            enter(new State.NotingOutvote(note, why));
        }
    }

    private void recoverFrom(Ending why) {
        if (log instanceof Log.Failed(Throwable cause)) {
            closeLog(cause);
        } else if (why instanceof Ending.Failed(Throwable cause)) {
            rest(cause);
        } else if (why instanceof Ending.Disowned && goal == Goal.SERVE) {
            pause();
        } else {
            begin();
        }
    }

    private void rest(Throwable cause) {
        if (goal != Goal.SERVE) {
            begin();
            return;
        }
        pause();
        trust.failed(cause, nowMs - startedMs, nowMs);
        if (isDisowned()) {
            return;
        }
        effects.reportFailure();
        if (pauseMs == MAX_PAUSE_MS || cause instanceof IOException || cause instanceof DamagedFileException) {
            logger.warn("{} stopped, and starts again in {} ms: {}", shard, pauseMs, cause.toString());
        } else {
            logger.error("{} stopped, and starts again from its checkpoint in {} ms", shard, pauseMs, cause);
        }
    }

    private void pause() {
        boolean isRepeated = nowMs - startedMs < MAX_PAUSE_MS;
        pauseMs = isRepeated ? Math.min(MAX_PAUSE_MS, pauseMs * 2) : FIRST_PAUSE_MS;
        enter(new State.Resting(pauseMs));
    }

    private void closeLog(@Nullable Throwable failure) {
        log = new Log.Closed();
        enter(new State.ClosingLog(failure));
    }

    private void aimAt(Goal next) {
        goal = next;
        if (state instanceof State.Dormant) {
            begin();
        } else {
            effects.interrupt(new Ending.Closed());
        }
    }

    private void endInstance(Ending why) {
        if (state instanceof State.Replaying || state instanceof State.Skimming || state instanceof State.Serving) {
            effects.interrupt(why);
        }
    }

    private boolean isInvited() {
        return nowMs < invitedUntilMs;
    }

    private void enter(State next) {
        state = next;
        effects.enter(next);
    }
}
