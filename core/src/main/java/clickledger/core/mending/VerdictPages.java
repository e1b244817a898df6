package clickledger.core.mending;

import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.Rejudging;
import clickledger.core.replica.Done;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Reads a shard's verdicts a page at a time. Each page has a moment of its own, so no file is needed for long. */
record VerdictPages(Mendable shard, CheckSteps steps) {
    private static final int VERDICTS_A_PAGE = 10_000;

    CompletableFuture<Done> each(
            long fromPosition, long endPosition, BiFunction<Rejudging, List<VerdictRow>, CompletableFuture<?>> step) {
        long[] next = {fromPosition};
        return steps.repeat(() -> {
            Rejudging moment = shard.rejudging();
            return steps.read(() -> moment.rows().search().verdicts(next[0], endPosition, VERDICTS_A_PAGE))
                    .thenCompose(page -> {
                        next[0] = page.nextPosition();
                        return step.apply(moment, page.rows()).thenApply(_ -> next[0] < endPosition);
                    });
        });
    }
}
