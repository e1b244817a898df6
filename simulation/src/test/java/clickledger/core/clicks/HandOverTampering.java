package clickledger.core.clicks;

import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.clicks.growth.Ownership;
import clickledger.core.clicks.outbox.Outbox;
import clickledger.core.replica.Replica;
import java.lang.reflect.Field;
import java.util.function.Supplier;

/** Reaches into a click shard for the simulation's planted bugs. */
public final class HandOverTampering {
    private HandOverTampering() {}

    public static boolean holdsAttempts(byte[] entry) {
        return ClickEntry.decode(entry) instanceof ClickEntry writes
                && writes.attempts().next();
    }

    /** Runs the work while the replica believes that it has never handed anything over. */
    public static Object whileOwningAll(Replica replica, Supplier<Object> work) {
        Object before = swap(ownershipOf(replica), "state", Ownership.State.NONE);
        try {
            return work.get();
        } finally {
            swap(ownershipOf(replica), "state", before);
        }
    }

    public static void forgetHandOvers(Replica replica) {
        swap(ownershipOf(replica), "state", Ownership.State.NONE);
    }

    public static SavedShard decode(byte[] state) {
        return SavedShard.decode(state);
    }

    public static SavedShard withRows(SavedShard child, byte[] ids, byte[] verdicts, ArchiveState archive) {
        return new SavedShard(
                child.machine(), ids, verdicts, child.outbox(), archive, child.checks(), child.ownership(), null);
    }

    public static SavedShard withStamp(SavedShard child, long stampMs) {
        return with(child, stampMs, 0, child.outbox());
    }

    public static SavedShard withOutboxOf(SavedShard parent, SavedShard child) {
        return with(child, child.machine().stampMs(), parent.machine().batches(), parent.outbox());
    }

    private static SavedShard with(SavedShard child, long stampMs, long batches, Outbox.State outbox) {
        ClickMachine.State own = child.machine();
        return new SavedShard(
                new ClickMachine.State(
                        stampMs, batches, own.counters(), own.heavyHitters(), own.turnsFrom(), own.withdrawals()),
                child.ids(),
                child.verdicts(),
                outbox,
                child.archive(),
                child.checks(),
                child.ownership(),
                null);
    }

    private static Ownership ownershipOf(Replica replica) {
        try {
            return ((ClickState) field(replica, "state").get(replica)).ownership;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }

    private static Object swap(Object holder, String name, Object value) {
        try {
            Object before = field(holder, name).get(holder);
            field(holder, name).set(holder, value);
            return before;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }

    private static Field field(Object holder, String name) throws NoSuchFieldException {
        Field field = holder.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
