package clickledger.cluster.aside;

import clickledger.cluster.aside.SetAside.Resent;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Steps;
import clickledger.core.clicks.RescuedAttempts;
import clickledger.core.clicks.RescuedVerdicts;
import clickledger.core.clicks.Stored;
import clickledger.core.credits.CreditRequests;
import clickledger.core.credits.CreditRequests.Outcomes;
import clickledger.core.fraud.Rule;
import clickledger.core.model.Attempt;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.OrphanScanner.Presence;
import clickledger.core.replica.OrphanScanner.Span;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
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

    /** Voids that the shard could not place. Their clicks may be further on in the history. */
    private final Deque<RescuedVerdicts> tryLast = new ArrayDeque<>();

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

    /** In their order, since the first attempt of an id is its click. */
    CompletableFuture<?> resend() {
        return Steps.drain(
                        new ArrayDeque<>(spans),
                        span -> read(() -> history.requests(span.source().read(), span.committed()))
                                .thenCompose(requests ->
                                        Steps.drain(new ArrayDeque<>(requests.orElse(List.of())), this::send)))
                .thenCompose(_ -> Steps.drain(tryLast, voids -> send(voids, true)));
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

    private CompletableFuture<?> send(Request<?> request) {
        if (request instanceof RescuedAttempts attempts) {
            return send(attempts);
        }
        if (request instanceof RescuedVerdicts verdicts) {
            return send(verdicts, false);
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

    private CompletableFuture<?> send(RescuedAttempts all) {
        List<Attempt> attempts = all.toAttempts();
        List<Attempt> rows = new ArrayList<>();
        LongStream.Builder stampsMs = LongStream.builder();
        for (int row = 0; row < attempts.size(); row++) {
            if (doubtful.hasAttemptOf(attempts.get(row).clickId())) {
                // It may repeat that attempt, which the shard knows nothing of.
                resent = resent.plus(LEFT_OUT);
                doubtful.add(attempts.get(row));
            } else {
                rows.add(attempts.get(row));
                stampsMs.add(all.stampsMs()[row]);
            }
        }
        if (rows.isEmpty()) {
            return Steps.done();
        }
        return leader.ask(RescuedAttempts.of(rows, stampsMs.build().toArray(), all.committed()))
                .thenAccept(stored -> {
                    for (int row = 0; row < rows.size(); row++) {
                        resent = resent.plus(outcome(stored, row));
                        if (stored.status(row) == ItemStatus.AMBIGUOUS) {
                            doubtful.add(rows.get(row));
                        }
                    }
                });
    }

    private CompletableFuture<?> send(RescuedVerdicts all, boolean isLastTry) {
        List<RescuedVerdicts.Row> rows = new ArrayList<>();
        for (RescuedVerdicts.Row row : all.rows()) {
            if (row.isVoid() && Rule.idOf(row.verdict().author()) != null) {
                // The rule may be lost or retracted, and then nothing would withdraw its void.
                resent = resent.plus(LEFT_OUT);
            } else if (row.isVoid() && doubtful.hasAttemptOf(row.verdict().clickId())) {
                // It may be meant for that attempt, and would take the id's other click.
                resent = resent.plus(LEFT_OUT);
                doubtful.add(row.verdict());
            } else {
                rows.add(row);
            }
        }
        return leader.ask(new RescuedVerdicts(rows, all.committed())).thenAccept(stored -> {
            List<RescuedVerdicts.Row> unplaced = new ArrayList<>();
            for (int row = 0; row < rows.size(); row++) {
                if (stored.status(row) != ItemStatus.AMBIGUOUS) {
                    resent = resent.plus(outcome(stored, row));
                } else if (isLastTry) {
                    resent = resent.plus(LEFT_OUT);
                    doubtful.add(rows.get(row).verdict());
                } else {
                    unplaced.add(rows.get(row));
                }
            }
            if (!unplaced.isEmpty()) {
                tryLast.add(new RescuedVerdicts(unplaced, all.committed()));
            }
        });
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
