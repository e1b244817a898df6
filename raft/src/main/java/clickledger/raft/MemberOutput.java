package clickledger.raft;

import java.util.ArrayDeque;

/** Passes on a member's writes and messages, and holds back whatever relies on writes that are not durable yet. */
final class MemberOutput {
    private record Held(long writes, Runnable action) {}

    private final MemberEffects effects;
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private long writes;
    private long syncedWrites;

    MemberOutput(MemberEffects effects) {
        this.effects = effects;
    }

    void write(Write write) {
        writes++;
        effects.write(write);
    }

    /** For a message that promises nothing about this member's disk. */
    int distanceTicks() {
        return effects.distanceTicks();
    }

    void send(MemberId to, Message message) {
        effects.send(to, message);
    }

    void sendAfterSync(MemberId to, Message message) {
        afterSync(() -> send(to, message));
    }

    /** Runs the action once all writes so far are durable. The member may be in another role or term by then. */
    void afterSync(Runnable action) {
        if (isSynced()) {
            action.run();
        } else {
            held.add(new Held(writes, action));
        }
    }

    boolean isSynced() {
        return syncedWrites == writes;
    }

    void synced(long count) {
        if (count < syncedWrites || count > writes) {
            throw new IllegalArgumentException(
                    count + " writes can't be synced after " + syncedWrites + " of " + writes);
        }
        syncedWrites = count;
        while (!held.isEmpty() && held.getFirst().writes() <= count) {
            held.removeFirst().action().run();
        }
    }
}
