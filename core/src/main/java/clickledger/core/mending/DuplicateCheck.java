package clickledger.core.mending;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.clicks.ids.DecidedSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.replica.Derived;
import clickledger.core.replica.ReplicaContext;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/** Compares a replica's duplicates of one period with the recount's, and mends its locators. It holds one segment's at a time. */
final class DuplicateCheck {
    private static final int POSITIONS_A_PAGE = 250_000;

    private final ReplicaContext context;
    private final CheckSteps steps;
    private final Billed billed;
    private final List<DecidedSegment> segments;
    private final long timeoutMs;

    private long digest;
    private long[] page = {};
    private int taken;
    private boolean isLastPage;

    /** @param timeoutMs for this node's recount */
    DuplicateCheck(ReplicaContext context, Mendable shard, Billed billed, long timeoutMs) {
        this.context = context;
        this.billed = billed;
        this.timeoutMs = timeoutMs;
        steps = new CheckSteps(context.loop());
        segments = shard.segments(billed.firstStampMs(), billed.cutMs());
    }

    /** Tells whether the duplicates are the recount's in the end. */
    CompletableFuture<Boolean> run(long recounted) {
        return agrees(recounted)
                .thenCompose(agrees -> agrees
                        ? completedFuture(true)
                        : steps.inTurn(segments, this::mend).thenCompose(_ -> agrees(recounted)));
    }

    /** Also by a check that a restart broke off, so that what must follow a mend is never left out. */
    boolean wasMended() {
        return segments.stream().anyMatch(DecidedSegment::isMended);
    }

    private CompletableFuture<Boolean> agrees(long recounted) {
        digest = 0;
        return steps.inTurn(
                        segments, segment -> steps.read(() -> digestOf(segment)).thenAccept(part -> digest += part))
                .thenApply(_ -> digest == recounted);
    }

    private long digestOf(DecidedSegment segment) {
        return billedDuplicates(segment).stream()
                .mapToLong(row -> Judged.ofDuplicate(segment.info().firstPosition() + row))
                .sum();
    }

    private BitSet billedDuplicates(DecidedSegment segment) {
        SegmentInfo info = segment.info();
        BitSet rows = segment.duplicateRows();
        if (!rows.isEmpty() && !billed.hasEveryValidAttemptOf(info)) {
            LongUnaryOperator eventTimes = segment.eventTimes();
            for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
                // No segment spans a cut, so any of its stamps will do.
                rows.set(row, billed.has(info.firstStampMs(), eventTimes.applyAsLong(info.firstPosition() + row)));
            }
        }
        return rows;
    }

    private CompletableFuture<?> mend(DecidedSegment segment) {
        return recounted(segment.info(), new BitSet())
                .thenCompose(right -> context.loop().background(() -> mend(segment, right)))
                .thenAccept(Runnable::run);
    }

    /** Gives what is left to do on the loop. */
    private Runnable mend(DecidedSegment segment, BitSet recounted) {
        BitSet wrong = billedDuplicates(segment);
        wrong.xor(recounted);
        if (wrong.isEmpty()) {
            return () -> {};
        }
        BitSet right = segment.duplicateRows();
        right.xor(wrong);
        Runnable adopt = segment.mend(right);
        return () -> {
            adopt.run();
            context.mended(
                    Derived.DECISION,
                    "the recount of " + billed.name() + " tells " + wrong.cardinality() + " attempts of segment "
                            + segment.info().number() + " otherwise, as clicks or duplicates");
        };
    }

    /** Call it for one segment after another. */
    private CompletableFuture<BitSet> recounted(SegmentInfo info, BitSet into) {
        for (; taken < page.length && page[taken] < info.endPosition(); taken++) {
            into.set(Math.toIntExact(page[taken] - info.firstPosition()));
        }
        if (taken < page.length || isLastPage) {
            return completedFuture(into);
        }
        long from = page.length == 0 ? info.firstPosition() : page[page.length - 1] + 1;
        return context.shards()
                .callNode(
                        context.node(),
                        new Judged.ListDuplicates(context.shard(), billed.period(), from, POSITIONS_A_PAGE),
                        timeoutMs)
                .thenCompose(listed -> {
                    page = listed.positions();
                    taken = 0;
                    isLastPage = page.length < POSITIONS_A_PAGE;
                    return recounted(info, into);
                });
    }
}
