package clickledger.core.credits;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.credits.CreditJudge.Judged;
import clickledger.core.credits.CreditRequests.Outcomes;
import clickledger.core.credits.CreditRequests.Store;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.WriteRounds;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** The leader's way from requests to the log. Each of its {@link WriteRounds} makes one log entry. */
final class CreditIntake {

    private final ControlContext control;
    private final ReplicaContext context;
    private final CreditStore store;
    private final LongSupplier nextStampMs;
    private final WriteRounds<Store, Outcomes> rounds;

    CreditIntake(ControlContext control, CreditStore store, LongSupplier nextStampMs) {
        this.control = control;
        this.context = control.replica();
        this.store = store;
        this.nextStampMs = nextStampMs;
        rounds = new WriteRounds<>(
                context,
                "credits",
                requests -> store.room()
                        .thenCompose(_ -> judgeAndLog(requests))
                        .thenApply(
                                judged -> judged.stream().map(Judged::outcomes).toList()));
    }

    CompletableFuture<Outcomes> add(Store request) {
        return rounds.add(request, request.credits().length);
    }

    private CompletableFuture<List<Judged>> judgeAndLog(List<Store> requests) {

        long stampMs = nextStampMs.getAsLong();
        long firstNumber = store.book().endNumber();
        BillingCalendar calendar = context.spec().calendar();
        return store.read(
                        context.loop()::search,
                        book -> CreditJudge.judge(
                                book,
                                calendar,
                                stampMs,
                                requests.stream()
                                        .map(request -> GivenCredit.unpack(request.credits()))
                                        .toList()))
                .thenCompose(judged -> {
                    List<CreditKeeper.Batch> batches = IntStream.range(0, requests.size())
                            .filter(i -> !judged.get(i).fresh().isEmpty())
                            .mapToObj(i -> new CreditKeeper.Batch(
                                    requests.get(i).author(),
                                    GivenCredit.pack(judged.get(i).fresh())))
                            .toList();
                    return batches.isEmpty()
                            ? completedFuture(judged)
                            : log(new CreditKeeper.Enter(firstNumber, stampMs, batches))
                                    .thenApply(_ -> judged);
                });
    }

    private CompletableFuture<Void> log(CreditKeeper.Enter entry) {
        return control.propose(entry).thenAccept(entered -> {
            if (entered.equals(false)) {
                throw new Refusal(
                        Refusal.Code.UNAVAILABLE, "another leader entered credits meanwhile; send these again");
            }
        });
    }
}
