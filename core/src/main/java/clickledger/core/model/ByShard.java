package clickledger.core.model;

import clickledger.core.replica.ShardId;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One value for each click shard, or for each ledger shard, by the shard's id. It has the shards that there were when it was made, so
 * ask it for them, and not today's {@link ShardMap}. Immutable.
 *
 * <p>Ids are given in order and never used again. So it is stored as a plain list, in which a value's place is its shard's id.
 */
public final class ByShard<T> {
    private final List<T> values;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    private ByShard(List<T> values) {
        this.values = List.copyOf(values);
    }

    public static <T> ByShard<T> none() {
        return inIdOrder(List.of());
    }

    public static <T> ByShard<T> inIdOrder(List<T> values) {
        return new ByShard<>(values);
    }

    /** Takes all the shards of one kind, as a {@link ShardMap} lists them. */
    public static <T> ByShard<T> of(List<ShardId> shards, Function<ShardId, T> valueOf) {
        List<T> values = new ArrayList<>(shards.size());
        for (ShardId shard : shards) {
            if (shard.index() != values.size()) {
                throw new IllegalArgumentException("these are not all the shards of one kind, in order: " + shards);
            }
            values.add(valueOf.apply(shard));
        }
        return inIdOrder(values);
    }

    public boolean isEmpty() {
        return values.isEmpty();
    }

    public boolean has(ShardId shard) {
        return shard.index() >= 0 && shard.index() < values.size();
    }

    public T get(ShardId shard) {
        return values.get(shard.index());
    }

    /** With another value for a shard that it has. */
    public ByShard<T> with(ShardId shard, T value) {
        List<T> changed = new ArrayList<>(values);
        changed.set(shard.index(), value);
        return inIdOrder(changed);
    }

    /** With a value for the next shard. */
    public ByShard<T> and(T value) {
        return inIdOrder(Stream.concat(values.stream(), Stream.of(value)).toList());
    }

    /** With a value for each click shard of the map: one that it lacks takes its parent's. If it has none, it stays so. */
    public ByShard<T> inheritedIn(ShardMap map) {
        ByShard<T> all = this;
        for (Birth birth : map.births()) {
            all = isEmpty() || all.has(birth.child()) ? all : all.and(all.get(birth.parent()));
        }
        return all;
    }

    public <R> ByShard<R> map(Function<T, R> change) {
        return inIdOrder(values.stream().map(change).toList());
    }

    /** Those that it has. Their kind is not stored. */
    public List<ShardId> shards(ShardId.Kind kind) {
        return IntStream.range(0, values.size())
                .mapToObj(id -> new ShardId(kind, id))
                .toList();
    }

    /** In the order of their shards' ids, which need not be that of their ranges. */
    @JsonValue
    public List<T> values() {
        return values;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ByShard<?> byShard && values.equals(byShard.values);
    }

    @Override
    public int hashCode() {
        return values.hashCode();
    }

    @Override
    public String toString() {
        return values.toString();
    }
}
