package clickledger.core.sealing;

import clickledger.core.model.ByShard;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;

/** Checks that the recounts of a period cover every key at every stamp exactly once. A recount overrules the ledger, so none may be missed. */
final class Cover {
    private Cover() {}

    /** The shards that these recounts tell of, whatever this node has heard. */
    static ShardMap toldBy(ShardMap asked, ByShard<Recounting.Result> recounts) {
        return asked.with(recounts.values().stream()
                .flatMap(result -> result.archive().birthsOrNone().stream())
                .toList());
    }

    /** Fails unless each shard's history has just the births that the map gives it. They differ only if a shard has lost its history. */
    static void require(ShardMap map, ByShard<Recounting.Result> recounts) {
        for (ShardId shard : map.clickShards()) {
            if (!recounts.has(shard)) {
                throw new Refusal(Refusal.Code.CONFLICT, "comparing again, with the new shard " + shard);
            }
            if (!recounts.get(shard)
                    .archive()
                    .birthsOrNone()
                    .equals(map.ancestryOf(shard).births())) {
                throw new Refusal(
                        Refusal.Code.CONFLICT,
                        shard
                                + " has another record of a hand-over than the other shards, so one of them has lost its history");
            }
        }
    }
}
