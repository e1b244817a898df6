package clickledger.recount;

import java.util.List;
import java.util.Optional;

/**
 * Which rows one shard stores and counts. A cluster begins with its partitions shared evenly among {@code firstShards}.
 *
 * @param handOvers those in a click shard's history, in order: its ancestors' up to its own birth, and then its own
 * @param fromMs its archive's earlier rows are only evidence, since another shard stored them
 */
public record ShardShare(int index, int firstShards, List<KeyTransfer> handOvers, long fromMs) {
    private static final int PARTITIONS = 512;
    private static final long KEYS_A_PARTITION = (1L << 32) / PARTITIONS;

    /** Up to, but without, {@code end}. */
    public record Keys(long from, long end) {
        /** A click's hash is the CRC-32C of its id. */
        boolean hold(long hash) {
            long key = hash % PARTITIONS * KEYS_A_PARTITION + hash / PARTITIONS;
            return key >= from && key < end;
        }
    }

    public ShardShare(int index, int shards) {
        this(index, shards, List.of());
    }

    public ShardShare(int index, int firstShards, List<KeyTransfer> handOvers) {
        this(
                index,
                firstShards,
                handOvers,
                handOvers.stream()
                        .filter(birth -> birth.child() == index)
                        .mapToLong(KeyTransfer::stampMs)
                        .findAny()
                        .orElse(Long.MIN_VALUE));
    }

    /** The same as if it had stored its whole archive. */
    public ShardShare withInherited() {
        return new ShardShare(index, firstShards, handOvers, Long.MIN_VALUE);
    }

    public boolean holdsAdvertiser(long advertiserId) {
        return lastKeys().hold(advertiserId % 1_000_003 * 618_041 % 1_000_003);
    }

    public Keys lastKeys() {
        if (handOvers.isEmpty()) {
            return new Keys(firstKeyOf(index), firstKeyOf(index + 1));
        }
        KeyTransfer last = handOvers.getLast();
        return last.child() == index
                ? new Keys(last.borderKey(), last.endKey())
                : new Keys(last.fromKey(), last.borderKey());
    }

    /** Those of the shard that stored the row at this position. */
    Keys keysAtPosition(long position) {
        for (KeyTransfer next : handOvers) {
            if (position < next.position()) {
                return new Keys(next.fromKey(), next.endKey());
            }
        }
        return lastKeys();
    }

    /** The same for a stamp. */
    Keys keysAt(long stampMs) {
        return handOverAfter(stampMs)
                .map(next -> new Keys(next.fromKey(), next.endKey()))
                .orElseGet(this::lastKeys);
    }

    Optional<KeyTransfer> handOverAfter(long stampMs) {
        return handOvers.stream().filter(next -> stampMs < next.stampMs()).findFirst();
    }

    private long firstKeyOf(int shard) {
        return Math.ceilDiv(shard * PARTITIONS, firstShards) * KEYS_A_PARTITION;
    }
}
