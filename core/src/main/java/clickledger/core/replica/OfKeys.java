package clickledger.core.replica;

import clickledger.core.io.Format;
import clickledger.core.io.Tagged;
import clickledger.core.model.KeyRange;
import clickledger.core.model.ShardMap;

/** A request to a click shard that holds only if the shard owns exactly these keys. Otherwise it fails with {@code MOVED}. */
@Format(value = "replica.of-keys", since = 3)
public record OfKeys<R>(KeyRange keys, @Tagged Request<R> request) implements Request<R> {
    /** For a sender that asks each shard of that map. A bare request stands for version 0. */
    public static <R> Request<R> in(ShardMap map, ShardId shard, Request<R> request) {
        return map.version() == 0 ? request : new OfKeys<>(map.rangeOf(shard), request);
    }

    @Override
    public Lane lane() {
        return request.lane();
    }
}
