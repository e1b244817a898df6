package clickledger.core.clicks.outbox;

import clickledger.core.ledger.DeliverBatches;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.model.Birth;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Carries one lane's batches to its ledger shard while this replica leads, one delivery at a time. A new leader starts
 * from the logged position, and the ledger shard's answer tells it how much further its predecessor got.
 *
 * <p>The answer also names the ledger shard's next round. Batches wait for that, unless they are large or awaited.
 */
final class BatchSender {
    private static final long TIMEOUT_MS = 5000;
    private static final long RETRY_MS = 100;

    /** A delivery that took so long is stale. The watermark would wait a further round for the batches that have closed since. */
    private static final long STALE_MS = 1000;

    private static final int MAX_STAND_INS = 4096;

    /**
     * A lane doesn't wait for the round once it holds its share of this much. More would make the next checkpoint larger,
     * and the round a burst from all sources at once.
     */
    private static final long EARLY_BYTES_OF_ALL_LANES = 1152 << 10;

    private static final long MIN_EARLY_BYTES = 8 << 10;
    private static final long MAX_EARLY_BYTES = 384 << 10;

    private final ReplicaContext context;
    private final ShardId ledgerShard;
    private final Lane lane;
    private final ClosedBatches closed;
    private final long earlyBytes;
    private final List<Birth> children = new ArrayList<>();
    private boolean leading;
    private boolean busy;
    private long acknowledged;
    private long roundMs = Long.MIN_VALUE;
    private long begunMs;
    private long awaitedBatch;
    private long lastClosed;

    /** Whether the last answer showed that the ledger has lost batches which the lane has dropped as delivered. */
    private boolean ledgerWentBack;

    BatchSender(ReplicaContext context, ShardId ledgerShard, Lane lane, ClosedBatches closed) {
        this.context = context;
        this.ledgerShard = ledgerShard;
        this.lane = lane;
        this.closed = closed;
        earlyBytes = Math.clamp(
                EARLY_BYTES_OF_ALL_LANES / context.shardMap().ledgerShards().size(), MIN_EARLY_BYTES, MAX_EARLY_BYTES);
    }

    void lead(boolean nowLeading) {
        leading = nowLeading;
        wake();
    }

    /** The last batch that the ledger shard is known to have committed. */
    long acknowledged() {
        return Math.max(acknowledged, lane.delivered());
    }

    boolean hasDeliveredMuch() {
        return acknowledged > lane.delivered() && lane.bytes() >= earlyBytes;
    }

    /** Delivers up to this batch without waiting for a round. */
    void hurry(long batch) {
        awaitedBatch = Math.max(awaitedBatch, batch);
    }

    void tell(Birth child) {
        children.add(child);
        hurry(child.batch());
    }

    void noteClosed(long batch) {
        lastClosed = batch;
    }

    void wake() {
        if (leading && !busy && isDue()) {
            busy = true;
            begunMs = context.loop().elapsedMs();
            context.loop().orStop(lane.after(acknowledged()).handle((batches, failure) -> {
                if (failure == null) {
                    deliver(batches);
                } else if (Refusal.unwrap(failure) instanceof Refusal) {
                    // The spill file was delivered and deleted during the read.
                    retry();
                } else {
                    throw new CompletionException(Refusal.unwrap(failure));
                }
                return null;
            }));
        }
    }

    private boolean isDue() {
        return context.loop().elapsedMs() >= roundMs
                || awaitedBatch > acknowledged()
                || lane.bytesAfter(acknowledged()) >= earlyBytes;
    }

    private void deliver(List<DeltaBatch> batches) {
        if (batches.isEmpty()) {
            busy = false;
            return;
        }
        List<DeltaBatch> delivery =
                withStandIns(batches).stream().map(DeltaBatch::withCheck).toList();
        context.loop().orStop(closed.verified(batches).thenRun(() -> send(delivery)));
    }

    private void send(List<DeltaBatch> batches) {
        context.loop()
                .whenDone(
                        context.shards()
                                .callLeader(
                                        ledgerShard,
                                        new DeliverBatches(
                                                context.shard().index(),
                                                batches,
                                                children.isEmpty() ? null : List.copyOf(children)),
                                        TIMEOUT_MS),
                        (applied, failure) -> {
                            if (failure != null) {
                                retry();
                                return;
                            }
                            // Batches that this shard has not made yet are those of a history that it has lost.
                            long number = Math.min(
                                    applied.number(),
                                    Math.max(lastClosed, batches.getLast().number()));
                            boolean advanced = number > acknowledged;
                            acknowledged = number;
                            ledgerWentBack = acknowledged < lane.delivered();
                            if (!advanced) {
                                retry();
                                return;
                            }
                            busy = false;
                            pause(context.loop().elapsedMs() - begunMs < STALE_MS ? applied.pauseMs() : 0);
                            wake();
                        });
    }

    /**
     * A ledger shard goes back only if most of its disks do. It would wait for ever for the lost batches, so it gets empty ones, and
     * the recount enters what they held.
     */
    private List<DeltaBatch> withStandIns(List<DeltaBatch> batches) {
        if (!ledgerWentBack) {
            return batches;
        }
        long endPosition = batches.getFirst().endPosition();
        return Stream.concat(
                        LongStream.rangeClosed(acknowledged + 1, lane.delivered())
                                .limit(MAX_STAND_INS)
                                .mapToObj(number -> new DeltaBatch(number, 0, endPosition, new byte[0])),
                        batches.stream())
                .toList();
    }

    private void pause(long pauseMs) {
        roundMs = context.loop().elapsedMs() + pauseMs;
        if (pauseMs > 0) {
            context.loop().schedule(pauseMs, this::wake);
        }
    }

    private void retry() {
        context.loop().schedule(RETRY_MS, () -> {
            busy = false;
            wake();
        });
    }
}
