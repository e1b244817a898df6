package clickledger.core.clicks.salting;

import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.Sums;
import clickledger.core.model.ClusterSpec;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Makes a replica's changes into batches. The leader sums them as they come. A follower only holds them, and drops a batch
 * unsummed once the log says that it was delivered. If it needs one sooner, it gets the bytes that the leader got.
 */
public final class Batches {
    /** The sketch only tells operators the hot ads, and this many changes of each batch are enough for that. */
    private static final int SAMPLED_CHANGES = 4096;

    private static final long ODD = 0x9E3779B97F4A7C15L;

    /** A closed batch whose changes are held, up to {@code heldEnd}. */
    private record Unsummed(
            long number, long throughMs, long endPosition, long heldEnd, List<List<DeltaBatch.Turn>> turns) {}

    private final ClusterSpec spec;
    private final HeavyHitters heavyHitters;
    private final Consumer<List<DeltaBatch>> onBatch;

    /** Empty while {@link #holding}. */
    private OpenBatch open;

    private final LaterTurns later;

    private boolean of020;

    private final HeldChanges held = new HeldChanges();
    private final ArrayDeque<Unsummed> unsummed = new ArrayDeque<>();
    private boolean leading;
    private boolean holding;
    private int changes;
    private long digest;

    /** {@code onBatch} gets each batch once it is summed, in order. */
    public Batches(ClusterSpec spec, HeavyHitters heavyHitters, Consumer<List<DeltaBatch>> onBatch) {
        this.spec = spec;
        this.heavyHitters = heavyHitters;
        this.onBatch = onBatch;
        open = new OpenBatch(spec, OpenBatch.SLOT_BITS);
        later = new LaterTurns(spec.initialMap());
    }

    /** Says whether the next changes come from a log of 0.2.0. That may change only while the open batch is empty. */
    public void sumAs020(boolean as020) {
        if (as020 != of020) {
            sumAll();
            of020 = as020;
            open = new OpenBatch(spec, as020 ? OpenBatch.SLOT_BITS_OF_020 : OpenBatch.SLOT_BITS);
        }
    }

    /** As {@link OpenBatch#add}. */
    public void add(long advertiserId, long adId, int minute, int billingPeriod, int kind, long costMicros) {
        digest(0, advertiserId, adId, Sums.slice(minute, billingPeriod, kind), costMicros);
        if (changes++ < SAMPLED_CHANGES) {
            heavyHitters.vote(advertiserId, adId);
        }
        if (holding) {
            held.add(advertiserId, adId, Sums.slice(minute, billingPeriod, kind), costMicros);
        } else {
            open.add(advertiserId, adId, minute, billingPeriod, kind, costMicros);
        }
    }

    /** The same for a change of any {@link DeltaBatch.Turn turn}. */
    public void add(long turn, long advertiserId, long adId, int minute, int billingPeriod, int kind, long costMicros) {
        if (turn == 0) {
            add(advertiserId, adId, minute, billingPeriod, kind, costMicros);
        } else {
            digest(turn, advertiserId, adId, Sums.slice(minute, billingPeriod, kind), costMicros);
            DeltaRows.append(
                    later.rowsFor(advertiserId, turn), advertiserId, adId, minute, billingPeriod, kind, 1, costMicros);
        }
    }

    /** Of the open batch's changes, in any order. It is part of a claim, so every release must give the same. */
    public long digest() {
        return digest;
    }

    private void digest(long turn, long advertiserId, long adId, long slice, long costMicros) {
        long mixed = ((((turn + 1) * ODD + advertiserId) * ODD + adId) * ODD + slice) * ODD + costMicros;
        digest += (mixed ^ (mixed >>> 32)) * ODD;
    }

    public void close(long number, long throughMs, long endPosition) {
        if (holding) {
            unsummed.add(new Unsummed(number, throughMs, endPosition, held.end(), later.close()));
        } else {
            give(open.close(number, throughMs, endPosition), later.close());
        }
        holding = !leading;
        changes = 0;
        digest = 0;
    }

    /** Whether to close the open batch now. Only its sums tell, so this makes them. */
    public boolean isFull() {
        sumAll();
        return open.isFull() || later.isFull();
    }

    public void lead(boolean nowLeading) {
        leading = nowLeading;
        if (leading) {
            sumAll();
            // Earlier leaders have logged these.
            open.takeCounts();
        }
    }

    /** Sums the closed batches up to that one. */
    public void sumThrough(long number) {
        while (!unsummed.isEmpty() && unsummed.getFirst().number() <= number) {
            Unsummed batch = unsummed.removeFirst();
            held.moveUntil(batch.heldEnd(), open);
            give(open.close(batch.number(), batch.throughMs(), batch.endPosition()), batch.turns());
        }
    }

    /** Takes the number of a batch that every ledger shard has. */
    public void dropThrough(long number) {
        while (!unsummed.isEmpty() && unsummed.getFirst().number() <= number) {
            held.dropUntil(unsummed.removeFirst().heldEnd());
        }
    }

    /** Of all changes since the last call. */
    public RowCounts takeCounts() {
        sumAll();
        return open.takeCounts();
    }

    private void give(List<DeltaBatch> parts, List<List<DeltaBatch.Turn>> turns) {
        onBatch.accept(IntStream.range(0, parts.size())
                .mapToObj(shard -> parts.get(shard).withTurns(turns.get(shard)))
                .toList());
    }

    private void sumAll() {
        if (holding) {
            sumThrough(Long.MAX_VALUE);
            held.moveUntil(held.end(), open);
            holding = false;
        }
    }
}
