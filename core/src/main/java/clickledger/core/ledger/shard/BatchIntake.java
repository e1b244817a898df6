package clickledger.core.ledger.shard;

import clickledger.core.ledger.DeliverBatches;
import clickledger.core.ledger.DeliverBatches.Applied;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.SourcePosition;
import clickledger.core.ledger.shard.LedgerCommand.Gather;
import clickledger.core.ledger.shard.LedgerCommand.SourcedBatch;
import clickledger.core.model.ByShard;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.TermScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One term of a leader's work: it gathers the batches of all sources into few log entries, one in flight at a time,
 * and says in each whether to publish. Its answers tell the sources when the next round is.
 */
final class BatchIntake {
    private static final long LINGER_MS = 200;
    /** On the manual clock, someone is usually waiting for the watermark. */
    private static final long MANUAL_CLOCK_LINGER_MS = 20;
    /** How often to look whether a publish is due although no batch has come. */
    private static final long SILENCE_MS = 1000;

    /** Between rounds, so much is logged without waiting for company. */
    private static final int EARLY_BYTES = 256 << 10;

    /** A publish can only follow a whole entry, so this is by how much it may pass its limits. One batch may be larger. */
    private static final int GATHERED_BYTES = 4 << 20;

    /** Each turn becomes a run in memory, so these are bounded apart. One batch may have more. */
    private static final int MAX_TURNS = 1000;

    private static final int MAX_WAITING_PER_SOURCE = 4;
    /** A bound on a batch's encoding beside its rows, so that very many empty batches also fill an entry. */
    private static final int BATCH_OVERHEAD_BYTES = 128;

    private final ReplicaContext context;
    private final TermScope term;
    private final Positions positions;
    private final PublishPace pace;
    private final LedgerWriter writer;
    private final List<Delivery> waiting = new ArrayList<>();

    /** Only of the sources that have any. */
    private final Map<ShardId, Integer> waitingBySource = new HashMap<>();

    private long waitingBytes;
    private boolean inFlight;
    private boolean lingering;

    private long proposals;

    private record Delivery(DeliverBatches request, long arrivedMs, CompletableFuture<Applied> answer) {
        ShardId source() {
            return ShardId.click(request.source());
        }

        long bytes() {
            return request.batches().stream().mapToLong(DeltaBatch::bytes).sum();
        }
    }

    BatchIntake(ReplicaContext context, Positions positions, PublishPace pace, LedgerWriter writer) {
        this.context = context;
        term = new TermScope(context.loop());
        this.positions = positions;
        this.pace = pace;
        this.writer = writer;
        watchSilence();
    }

    CompletableFuture<Applied> deliver(DeliverBatches request) {
        ShardId source = ShardId.click(request.source());
        if (!positions.sources().has(source)) {
            throw new Refusal(Refusal.Code.INVALID, context.shard() + " has not heard of " + source);
        }
        if (request.batches().stream().anyMatch(batch -> batch.bytes() > DeltaBatch.MAX_ROW_BYTES)) {
            throw new Refusal(
                    Refusal.Code.INVALID, "a batch of click shard " + source.index() + " is too large for the log");
        }
        if (request.batches().isEmpty()
                || isKnown(positions.source(source), request.batches().getLast())) {
            return CompletableFuture.completedFuture(applied(source));
        }
        if (waitingBySource.getOrDefault(source, 0) >= MAX_WAITING_PER_SOURCE) {
            throw new Refusal(Refusal.Code.OVERLOADED, context.shard() + " is behind with earlier batches");
        }
        Delivery delivery = new Delivery(request, context.loop().elapsedMs(), new CompletableFuture<>());
        waiting.add(delivery);
        count(delivery, 1);
        proposeIfReady();
        return delivery.answer();
    }

    void stop() {
        term.end();
        Refusal refusal = new Refusal(Refusal.Code.NOT_LEADER, context.shard() + " has changed its leader");
        waiting.forEach(delivery -> delivery.answer().completeExceptionally(refusal));
        waiting.clear();
    }

