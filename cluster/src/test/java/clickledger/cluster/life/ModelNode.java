package clickledger.cluster.life;

import clickledger.cluster.files.Outvoted;
import clickledger.cluster.group.Membership;
import clickledger.cluster.life.Event.UnfinishedCopy;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Derived;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.slf4j.helpers.NOPLogger;

/** Plays a folder, a log and the other replicas for one {@link Life}, with faults at random, and checks each step that it enters. */
final class ModelNode implements Effects {
    final List<Object> story = new ArrayList<>();

    private final SplittableRandom random;
    private final Life life = new Life(ShardId.click(0), this, NOPLogger.NOP_LOGGER);
    private double faultRate = 0.15;
    private long nowMs;

    /** Null while none is under way. */
    private State step;

    private Ending interruption;
    private boolean started;
    private boolean closed;
    private boolean unwanted;
    private boolean finished;
    private boolean serving;
    private long invitedUntilMs;
    private int failuresSinceRest;

    private boolean logIsOpen;
    private boolean logHasFailed;
    private boolean frozen;
    private boolean isJoining;
    private boolean folderIsOpen;
    private boolean isPrepared;
    private boolean isSwitching;
    private boolean hasTriedToLeave;
    private long neededIndex = -1;

    private long checkpointIndex = -1;
    private boolean isDamaged;
    private boolean isWrong;
    private boolean noteIsDue;
    private boolean isCopying;
    private boolean knowsVoters = true;
    private boolean lossIsConfirmed;
    private Outvoted note;
    private List<String> lost = List.of();

    ModelNode(long seed) {
        random = new SplittableRandom(seed);
        if (fault()) {
            checkpointIndex = 5;
            isWrong = true;
            note = new Outvoted(checkpointIndex, Derived.CHECKPOINT, "it was outvoted before the restart", null);
        }
    }

    void suffer() {
        for (int events = random.nextInt(400); events > 0; events--) {
            if (step != null && random.nextInt(4) > 0) {
                endStep();
            } else {
                disturb();
            }
        }
    }

    void heal() {
        faultRate = 0;
        started = true;
        send(new Event.Start());
        for (int steps = 0; !finished && !(serving && interruption == null); steps++) {
            require(steps < 40, "it serves or ends once the faults do");
            if (runs() && interruption == null) {
                send(new Event.CaughtUp());
            } else {
                endStep();
            }
        }
        require(finished == (closed || unwanted), "it ends exactly if it was told to");
        require(finished || life.haltReason() == null, "one that serves has not halted");
    }

    private void disturb() {
        switch (random.nextInt(60)) {
            case 0 -> {
                closed = true;
                send(new Event.Close());
            }
            case 1 -> {
                unwanted |= !closed && nowMs >= invitedUntilMs;
                send(new Event.Unwanted());
            }
            case 2, 3 -> {
                invitedUntilMs = nowMs + Membership.INVITATION_MS;
                send(new Event.Invited());
            }
            case 4, 5, 6, 7 -> {
                if (logIsOpen) {
                    logHasFailed = true;
                    send(new Event.LogFailed(new IOException("the log")));
                }
            }
            case 8, 9, 10, 11 -> {
                send(new Event.Forked(new State.Fork(2, Base.EMPTY, random.nextBoolean())));
                require(frozen || !logIsOpen || logHasFailed, "a fork freezes the member at once");
            }
            case 12, 13, 14, 15, 16, 17, 18, 19, 20, 21 -> send(new Event.Switch(random.nextBoolean()));
            default -> {
                started = true;
                send(random.nextBoolean() ? new Event.Start() : new Event.CaughtUp());
            }
        }
    }

    private boolean runs() {
        return step instanceof State.Replaying || step instanceof State.Skimming;
    }

