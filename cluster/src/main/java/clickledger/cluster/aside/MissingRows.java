package clickledger.cluster.aside;

import clickledger.cluster.aside.SetAside.Resent;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Steps;
import clickledger.core.clicks.RescuedAttempts;
import clickledger.core.clicks.RescuedVerdicts;
import clickledger.core.clicks.ResendStories;
import clickledger.core.clicks.ResendStories.Row;
import clickledger.core.clicks.Stored;
import clickledger.core.credits.CreditRequests;
import clickledger.core.credits.CreditRequests.Outcomes;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Done;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.OrphanScanner.Presence;
import clickledger.core.replica.OrphanScanner.Span;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What its shard lacks of a dropped history, which for a click shard is the end. It runs on the node's loop. */
final class MissingRows {
    /** So many spans in a row don't end alike by chance, even on a manual clock that stands still. */
    private static final int CONCLUSIVE_ENDS = 4;

    private static final int MAX_TOLD_BY_HAND = 20;

    private static final Resent LEFT_OUT = new Resent(0, 0, 0, 1);

    private record Missing(
            Source<Span> source,
            long rows,
            boolean committed,
            @Nullable String byHand) {}

    private final NodeLoop loop;
    private final DroppedHistory history;
    private final OrphanScanner.Leader leader;
    private final Deque<Missing> spans = new ArrayDeque<>();

    /** Those before {@link #spans} that the shard seems to have. */
    private final Deque<Missing> alike = new ArrayDeque<>();

    private final List<Span> undoing = new ArrayList<>();
    private final DoubtfulRows doubtful = new DoubtfulRows();

    private boolean isAtLastSpan = true;
    private boolean hasFoundAll;
    private @Nullable String unread;
    private Resent resent = Resent.NONE;

    private MissingRows(NodeLoop loop, DroppedHistory history, OrphanScanner.Leader leader) {
        this.loop = loop;
        this.history = history;
        this.leader = leader;
    }

    /** Goes back to the last span that the shard has. Unless history was lost, that takes a few questions. */
    static CompletableFuture<MissingRows> find(NodeLoop loop, DroppedHistory history, OrphanScanner.Leader leader) {
        MissingRows missing = new MissingRows(loop, history, leader);
        return Steps.repeat(() -> !missing.hasFoundAll, missing::stepBack).thenApply(_ -> missing);
    }

    DroppedHistory history() {
        return history;
    }

    /** The shard may have the first rows of the first span, and any that a sender has repeated. */
    long rows() {
        return spans.stream().mapToLong(Missing::rows).sum();
    }

    /** Whether it shows that the shard has lost history. */
    boolean hasCommittedRows() {
        return spans.stream().anyMatch(Missing::committed);
    }

    /** Why a part of the history was passed over, if one was. */
    @Nullable
    String unread() {
        return unread;
    }

    /** What only an operator can make again, in order; or null. */
    @Nullable
    String byHand() {
        List<String> steps = spans.stream()
                .map(Missing::byHand)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        if (steps.size() > MAX_TOLD_BY_HAND) {
            return String.join("; ", steps.subList(0, MAX_TOLD_BY_HAND)) + "; and " + (steps.size() - MAX_TOLD_BY_HAND)
                    + " more, which the next resend lists";
        }
        return steps.isEmpty() ? null : String.join("; ", steps);
    }

    /** What {@link #resend} has done so far. */
    Resent resent() {
        return resent;
    }

    DoubtfulRows doubtful() {
        return doubtful;
    }

