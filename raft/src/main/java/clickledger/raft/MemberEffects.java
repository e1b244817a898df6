package clickledger.raft;

/** All that a member does to the world. No method may wait, or call back into the member. */
public interface MemberEffects {
    void send(MemberId to, Message message);

    /** Starts a write. {@link Raft#synced} reports how many are durable, so one sync may serve many writes and groups. */
    void write(Write write);

    /** Asks for any member's checkpoint at or past {@code index}, to be given to {@link Raft#restore}. It may be asked again. */
    void fetchCheckpoint(long index);

    /**
     * Has every other node {@link Raft#testify}, voter or not, and gives their number. The answers are for {@link Raft#hear} of
     * this very object, and never for that of a later start.
     */
    int inquire(Inquiry inquiry);

    /**
     * Whether that member would refuse a copy of this log from before this start. It can know the start only once that has synced
     * a write. A member in doubt asks at each tick, until enough do.
     */
    default boolean knowsThisRun(MemberId other) {
        return true;
    }

    /** Whether that member has said that it knows of no run of this log that the disk lacks. Asked at each tick of a {@link Raft#comeHome homecoming}. */
    default boolean vouches(MemberId other) {
        return true;
    }

    /** The term in which to stand after this one. Any later one is safe. */
    default long termAfter(long term) {
        return term + 1;
    }

    /** How much longer than usual to wait for an answer, because the other members are far away. Safety doesn't rest on it. */
    default int distanceTicks() {
        return 0;
    }

    /** How much sooner than usual to give up on a silent leader, because messages come promptly. Safety doesn't rest on it. */
    default int hasteTicks() {
        return 0;
    }

    /** Its turn to stand for a silent leader, given that by its place among the voters. Safety doesn't rest on it. */
    default int turn(int byPlace) {
        return byPlace;
    }

    /** A number from 0 to {@code bound - 1}. */
    int random(int bound);
}
