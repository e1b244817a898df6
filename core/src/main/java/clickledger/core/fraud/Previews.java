package clickledger.core.fraud;

import clickledger.core.fraud.RuleRequests.Touched;
import clickledger.core.io.FormatGate;
import clickledger.core.model.ByShard;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Works out what rules would void, a few at a time. */
final class Previews {
    private static final int MAX_RUNNING = 2;

    /** A preview gives up a little before its caller does, so that the caller hears why. */
    private static final long TIME_MS = RuleRequests.PREVIEW_TIMEOUT_MS - 15_000;

    private final ReplicaContext context;
    private final BurstRoom room;
    private final FairQueue turns;
    private int running;

    Previews(ReplicaContext context, BurstRoom room, FairQueue turns) {
        this.context = context;
        this.room = room;
        this.turns = turns;
    }

    CompletableFuture<Touched> of(RuleTerms terms, boolean bySource) {
        if (running == MAX_RUNNING) {
            throw new Refusal(Refusal.Code.OVERLOADED, MAX_RUNNING + " previews are running already");
        }
        long deadlineMs = context.loop().elapsedMs() + TIME_MS;
        ClickLogs logs = new ClickLogs(context, new SearchTurns(context.loop(), turns, "previews"), () -> {
            if (context.loop().elapsedMs() > deadlineMs) {
                throw new Refusal(Refusal.Code.INVALID, "the preview takes too long; ask for a shorter time");
            }
        });
        BurstRoom.Seat seat = room.new Seat();
        CompletableFuture<Touched> touched =
                logs.ends().thenCompose(ends -> sum(terms, bySource, logs, seat, ClickLogs.positions(ends)));
        running++;
        return touched.whenComplete((_, _) -> {
            running--;
            seat.leave();
        });
    }

    private CompletableFuture<Touched> sum(
            RuleTerms terms, boolean bySource, ClickLogs logs, BurstRoom.Seat seat, ByShard<Long> end) {
        PreviewSums sums =
                new PreviewSums(context.spec().calendar(), bySource, context.allows(FormatGate.COST_OF_VOID_CLICKS));
        Integer limit = terms.maxClicksPerMinute();
        CompletableFuture<?> summed = limit == null
                ? logs.sumWithVoidApart(terms.filter(), null, bySource, end, sums::add)
                : seat.passingCounter(logs, limit)
                        .offenders(terms.counted(), logs.starts(), end)
                        .thenApply(Map::keySet)
                        .thenCompose(bursts -> logs.sumWithVoidApart(
                                BurstCounter.narrow(terms.filter(), bursts),
                                BurstCounter.bucketsOf(bursts),
                                bySource,
                                end,
                                sum -> {
                                    if (bursts.contains(BurstKey.of(sum.burst()))) {
                                        sums.add(sum);
                                    }
                                }));
        return summed.thenApply(_ -> sums.touched());
    }
}
