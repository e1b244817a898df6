package clickledger.cluster.life;

/** What happens to a replica. */
public sealed interface Event {
    /** Ends the present state's step. Each step has exactly one. */
    sealed interface Outcome extends Event {}

    record Done() implements Outcome {}

    record Answer(boolean yes) implements Outcome {}

    record Loaded(UnfinishedCopy copy) implements Outcome {}

    record Ended(Ending why) implements Outcome {}

    /** Any step may end so. */
    record Failed(Throwable cause) implements Outcome {}

    /** It is settled whether this disk founds the replica. This and the following may come at any time. */
    record Start() implements Event {}

    /** Its log is not in doubt, it votes, and its instance has applied what a leader had just committed. */
    record CaughtUp() implements Event {}

    /** The running instance is to give way to one that only stores, or to one that computes. Without one, it is ignored. */
    record Switch(boolean toStoring) implements Event {}

    /** The open log must be closed and opened again. */
    record LogFailed(Throwable cause) implements Event {}

    /** The shard has gone on without entries that the open log has committed. */
    record Forked(State.Fork winner) implements Event {}

    /** A step has put a damaged file right. */
    record Repaired(String what) implements Event {}

    record Invited() implements Event {}

    /** The leader has ruled so, but it may not know yet of an invitation by another. */
    record Unwanted() implements Event {}

    /** The node is stopping. */
    record Close() implements Event {}

    /** What an earlier start has left of a copy. */
    enum UnfinishedCopy {
        NONE,
        UNDOABLE,
        IRREVERSIBLE
    }
}
