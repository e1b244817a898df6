package clickledger.core.fraud;

import clickledger.core.fraud.RuleRequests.Touched;
import clickledger.core.io.FormatGate;
import clickledger.core.model.ByShard;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Works out what rules would void, a few at a time. A preview that outlasts its request goes on for the request's repeat. */
final class Previews {
    private static final int MAX_RUNNING = 2;

    /** A request is refused a little before its caller gives up, so that the caller hears why. */
    private static final long WAIT_MS = RuleRequests.PREVIEW_TIMEOUT_MS - 15_000;

    private static final long KEPT_FOR_REPEAT_MS = 60_000;

    private final ReplicaContext context;
    private final Loop loop;
    private final BurstRoom room;
    private final FairQueue turns;

    /** Those whose caller was told to ask again. They may have ended since. */
    private final Map<RuleRequests.Preview, Run> awaitingRepeat = new HashMap<>();

    private int running;

    private static final class Run {
        final List<Long> retractedRules;
        final CompletableFuture<Touched> touched = new CompletableFuture<>();
        long wantedUntilMs = Long.MAX_VALUE;

        Run(List<Long> retractedRules) {
            this.retractedRules = retractedRules;
        }
    }

    Previews(ReplicaContext context, BurstRoom room, FairQueue turns) {
        this.context = context;
        this.loop = context.loop();
        this.room = room;
        this.turns = turns;
    }

    /** @param retractedRules gives those that may share its clicks, which must not change meanwhile */
    CompletableFuture<Touched> of(RuleRequests.Preview preview, Supplier<List<Long>> retractedRules) {
        awaitingRepeat.values().removeIf(run -> loop.elapsedMs() > run.wantedUntilMs);
        Run earlier = awaitingRepeat.remove(preview);
        Run run = earlier == null ? start(preview, retractedRules.get()) : earlier;
        run.wantedUntilMs = Long.MAX_VALUE;
        CompletableFuture<Touched> answer = run.touched.copy();
        loop.schedule(WAIT_MS, () -> {
            if (!answer.isDone()) {
                run.wantedUntilMs = loop.elapsedMs() + KEPT_FOR_REPEAT_MS;
                awaitingRepeat.put(preview, run);
                answer.completeExceptionally(new Refusal(
                        Refusal.Code.OVERLOADED,
                        "the preview is still running; ask again within a minute, and it goes on"));
            }
        });
        return answer.thenApply(touched -> {
            if (!retractedRules.get().equals(run.retractedRules)) {
                throw new Refusal(Refusal.Code.CONFLICT, "a rule on these clicks was retracted meanwhile; ask again");
            }
            return touched;
        });
    }

    private Run start(RuleRequests.Preview preview, List<Long> retractedRules) {
        if (running == MAX_RUNNING) {
            throw new Refusal(Refusal.Code.OVERLOADED, MAX_RUNNING + " previews are running already");
        }
        Run run = new Run(retractedRules);
        ClickLogs logs = new ClickLogs(context, new SearchTurns(loop, turns, "previews"), () -> {
            if (loop.elapsedMs() > run.wantedUntilMs) {
                throw new Refusal(Refusal.Code.OVERLOADED, "nobody has asked for the preview again");
            }
        });
        BurstRoom.Seat seat = room.new Seat();
        CompletableFuture<Touched> touched = logs.ends()
                .thenCompose(ends -> sum(preview.terms(), preview.bySource(), logs, seat, ClickLogs.positions(ends)));
        running++;
        Futures.whenDone(touched, (sums, failure) -> {
            running--;
            seat.leave();
            if (failure == null) {
                run.touched.complete(sums);
            } else {
                run.touched.completeExceptionally(failure);
            }
        });
        return run;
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
