package clickledger.cluster.aside;

import clickledger.cluster.aside.MissingRows.Lost;
import clickledger.cluster.aside.SetAside.Resent;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Steps;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.clicks.resend.RescuedAttempts;
import clickledger.core.clicks.resend.RescuedVerdicts;
import clickledger.core.clicks.resend.ResendStories;
import clickledger.core.clicks.resend.ResendStories.Row;
import clickledger.core.credits.CreditRequests;
import clickledger.core.credits.CreditRequests.Outcomes;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Done;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sends what a shard lacks of some dropped histories, as if they were one. A replica may leave one history in several folders, none of which
 * has all rows of an id. It runs on the node's loop.
 */
final class Resending {
    private static final Resent LEFT_OUT = new Resent(0, 0, 0, 1);

    /** A span that the first reading could read, and what it noted. */
    private record Noted(Lost span, BitSet continued) {}

    private final NodeLoop loop;
    private final OrphanScanner.Leader leader;
    private final boolean onlyCompares;
    private final List<Lost> spans;
    private final LostStories stories;
    private final DoubtfulRows doubtful = new DoubtfulRows();
    private Resent resent = Resent.NONE;
    private boolean hasSentOthers;
    private OptionalLong lastStampMs = OptionalLong.empty();

    /** @param onlyCompares see {@link ResendStories} */
    Resending(
            NodeLoop loop,
            OrphanScanner.Leader leader,
            Collection<MissingRows> histories,
            long memoryBytes,
            boolean onlyCompares) {
        this.onlyCompares = onlyCompares;
        this.loop = loop;
        this.leader = leader;
        // In this order a row's copies in other folders follow soon, so that its id is not held for long.
        spans = histories.stream()
                .flatMap(MissingRows::lost)
                .sorted(Comparator.comparingLong(Lost::firstPosition))
                .toList();
        stories = new LostStories(spans.stream().mapToLong(Lost::rows).sum(), memoryBytes);
    }

    /** What {@link #run} has done so far. */
    Resent resent() {
        return resent;
    }

    /** Of the shard's last answer about attempts or verdicts. */
    OptionalLong lastStampMs() {
        return lastStampMs;
    }

    DoubtfulRows doubtful() {
        return doubtful;
    }

    /** An id's attempts and verdicts go in one request, since the shard judges them together. Other requests go in their order. */
    CompletableFuture<?> run() {
        Deque<Noted> noted = new ArrayDeque<>();
        return Steps.drain(
                        new ArrayDeque<>(spans.reversed()),
                        span -> span.owner()
                                .read(() ->
                                        stories.continued(rowsOf(span.requests().read())))
                                .thenAccept(continued ->
                                        continued.ifPresent(places -> noted.addFirst(new Noted(span, places)))))
                .thenCompose(_ -> Steps.repeat(stories::needsReading, () -> readAndSend(List.copyOf(noted))))
                .thenRun(() -> resent = resent.plus(new Resent(0, stories.needlessRows(), 0, 0)));
    }

    private CompletableFuture<?> readAndSend(List<Noted> noted) {
        return Steps.drain(
                        new ArrayDeque<>(
                                IntStream.range(0, noted.size()).boxed().toList()),
                        number -> send(
                                number,
                                noted.get(number).span(),
                                noted.get(number).continued()))
                .thenCompose(_ -> loop.blocking(stories::rest))
                .thenCompose(rest -> {
                    hasSentOthers = true;
                    return send(rest);
                });
    }

    private static List<Row> rowsOf(List<Request<?>> requests) {
        return requests.stream()
                .flatMap(request -> ResendStories.rowsOf(request).stream())
                .toList();
    }

    private CompletableFuture<?> send(int number, Lost span, BitSet continued) {
        record Read(List<Request<?>> requests, LostStories.Lot complete) {}
        return span.owner()
                .read(() -> {
                    List<Request<?>> requests = span.requests().read();
                    return new Read(requests, stories.add(number, rowsOf(requests), continued));
                })
                .thenCompose(read -> read.isEmpty()
                        ? Steps.done()
                        : send(read.get().complete())
                                .thenCompose(_ ->
                                        Steps.drain(new ArrayDeque<>(read.get().requests()), this::sendOther)));
    }

    private CompletableFuture<?> sendOther(Request<?> request) {
        if (onlyCompares || hasSentOthers || request instanceof RescuedAttempts || request instanceof RescuedVerdicts) {
            return Steps.done();
        }
        return leader.ask(request).thenAccept(answer -> {
            if (request instanceof CreditRequests.Store credits && answer instanceof Outcomes outcomes) {
                resent = resent.plus(
                        new Resent(credits.count() - outcomes.notAccepted().size(), 0, 0, 0));
                outcomes.notAccepted().forEach(credit -> resent = resent.plus(outcome(credit)));
            } else if (request instanceof BudgetRequests.Store changes
                    && answer instanceof BudgetRequests.Outcomes(List<BudgetRequests.NotAccepted> others, long _)) {
                long known = others.stream()
                        .filter(other -> other.conflict() == null)
                        .count();
                resent = resent.plus(
                        new Resent(changes.unpack().size() - others.size(), known, 0, others.size() - known));
            } else {
                resent = resent.plus(new Resent(1, 0, 0, 0));
            }
        });
    }

    private CompletableFuture<Done> send(LostStories.Lot lot) {
        resent =
                resent.plus(new Resent(0, 0, 0, lot.rulesVoids() + lot.tooLong().size()));
        lot.tooLong().forEach(row -> doubtful.add(row.lost()));
        return Steps.drain(
                new ArrayDeque<>(lot.batches()),
                rows -> leader.ask(new ResendStories(rows, onlyCompares)).thenAccept(stored -> {
                    lastStampMs = OptionalLong.of(stored.stampMs());
                    for (int row = 0; row < rows.size(); row++) {
                        resent = resent.plus(outcome(stored, row));
                        if (stored.status(row) == ItemStatus.AMBIGUOUS) {
                            doubtful.add(rows.get(row).lost());
                        }
                    }
                }));
    }

    private static Resent outcome(CreditRequests.NotAccepted credit) {
        return switch (credit.outcome()) {
            case DUPLICATE -> new Resent(0, 1, 0, 0);
            case CONFLICT -> LEFT_OUT;
            case IN_FUTURE, PERIOD_FULL, UNKNOWN ->
                throw new Refusal(Refusal.Code.CONFLICT, "a credit is not entered: " + credit.detail());
        };
    }

    private static Resent outcome(Stored stored, int row) {
        return switch (stored.status(row)) {
            case ACCEPTED, PENDING, RETRACTED -> new Resent(1, 0, 0, 0);
            case DUPLICATE, UNMATCHED -> new Resent(0, 1, 0, 0);
            case TOO_OLD -> new Resent(0, 0, 1, 0);
            case OTHER_TIME, OTHER_ADVERTISER, AMBIGUOUS, NO_VOID, TOO_MANY_WAITING -> LEFT_OUT;
            case IN_FUTURE -> throw new Refusal(Refusal.Code.CONFLICT, "the cluster time has yet to reach its clicks");
            case EARLY -> throw new Refusal(Refusal.Code.CONFLICT, stored.whyEarly(row));
        };
    }
}
