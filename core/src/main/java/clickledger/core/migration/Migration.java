package clickledger.core.migration;

import clickledger.core.backup.Snapshot;
import clickledger.core.io.Cursors;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Translates what release 0.2.0 logged and checkpointed. Nothing else reads those formats.
 *
 * <p>Each result follows from the given bytes alone. So nodes whose logs or checkpoints differ still agree on every
 * entry, and a migration that was killed can start again. What is already in today's format comes back as it is.
 */
public final class Migration {
    private Migration() {}

    /** Only for the entries after the replica's checkpoint: those before it may be of 0.1.0. */
    public static byte[] entry(ShardId shard, byte[] old) {
        return switch (shard.kind()) {
            case CLICK -> OldClicks.isOld(old) ? OldClicks.entry(old) : old;
            case LEDGER -> OldRecord.isOld(old) ? OldLedger.entry(new OldRecord(old)) : old;
            case CONTROL -> OldRecord.isOld(old) ? OldControl.entry(new OldRecord(old)) : old;
        };
    }

    /** The files that the state names stay as they are. */
    public static byte[] checkpointState(ShardId shard, byte[] old) {
        byte[] state = translate(shard, old);
        if (shard.kind() == ShardId.Kind.CLICK && OldRecord.isOld(old)) {
            OldClicks.refuseFirstRelease(state);
        }
        return state;
    }

    /** The verdicts on one click id, as a run holds them. */
    public static byte[] verdictHistory(byte[] old) {
        return OldHistory.translate(old);
    }

    /** It takes one of 0.1.0 too, which may lie among newer backups, but see {@link #requireRestorable}. */
    public static Snapshot snapshot(Snapshot old) {
        List<Checkpoint> checkpoints = new ArrayList<>();
        for (ShardId shard : old.spec().initialMap().allShards()) {
            Checkpoint checkpoint = old.of(shard);
            checkpoints.add(
                    new Checkpoint(checkpoint.index(), translate(shard, checkpoint.state()), checkpoint.files()));
        }
        return new Snapshot(old.spec(), checkpoints, old.leaptMs(), old.askedAtMs(), old.numbers());
    }

    public static void requireRestorable(Snapshot migrated) {
        migrated.spec()
                .initialMap()
                .clickShards()
                .forEach(
                        shard -> OldClicks.refuseFirstRelease(migrated.of(shard).state()));
    }

    /** A ledger shard's place within a cursor of the feed, which readers keep for ever: numbers in base 36, and a checksum. */
    public static String feedPlace(String old) {
        if (!old.matches("([0-9a-z]{1,13}\\.){6}[0-9a-z]+")) {
            return old;
        }
        long[] numbers = Arrays.stream(old.split("\\."))
                .limit(6)
                .mapToLong(number -> new BigInteger(number, Character.MAX_RADIX).longValue())
                .toArray();
        return Cursors.encode("feed entries", numbers);
    }

    private static byte[] translate(ShardId shard, byte[] old) {
        if (!OldRecord.isOld(old)) {
            return old;
        }
        OldRecord state = new OldRecord(old);
        return switch (shard.kind()) {
            case CLICK -> OldClicks.checkpoint(state);
            case LEDGER -> OldLedger.checkpoint(state);
            case CONTROL -> OldControl.checkpoint(state);
        };
    }
}
