package clickledger.core.credits;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.credits.CreditJudge.Judged;
import clickledger.core.credits.CreditRequests.Outcomes;
import clickledger.core.credits.CreditRequests.Store;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * The leader's way from requests to the log. One round is under way at a time, so each is judged against all before it. A round
 * takes what has waited meanwhile, and makes one log entry.
 */
final class CreditIntake {
    private static final long MAX_WAITING_BYTES = 16 << 20;
    private static final int ROUND_BYTES = 1 << 20;

    /** A request that has waited this long would be answered too late. */
    private static final long MAX_WAIT_MS = 2500;

    private record Waiting(Store request, long sinceMs, CompletableFuture<Outcomes> answer) {}

    private final ControlContext control;
    private final ReplicaContext context;
    private final CreditStore store;
    private final LongSupplier nextStampMs;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private long waitingBytes;
    private boolean inRound;

    CreditIntake(ControlContext control, CreditStore store, LongSupplier nextStampMs) {
        this.control = control;
        this.context = control.replica();
        this.store = store;
        this.nextStampMs = nextStampMs;
    }

    CompletableFuture<Outcomes> add(Store request) {
        if (waitingBytes >= MAX_WAITING_BYTES) {
            return CompletableFuture.failedFuture(overloaded());
        }
        Waiting added = new Waiting(request, context.loop().elapsedMs(), new CompletableFuture<>());
        waiting.add(added);
        waitingBytes += request.credits().length;
        startRound();
        return added.answer();
    }

    private void startRound() {
        List<Waiting> round = inRound ? List.of() : takeRound();
        if (round.isEmpty()) {
            return;
        }
        inRound = true;
        List<Store> requests = round.stream().map(Waiting::request).toList();
        CompletableFuture<List<Judged>> stored =
                context.readBarrier().thenCompose(_ -> store.room()).thenCompose(_ -> judgeAndLog(requests));
        context.loop().whenDone(stored, (judged, failure) -> {
            for (int i = 0; i < round.size(); i++) {
                if (failure == null) {
                    round.get(i).answer().complete(judged.get(i).outcomes());
                } else {
                    round.get(i).answer().completeExceptionally(Refusal.of(failure));
                }
            }
            inRound = false;
            startRound();
        });
    }

    private List<Waiting> takeRound() {
        List<Waiting> round = new ArrayList<>();
        for (long bytes = 0; bytes < ROUND_BYTES && !waiting.isEmpty(); ) {
            Waiting next = waiting.remove();
            waitingBytes -= next.request().credits().length;
            if (context.loop().elapsedMs() - next.sinceMs() > MAX_WAIT_MS) {
                next.answer().completeExceptionally(overloaded());
            } else {
                round.add(next);
                bytes += next.request().credits().length;
            }
        }
        return round;
    }

    private CompletableFuture<List<Judged>> judgeAndLog(List<Store> requests) {
        if (context.diskLow()) {
            throw new Refusal(Refusal.Code.OVERLOADED, "the disk of node " + context.node() + " is nearly full");
        }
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
                                        .map(request -> Credit.unpack(request.credits()))
                                        .toList()))
                .thenCompose(judged -> {
                    List<CreditKeeper.Batch> batches = IntStream.range(0, requests.size())
                            .filter(i -> !judged.get(i).fresh().isEmpty())
                            .mapToObj(i -> new CreditKeeper.Batch(
                                    requests.get(i).author(),
                                    Credit.pack(judged.get(i).fresh())))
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

    private static Refusal overloaded() {
        return new Refusal(Refusal.Code.OVERLOADED, "too many credits are waiting; send these again");
    }
}