    private void endStep() {
        State ended = step;
        require(ended != null, "a life that has begun and not finished has a step under way");
        step = null;
        nowMs += fault() ? random.nextInt(8000) : 10;
        boolean canFail = !(ended instanceof State.ClosingLog || ended instanceof State.Resting);
        Event outcome = canFail && fault() ? new Event.Failed(failure()) : outcomeOf(ended);
        interruption = null;
        serving = false;
        send(outcome);
    }

    private Event outcomeOf(State ended) {
        switch (ended) {
            case State.OpeningLog _ -> logIsOpen = true;
            case State.Loading _ -> {
                isDamaged |= fault() && note == null;
                isJoining = frozen;
                knowsVoters = !fault();
                neededIndex += fault() ? 10 : 0;
                return new Event.Loaded(isCopying ? UnfinishedCopy.UNDOABLE : UnfinishedCopy.NONE);
            }
            case State.Surveying _, State.Repairing _ -> lost = fault() && !isDamaged ? List.of("lost") : List.of();
            case State.Fetching _ -> lost = fault() ? List.of("lost") : List.of();
            case State.SeekingCheckpoint _, State.SeekingCure _, State.Choosing _, State.ConfirmingLoss _ -> {
                boolean yes = random.nextDouble() >= 2 * faultRate;
                lossIsConfirmed = yes && ended instanceof State.ConfirmingLoss;
                return new Event.Answer(yes);
            }
            case State.Installing _ -> replaceCheckpoint(neededIndex + 1);
            case State.StartingAfresh _ -> {
                neededIndex = -1;
                replaceCheckpoint(-1);
            }
            case State.DeletingCheckpoint _ -> replaceCheckpoint(-1);
            case State.UndoingCopy _ -> isCopying = false;
            case State.NotingOutvote noting -> note = noting.note();
            case State.Replaying _, State.Skimming _ -> {
                return new Event.Ended(interruption != null ? interruption : ending());
            }
            default -> {}
        }
        return new Event.Done();
    }

    private void replaceCheckpoint(long index) {
        checkpointIndex = index;
        isDamaged = false;
        isWrong = false;
        isCopying = false;
        note = null;
    }

    private Ending ending() {
        return switch (random.nextInt(8)) {
            case 0 -> new Ending.Disowned(Derived.CHECKPOINT, "it is wrong", random.nextBoolean(), null);
            case 1 -> new Ending.Disputed();
            default -> new Ending.Failed(failure());
        };
    }

    private Throwable failure() {
        return switch (random.nextInt(6)) {
            case 0 -> new IOException("the disk");
            case 1 -> new DamagedFileException("file", "it is damaged");
            default -> new IllegalStateException("a bug");
        };
    }

    private void send(Event event) {
        if (event instanceof Event.Done && lastState() instanceof State.Stopping(Ending.Disowned wrong)) {
            isWrong = true;
            noteIsDue = wrong.outvoted() && facts().checkpointIndex().isPresent();
        }
        story.add(event);
        life.on(event, nowMs);
    }

    private Object lastState() {
        return story.reversed().stream()
                .filter(State.class::isInstance)
                .findFirst()
                .orElse(null);
    }

    @Override
    public void enter(State state) {
        story.add(state);
        require(!finished, "nothing follows the end");
        if (state instanceof State.Serving) {
            require(runs() && !serving, "only an instance catches up");
            serving = true;
            return;
        }
        require(step == null, "one step is under way at a time");
        require(!noteIsDue || state instanceof State.NotingOutvote, "an outvote is noted before all else");
        noteIsDue = false;
        step = state;
        if (state instanceof State.Preparing preparing) {
            check(preparing);
        } else {
            check(state);
        }
    }