    /** An id's attempts and verdicts go in one request, since the shard judges them together. Other requests go in their order. */
    CompletableFuture<?> resend() {
        LostStories stories = new LostStories(rows());
        Deque<Supplier<CompletableFuture<?>>> sendings = new ArrayDeque<>();
        return Steps.drain(
                        new ArrayDeque<>(spans.reversed()),
                        span -> read(() -> stories.continued(rowsOf(requestsOf(span))))
                                .thenAccept(continued -> continued.ifPresent(
                                        places -> sendings.addFirst(() -> send(span, places, stories)))))
                .thenCompose(_ -> Steps.drain(sendings, Supplier::get))
                .thenCompose(_ -> {
                    resent = resent.plus(new Resent(0, stories.enclosedRetries(), 0, 0));
                    return loop.blocking(stories::rest).thenCompose(this::send);
                });
    }

    private List<Request<?>> requestsOf(Missing span) throws IOException {
        return history.requests(span.source().read(), span.committed());
    }

    private static List<Row> rowsOf(List<Request<?>> requests) {
        return requests.stream()
                .flatMap(request -> ResendStories.rowsOf(request).stream())
                .toList();
    }

    private CompletableFuture<?> send(Missing span, BitSet continued, LostStories stories) {
        record Read(List<Request<?>> requests, LostStories.Lot complete) {}
        return read(() -> {
                    List<Request<?>> requests = requestsOf(span);
                    return new Read(requests, stories.add(rowsOf(requests), continued));
                })
                .thenCompose(read -> read.isEmpty()
                        ? Steps.done()
                        : send(read.get().complete())
                                .thenCompose(_ ->
                                        Steps.drain(new ArrayDeque<>(read.get().requests()), this::sendOther)));
    }

    private CompletableFuture<?> stepBack() {
        return read(history::previous).thenCompose(read -> {
            hasFoundAll = read.isPresent() && read.get().isEmpty();
            return read.flatMap(previous -> previous)
                    .map(this::compare)
                    .orElseGet(() -> CompletableFuture.completedFuture(null));
        });
    }

    private <T> CompletableFuture<Optional<T>> read(Callable<T> part) {
        return loop.blocking(() -> Optional.of(part.call())).exceptionally(failure -> {
            unread = Refusal.of(failure).getMessage();
            return Optional.empty();
        });
    }

    private CompletableFuture<Void> compare(DroppedHistory.Found found) {
        Span span = found.span();
        boolean committed = span.isCommitted() || (!isAtLastSpan && history.isOneLog() && span.isProvenByLaterSpans());
        Missing missing = new Missing(found.source(), span.rows(), committed, span.byHand(undoing));
        isAtLastSpan = false;
        if (span.rows() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        return span.findIn(leader).thenAccept(presence -> {
            if (presence == Presence.NOTHING_TO_UNDO) {
                undoing.add(span);
                return;
            }
            if (presence == Presence.SAME_HERE) {
                return;
            }
            if (presence == Presence.FORGOTTEN && alike.isEmpty()) {
                // That shows no loss, and such rows are too old to change a bill.
                spans.addFirst(new Missing(missing.source(), missing.rows(), false, null));
            }
            if (presence == Presence.SAME_ROWS || presence == Presence.FORGOTTEN) {
                hasFoundAll = true;
                return;
            }
            alike.addFirst(missing);
            if (presence == Presence.SAME_END) {
                // Damage may hide that the entries before these were replaced.
                hasFoundAll = (alike.size() == CONCLUSIVE_ENDS && !history.mayMixHistories()) || history.hasDamage();
            } else {
                alike.reversed().forEach(spans::addFirst);
                alike.clear();
            }
        });
    }

    private CompletableFuture<?> sendOther(Request<?> request) {
        if (request instanceof RescuedAttempts || request instanceof RescuedVerdicts) {
            return Steps.done();
        }
        return leader.ask(request).thenAccept(answer -> {
            if (request instanceof CreditRequests.Store credits && answer instanceof Outcomes outcomes) {
                resent = resent.plus(
                        new Resent(credits.count() - outcomes.notAccepted().size(), 0, 0, 0));
                outcomes.notAccepted().forEach(credit -> resent = resent.plus(outcome(credit)));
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
                rows -> leader.ask(new ResendStories(rows)).thenAccept(stored -> {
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
