package clickledger.core.ledger.budgets;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.ledger.budgets.BudgetRequests.Outcomes;
import clickledger.core.ledger.budgets.BudgetRequests.Store;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.WriteRounds;
import clickledger.core.time.GetClusterTime;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The leader's way from requests to the log. Each of its {@link WriteRounds} makes one log entry. */
public final class ChangeIntake {
    private static final long CLOCK_TIMEOUT_MS = 2000;

    private final ReplicaContext context;
    private final ChangeBook book;
    private final Function<ChangeBook.Entry, CompletableFuture<Object>> log;
    private final WriteRounds<Store, Outcomes> rounds;

    public ChangeIntake(
            ReplicaContext context, ChangeBook book, Function<ChangeBook.Entry, CompletableFuture<Object>> log) {
        this.context = context;
        this.book = book;
        this.log = log;
        rounds = new WriteRounds<>(context, "budget changes", this::judgeAndLog);
    }

    public CompletableFuture<Outcomes> add(Store request) {
        if (book.lags() && !request.preview()) {
            throw rounds.overloaded();
        }
        return request.preview()
                ? context.readBarrier()
                        .thenCompose(_ -> judge(List.of(request)))
                        .thenApply(
                                judge -> new Outcomes(judge.judged().getFirst().notAccepted(), 0))
                : rounds.add(request, request.changes().length);
    }

    private CompletableFuture<List<Outcomes>> judgeAndLog(List<Store> requests) {
        return judge(requests)
                .thenCompose(judge -> enter(judge.entry())
                        .thenApply(stampMs -> judge.judged().stream()
                                .map(judged -> judged.at(stampMs))
                                .toList()));
    }

    private CompletableFuture<ChangeJudge> judge(List<Store> requests) {
        return nowMs().thenCompose(nowMs ->
                book.read(view -> context.loop().search(() -> new ChangeJudge(view, nowMs, requests))));
    }

    private CompletableFuture<Long> enter(ChangeBook.@Nullable Entry entry) {
        return entry == null
                ? completedFuture(0L)
                : log.apply(entry).thenApply(result -> {
                    if (result instanceof ChangeBook.Entered(long stampMs)) {
                        return stampMs;
                    }
                    throw new Refusal(
                            Refusal.Code.UNAVAILABLE,
                            "another leader entered budget changes meanwhile; send these again");
                });
    }

    /** A ledger shard's leader stays in office with a clock that it can't trust, and is not told the manual time. */
    private CompletableFuture<Long> nowMs() {
        OptionalLong own = context.spec().manualClock() ? OptionalLong.empty() : context.trustedNowMs();
        return own.isPresent()
                ? completedFuture(own.getAsLong())
                : context.shards()
                        .callLeader(ShardId.CONTROL, new GetClusterTime(), CLOCK_TIMEOUT_MS)
                        .handle((now, failure) -> {
                            if (failure != null) {
                                throw new Refusal(
                                        Refusal.Code.UNAVAILABLE,
                                        "the cluster time is not known: "
                                                + Refusal.of(failure).getMessage());
                            }
                            return now.nowMs();
                        });
    }
}