    private void check(State.Preparing state) {
        require(logIsOpen && folderIsOpen, "the log and the folder are open");
        switch (state) {
            case State.Repairing _ -> require(!isWrong && !isCopying, "it repairs only a checkpoint that it may use");
            case State.Fetching _ -> isCopying = true;
            case State.Installing(State.Copy copy) -> {
                require(lost.isEmpty() || (lossIsConfirmed && copy.isOnlyWay()), "a copy has all that there is");
                require(copy.fork() == null || frozen, "only a frozen member gives up its history");
            }
            case State.StartingAfresh _ -> require(frozen, "only a frozen member gives up its history");
            case State.DeletingCheckpoint _ ->
                require(isDamaged && knowsVoters && neededIndex < 0, "the log can replace the checkpoint");
            default -> {}
        }
    }

    private void check(State state) {
        switch (state) {
            case State.OpeningLog _ -> require(started && !logIsOpen && !closed && !unwanted, "a log is wanted");
            case State.Loading _ -> {
                require(logIsOpen && !folderIsOpen, "the log is open, and the folder is not");
                folderIsOpen = true;
                isPrepared = false;
            }
            case State.Switching _ -> {
                require(folderIsOpen && isPrepared, "only a prepared folder changes its instance");
                isSwitching = true;
            }
            case State.Replaying _, State.Skimming _ -> {
                require(isSwitching || state instanceof State.Replaying, "every start computes");
                isSwitching = false;
                require(isPrepared && !isWrong && !isCopying && !isDamaged, "it runs from a sound checkpoint");
                require(checkpointIndex >= neededIndex, "the log continues the checkpoint");
                require(logIsOpen && !logHasFailed && !frozen, "its member works");
                require(!closed && !unwanted, "an instance is wanted");
            }
            case State.Stopping(Ending why) -> {
                require(!(isJoining && frozen) || logHasFailed, "a member thaws once it has tried to join");
                isJoining = false;
                isSwitching = false;
                folderIsOpen = false;
                failuresSinceRest += why instanceof Ending.Failed ? 1 : 0;
                require(failuresSinceRest <= 1, "it rests between two failures");
            }
            case State.Resting(long forMs) -> {
                require(
                        !folderIsOpen && forMs >= 100 && forMs <= 3000,
                        "it rests for 0.1 to 3 s, with the folder closed");
                failuresSinceRest = 0;
            }
            case State.ClosingLog _ -> {
                require(logIsOpen && !folderIsOpen, "the folder closes before the log");
                require(logHasFailed || closed || unwanted, "a sound log stays open");
                logIsOpen = logHasFailed = frozen = false;
            }
            case State.Leaving _ -> {
                require(unwanted && !logIsOpen && !folderIsOpen, "only an unwanted replica that is closed is deleted");
                hasTriedToLeave = true;
            }
            case State.Finished _ -> {
                require(!logIsOpen && !folderIsOpen && hasTriedToLeave == unwanted, "nothing is left behind");
                finished = true;
                step = null;
            }
            default -> {}
        }
    }

    @Override
    public Facts facts() {
        boolean hasCheckpoint = checkpointIndex >= 0 && !isDamaged && !isCopying;
        return new Facts(
                hasCheckpoint ? OptionalLong.of(checkpointIndex) : OptionalLong.empty(),
                isDamaged,
                note,
                lost,
                neededIndex,
                knowsVoters);
    }

    @Override
    public void interrupt(Ending why) {
        interruption = interruption == null ? why : interruption;
    }

    @Override
    public void prepared() {
        isPrepared = true;
    }

    @Override
    public void setFrozen(boolean now) {
        require(logIsOpen && frozen != now, "the member changes");
        frozen = now;
        isJoining = false;
    }

    @Override
    public void askForCheckpoint() {}

    @Override
    public void suspect(String file) {}

    @Override
    public void markWrong(String file) {}

    @Override
    public void reportFailure() {}

    @Override
    public void reportMend(Derived kind, String detail) {}

    @Override
    public void reportFork(String detail) {
        require(frozen, "it reports only a fork that it has joined");
    }

    private boolean fault() {
        return random.nextDouble() < faultRate;
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new AssertionError("it is not so that " + rule);
        }
    }
}
