package clickledger.core.model;

import clickledger.core.replica.ShardId;
import java.util.ArrayList;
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
    /** By what a cluster was created with. Every request asks for its cluster's map. */
    private static final Map<List<?>, ShardMap> INITIAL = new ConcurrentHashMap<>();

    private final List<Birth> births;
    private final Owners clicks;
    private final Owners ledgers;
    private final List<ShardId> allShards;

    /** @throws IllegalArgumentException unless the ranges of each kind hold every key exactly once, and none is empty */
    public ShardMap(List<Birth> births, ByShard<KeyRange> clickRanges, ByShard<KeyRange> ledgerRanges) {
        this.births = births;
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
                _ -> new ShardMap(List.of(), evenRanges(clickShards), evenRanges(ledgerShards)));
    }

    static ShardMap initial(int clickShards, int ledgerShards, List<Birth> births) {
        ShardMap even = initial(clickShards, ledgerShards);
        return INITIAL.computeIfAbsent(List.of(clickShards, ledgerShards, births), _ -> even.with(births));
    }

    /** How many shards have been born. */
    public int version() {
        return births.size();
    }

    /** In the order of the children's ids, which is also that of their stamps. */
    public List<Birth> births() {
        return births;
    }

    /** Whether that birth can be the next. */
    public boolean leadsTo(Birth birth) {
        return birth.child().equals(nextClickShard())
                && has(birth.parent())
                && rangeOf(birth.parent()).equals(birth.keys());
    }

    public ShardId nextClickShard() {
        return ShardId.click(clickShards().size());
    }

    /** With as many of these births as follow each other from here. The others are passed over. */
    public ShardMap with(List<Birth> later) {
        ShardMap map = this;
        for (Birth birth : later.stream()
                .sorted(Comparator.comparingInt(each -> each.child().index()))
                .toList()) {
            if (map.leadsTo(birth)) {
                map = new ShardMap(
                        Stream.concat(map.births.stream(), Stream.of(birth)).toList(),
                        map.clicks
                                .ranges
                                .with(birth.parent(), birth.keysOf(birth.parent()))
                                .and(birth.keysOf(birth.child())),
                        ledgers.ranges);
            }
        }
        return map;
    }

    /** With only the shards that can have stored a row before that stamp. */
    public ShardMap before(long stampMs) {
        return initial(clickShards().size() - births.size(), ledgerShards().size())
                .with(births.stream().filter(birth -> birth.stampMs() < stampMs).toList());
    }

    /** The births that a click shard's history has. */
    public Ancestry ancestryOf(ShardId shard) {
        List<Birth> passed = new ArrayList<>();
        ShardId storer = shard;
        for (Birth birth : births.reversed()) {
            if (birth.child().equals(storer) || birth.parent().equals(storer)) {
                passed.addFirst(birth);
                storer = birth.parent();
            }
        }
        return new Ancestry(shard, passed);
    }

    /** The click shards whose rows it has inherited, and those that have inherited its. */
    public List<ShardId> kinOf(ShardId shard) {
        return births.stream()
                .flatMap(birth -> birth.child().equals(shard)
                        ? ancestryOf(shard).births().stream().map(Birth::parent)
                        : Stream.of(birth.child()).filter(_ -> birth.parent().equals(shard)))
                .filter(other -> !other.equals(shard))
                .distinct()
                .toList();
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
