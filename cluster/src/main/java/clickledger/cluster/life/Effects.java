package clickledger.cluster.life;

import clickledger.cluster.files.Outvoted;
import clickledger.core.replica.Derived;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** All that a {@link Life} does to the world, and learns from it besides events. No method may wait, or call back into it. */
public interface Effects {
    /**
     * What the node has in memory of the replica's folder and log.
     *
     * @param checkpointIndex empty if there is no checkpoint, or a copy hides it
     * @param lostFiles those that the last step of this start could not get, or the first of them
     * @param neededIndex that of the oldest checkpoint from which the replica could follow the log; -1 if it needs none
     * @param knowsVoters false for a log that has heard no leader
     */
    record Facts(
            OptionalLong checkpointIndex,
            boolean checkpointIsDamaged,
            @Nullable Outvoted note,
            List<String> lostFiles,
            long neededIndex,
            boolean knowsVoters) {}

    Facts facts();

    /** Starts the state's step, if it has one of its own. */
    void enter(State state);

    /** Ends the instance or the rest, if there is one. A step that copies files asks {@link Life#isCancelled} instead. */
    void interrupt(Ending why);

    /** Says that the folder is as good as this start can make it. */
    void prepared();

    /** A frozen member makes no promises. */
    void setFrozen(boolean frozen);

    /** Has the other replicas store a checkpoint. */
    void askForCheckpoint();

    /** Has the next start read the file through. */
    void suspect(String file);

    /** Has a copy replace the file, though it passes every check. */
    void markWrong(String file);

    /** This and the following tell operators. */
    void reportFailure();

    void reportMend(Derived kind, String detail);

    void reportFork(String detail);
}
