package clickledger.cluster.life;

import clickledger.cluster.files.Outvoted;
import clickledger.raft.Base;
import org.jspecify.annotations.Nullable;

/** Where a replica is in its {@link Life}. Most states name a step, which ends with {@link Event.Done} unless it says otherwise. */
public sealed interface State {
    /** It touches nothing until it is told to {@link Event.Start}. No step. */
    record Dormant() implements State {}

    /** Opens the log and starts its Raft member, which then votes and stores entries in all states until {@link ClosingLog}. */
    record OpeningLog() implements State {}

    /** Opens the folder and reads its checkpoint. Ends with {@link Event.Loaded}. */
    record Loading() implements State {}

    /** The steps that give the folder a checkpoint with its files, which the log continues. A crash in any of them is safe. */
    sealed interface Preparing extends State {}

    /** Fetches or rebuilds the files that its own checkpoint lacks. */
    record Repairing() implements Preparing {}

    /** Sees which files of a checkpoint that it distrusts are there, and fetches none. */
    record Surveying() implements Preparing {}

    /** Ends with an {@link Event.Answer}: has another replica a checkpoint at or past that entry? */
    record SeekingCheckpoint(long minIndex) implements Preparing {}

    /** The same for one that does without the lost files. */
    record SeekingCure(long minIndex) implements Preparing {}

    /** Takes the offer for this round. Ends with an {@link Event.Answer}: is there one? */
    record Choosing(Copy copy, long minIndex) implements Preparing {}

    /** Fetches the files of the offer. */
    record Fetching(Copy copy, long minIndex, long sinceMs) implements Preparing {}

    /** Ends with an {@link Event.Answer}: do all replicas lack the files that it could not get? */
    record ConfirmingLoss(Copy copy, long minIndex) implements Preparing {}

    /** Makes the offer its checkpoint, and has the log go on from there. */
    record Installing(Copy copy) implements Preparing {}

    /** Gives up its checkpoint and log for a history that has no checkpoint yet. */
    record StartingAfresh(Fork fork) implements Preparing {}

    /** Puts back what a copy has displaced. */
    record UndoingCopy(String why) implements Preparing {}

    /** Deletes a damaged checkpoint, so as to replay the whole log. */
    record DeletingCheckpoint() implements Preparing {}

    /** Starts an instance from the checkpoint. Ends with {@link Event.Ended}. */
    record Replaying() implements State {}

    /** The same for an instance that only stores. No start leads here, so whatever goes wrong, the next instance computes. */
    record Skimming() implements State {}

    /** The same step as either, once the instance has caught up. */
    record Serving() implements State {}

    /** Closes the instance, and leaves the folder open for one of the other kind. */
    record Switching(boolean toStoring) implements State {}

    /** Closes the instance and the folder, as far as they are open. */
    record Stopping(Ending why) implements State {}

    /** Stores the note beside the checkpoint. */
    record NotingOutvote(Outvoted note, Ending why) implements State {}

    /** Closes the log. If that ends a start or an instance, it then rests for the {@code failure}. */
    record ClosingLog(@Nullable Throwable failure) implements State {}

    /** Waits, unless it is {@link Effects#interrupt interrupted}. */
    record Resting(long forMs) implements State {}

    /** Finds out whether a replica that has no room for a log is {@link Event.Unwanted}. */
    record AskingToLeave() implements State {}

    /** Gives up the folder and the logs. It ends with an {@link Event.Answer} instead while the voters may need its old files. */
    record Leaving() implements State {}

    /** Nothing touches the folder any more. No step. */
    record Finished() implements State {}

    /**
     * A copy of another replica's checkpoint.
     *
     * @param isOnlyWay whether it can't start otherwise, so that a copy which lacks files is better than none
     * @param damage what was wrong with its own folder
     */
    record Copy(
            boolean isOnlyWay,
            @Nullable Fork fork,
            @Nullable String damage,
            int round) {
        Copy nextRound() {
            return new Copy(isOnlyWay, fork, damage, round + 1);
        }
    }

    /** The node whose history has won over entries that this replica had committed, and where its log begins. */
    record Fork(int node, Base base, boolean hasCheckpoint) {}
}
