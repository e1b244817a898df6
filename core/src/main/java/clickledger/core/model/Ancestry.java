package clickledger.core.model;

import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Who stored the rows of a click shard's history. A row is counted by the shard that stored it, and is only evidence in any other.
 *
 * @param births in order: its ancestors' up to its own, and then those of its children
 */
public record Ancestry(ShardId shard, List<Birth> births) {
    public Ancestry {
        births = List.copyOf(births);
    }

    /** Nothing for a shard that the cluster began with. */
    public Optional<Birth> birth() {
        return births.stream().filter(birth -> birth.child().equals(shard)).findAny();
    }

    public List<Birth> children() {
        return births.stream().filter(birth -> birth.parent().equals(shard)).toList();
    }

    /** Of the first row that it stored itself. */
    public long firstPosition() {
        return birth().map(Birth::position).orElse(0L);
    }

    public ShardId storerOfPosition(long position) {
        return storerBefore(birth -> position < birth.position());
    }

    public ShardId storerAt(long stampMs) {
        return storerBefore(birth -> stampMs < birth.stampMs());
    }

    public Ancestry before(long stampMs) {
        return new Ancestry(
                shard,
                births.stream().filter(birth -> birth.stampMs() < stampMs).toList());
    }

    public Ancestry and(Birth next) {
        return new Ancestry(
                shard, Stream.concat(births.stream(), Stream.of(next)).toList());
    }

    private ShardId storerBefore(Predicate<Birth> isLater) {
        return births.stream().filter(isLater).findFirst().map(Birth::parent).orElse(shard);
    }
}