    private boolean isKnown(SourcePosition position, DeltaBatch batch) {
        return batch.number() <= position.batch() && !Positions.startsAnew(position, batch);
    }

    private void count(Delivery delivery, int change) {
        waitingBySource.merge(delivery.source(), change, Integer::sum);
        waitingBySource.remove(delivery.source(), 0);
        waitingBytes += change * delivery.bytes();
    }

    private Applied applied(ShardId source) {
        return new Applied(
                positions.lastBatch(source), pace.pauseMs(context.loop().elapsedMs()));
    }

    private void proposeIfReady() {
        if (term.hasEnded() || inFlight || waiting.isEmpty()) {
            return;
        }
        long lingerMs = context.spec().manualClock() ? MANUAL_CLOCK_LINGER_MS : LINGER_MS;
        long leftMs = waiting.getFirst().arrivedMs() + lingerMs - context.loop().elapsedMs();
        boolean early =
                waitingBytes >= EARLY_BYTES && pace.pauseMs(context.loop().elapsedMs()) > 0;
        if (writer.lags()) {
            linger(lingerMs);
        } else if (leftMs <= 0
                || early
                || waitingBySource.size() == positions.sources().values().size()) {
            propose();
        } else {
            linger(leftMs);
        }
    }

    private void linger(long delayMs) {
        if (!lingering) {
            lingering = true;
            term.schedule(delayMs, () -> {
                lingering = false;
                proposeIfReady();
            });
        }
    }

    private void watchSilence() {
        long seen = proposals;
        boolean roundWasOpen = pace.pauseMs(context.loop().elapsedMs()) == 0;
        term.schedule(SILENCE_MS, () -> {
            boolean silent = proposals == seen && !inFlight && waiting.isEmpty();
            if (silent && roundWasOpen && positions.hasUnpublishedBatches()) {
                propose();
            }
            watchSilence();
        });
    }

    private void propose() {
        ByShard<SourcePosition> reached = positions.sources();
        List<SourcedBatch> batches = new ArrayList<>();
        List<Delivery> taken = new ArrayList<>();
        long rowBytes = 0;
        int turns = positions.pendingTurns();
        boolean full = false;
        while (!full && !waiting.isEmpty()) {
            taken.add(waiting.removeFirst());
            ShardId source = taken.getLast().source();
            for (DeltaBatch batch : taken.getLast().request().batches()) {
                SourcedBatch sourced = new SourcedBatch(
                        source.index(), batch, taken.getLast().request().bornAt(batch));
                if (isKnown(reached.get(source), batch)
                        || Positions.awaitsElderChild(reached, sourced)
                        || batch.number() > reached.get(source).batch() + 1) {
                    continue;
                }
                long entryBytes = rowBytes + batch.bytes() + (long) batches.size() * BATCH_OVERHEAD_BYTES;
                if ((entryBytes > GATHERED_BYTES || turns >= MAX_TURNS) && !batches.isEmpty()) {
                    full = true;
                    break;
                }
                batches.add(sourced);
                reached = Positions.after(reached, sourced);
                rowBytes += batch.bytes();
                turns += batch.laterTurns().size();
            }
        }
        if (full) {
            waiting.addFirst(taken.removeLast());
        }
        taken.forEach(delivery -> count(delivery, -1));
        PublishPace.Prospect prospect =
                new PublishPace.Prospect(positions.pendingBytes() + rowBytes, writer.load(), reached);
        boolean publish = pace.decide(context.loop().elapsedMs(), positions.watermarkMs(), prospect);
        submit(new Gather(batches, publish || turns >= MAX_TURNS, true), taken);
    }

    private void submit(Gather command, List<Delivery> taken) {
        inFlight = true;
        proposals++;
        context.loop().whenDone(context.log(command), (_, failure) -> {
            inFlight = false;
            for (Delivery delivery : taken) {
                if (failure == null) {
                    delivery.answer().complete(applied(delivery.source()));
                } else {
                    delivery.answer().completeExceptionally(Refusal.of(failure));
                }
            }
            if (failure == null) {
                proposeIfReady();
            } else {
                linger(LINGER_MS);
            }
        });
    }
}
