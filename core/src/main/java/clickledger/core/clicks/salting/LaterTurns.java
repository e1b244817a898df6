package clickledger.core.clicks.salting;

import clickledger.blocks.ByteWriter;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.model.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The open batch's changes of a {@link DeltaBatch.Turn turn} after the first. They are rare, so none is summed. */
final class LaterTurns {
    /** With a full part and all that may still come on top of either, a batch stays within its limit. */
    private static final int MAX_CHANGES = 4096;

    private final List<SortedMap<Long, ByteWriter>> parts = new ArrayList<>();
    private final ShardMap map;
    private int changes;

    LaterTurns(ShardMap map) {
        this.map = map;
        map.ledgerShards().forEach(_ -> parts.add(new TreeMap<>()));
    }

    /** Where to pack one more change. */
    ByteWriter rowsFor(long advertiserId, long turn) {
        changes++;
        return parts.get(map.ledgerShardOf(advertiserId).index()).computeIfAbsent(turn, _ -> new ByteWriter(32));
    }

    boolean isFull() {
        return changes >= MAX_CHANGES;
    }

    /** Gives those of each ledger shard, and starts the next batch. */
    List<List<DeltaBatch.Turn>> close() {
        List<List<DeltaBatch.Turn>> closed = new ArrayList<>(parts.size());
        for (SortedMap<Long, ByteWriter> part : parts) {
            closed.add(
                    part.isEmpty()
                            ? List.of()
                            : part.entrySet().stream()
                                    .map(turn -> new DeltaBatch.Turn(
                                            turn.getKey(), turn.getValue().toArray()))
                                    .toList());
            part.clear();
        }
        changes = 0;
        return closed;
    }
}
