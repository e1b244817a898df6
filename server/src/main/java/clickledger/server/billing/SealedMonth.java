package clickledger.server.billing;

import clickledger.server.http.Call;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Values;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A calendar month, as far as it is sealed.
 *
 * @param periods its sealed ones, in order
 * @param isFinal whether no other will follow
 */
record SealedMonth(YearMonth name, List<Integer> periods, boolean isFinal) {
    static CompletableFuture<SealedMonth> of(Call call, NodeServices node, SealCache seals) {
        YearMonth name = Values.month("month", call.text("month"));
        int first = Math.max((int) name.atDay(1).toEpochDay(), node.spec().firstPeriod());
        int end = (int) name.atEndOfMonth().toEpochDay() + 1;
        return seals.oldestUnsealed(NodeServices.READ_TIMEOUT_MS)
                .thenApply(open -> new SealedMonth(
                        name,
                        IntStream.range(first, Math.min(end, open.period()))
                                .boxed()
                                .toList(),
                        open.period() >= end));
    }

    @Nullable
    LocalDate sealedThrough() {
        return periods.isEmpty() ? null : LocalDate.ofEpochDay(periods.getLast());
    }
}
