package clickledger.core.model;

import clickledger.core.replica.ShardId;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which shards there are, and the range of keys that each owns. Every key has one click shard and one ledger shard. A shard keeps
 * its id in every version, and a new one takes the next number, so an id says nothing of where its range lies. Immutable.
 */
public final class ShardMap {
    /** By the counts of click and ledger shards. Every request asks for its cluster's map. */
    private static final Map<List<Integer>, ShardMap> INITIAL = new ConcurrentHashMap<>();

    private final long version;
    private final Owners clicks;
    private final Owners ledgers;
    private final List<ShardId> allShards;

    /** @throws IllegalArgumentException unless the ranges of each kind hold every key exactly once, and none is empty */
    public ShardMap(long version, ByShard<KeyRange> clickRanges, ByShard<KeyRange> ledgerRanges) {
        this.version = version;
        clicks = new Owners(ShardId.Kind.CLICK, clickRanges);
        ledgers = new Owners(ShardId.Kind.LEDGER, ledgerRanges);
        allShards = Stream.of(clicks.byId, ledgers.byId, List.of(ShardId.CONTROL))
                .flatMap(List::stream)
                .toList();
    }

    /** Version 0, in which shard {@code partition * shards / 512} owns a whole partition. */
    public static ShardMap initial(int clickShards, int ledgerShards) {
        return INITIAL.computeIfAbsent(
                List.of(clickShards, ledgerShards),
                _ -> new ShardMap(0, evenRanges(clickShards), evenRanges(ledgerShards)));
    }

    public long version() {
        return version;
    }

    /** In the order of their ids. */
    public List<ShardId> clickShards() {
        return clicks.byId;
    }

    /** In the order of their ids. */
    public List<ShardId> ledgerShards() {
        return ledgers.byId;
    }

    public List<ShardId> shards(ShardId.Kind kind) {
        return switch (kind) {
            case CLICK -> clickShards();
            case LEDGER -> ledgerShards();
            case CONTROL -> List.of(ShardId.CONTROL);
        };
    }

    /** The click shards, the ledger shards, and then the control shard. */
    public List<ShardId> allShards() {
        return allShards;
    }

    public boolean has(ShardId shard) {
        return shard.index() >= 0 && shard.index() < shards(shard.kind()).size();
    }

    public KeyRange rangeOf(ShardId shard) {
        return switch (shard.kind()) {
            case CLICK -> clicks.ranges.get(shard);
            case LEDGER -> ledgers.ranges.get(shard);
            case CONTROL -> throw new IllegalArgumentException(shard + " owns no keys");
        };
    }

    public ShardId clickShardOf(String clickId) {
        return clickShardOfKey(Partitions.keyOfClickId(clickId));
    }

    public ShardId clickShardOfKey(long key) {
        return clicks.ownerOf(key);
    }

    public ShardId ledgerShardOf(long advertiserId) {
        return ledgerShardOfKey(Partitions.keyOfAdvertiser(advertiserId));
    }

    public ShardId ledgerShardOfKey(long key) {
        return ledgers.ownerOf(key);
    }

    private static ByShard<KeyRange> evenRanges(int shards) {
        long[] borders = IntStream.rangeClosed(0, shards)
                .mapToLong(shard -> Partitions.firstKey(Math.ceilDiv(shard * Partitions.COUNT, shards)))
                .toArray();
        return ByShard.inIdOrder(IntStream.range(0, shards)
                .mapToObj(shard -> new KeyRange(borders[shard], borders[shard + 1]))
                .toList());
    }

    /** The shards of one kind. A lookup is on each click's path, so it starts from a table by partition. */
    private static final class Owners {
        final ByShard<KeyRange> ranges;
        final List<ShardId> byId;
        private final ShardId[] byKey;
        private final long[] ends;
        private final int[] firstByPartition = new int[Partitions.COUNT];

        Owners(ShardId.Kind kind, ByShard<KeyRange> ranges) {
            this.ranges = ranges;
            byId = ranges.shards(kind);
            byKey = byId.stream()
                    .sorted(Comparator.comparingLong(shard -> ranges.get(shard).from()))
                    .toArray(ShardId[]::new);
            requireExactCover(kind);
            ends = Arrays.stream(byKey)
                    .mapToLong(shard -> ranges.get(shard).end())
                    .toArray();
            for (int partition = 1; partition < Partitions.COUNT; partition++) {
                firstByPartition[partition] = placeOf(Partitions.firstKey(partition), firstByPartition[partition - 1]);
            }
        }

        ShardId ownerOf(long key) {
            return byKey[placeOf(key, firstByPartition[Partitions.ofKey(key)])];
        }

        private int placeOf(long key, int earliest) {
            int place = earliest;
            while (key >= ends[place]) {
                place++;
            }
            return place;
        }

        private void requireExactCover(ShardId.Kind kind) {
            long next = 0;
            for (ShardId shard : byKey) {
                KeyRange range = ranges.get(shard);
                if (range.from() != next || range.end() <= next) {
                    throw new IllegalArgumentException(shard + " must start with key " + next + ", but has " + range);
                }
                next = range.end();
            }
            if (next != KeyRange.ALL.end()) {
                throw new IllegalArgumentException(
                        "the " + kind + " ranges end at " + next + ", and not at " + KeyRange.ALL.end());
            }
        }
    }
}
