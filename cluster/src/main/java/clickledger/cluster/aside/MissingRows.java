package clickledger.cluster.aside;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Steps;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What its shard lacks of a dropped history, which for a click shard is the end. It runs on the node's loop. */
final class MissingRows {
    /** So many spans in a row don't end alike by chance, even on a manual clock that stands still. */
    private static final int CONCLUSIVE_ENDS = 4;

    private static final int MAX_TOLD_BY_HAND = 20;

    /** A span that the shard lacks. */
    record Lost(long firstPosition, long rows, Source<List<Request<?>>> requests, MissingRows owner) {}

    private record Missing(
            Source<Span> source,
            long firstPosition,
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

    /** How many more spans must be passed before a later one shows that they were committed. */
    private int unproven = Integer.MAX_VALUE;

    private boolean hasFoundAll;
    private @Nullable String unread;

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

    Stream<Lost> lost() {
        return spans.stream()
                .map(span -> new Lost(
                        span.firstPosition(),
                        span.rows(),
                        () -> history.requests(span.source().read(), span.committed()),
                        this));
    }

    long firstPosition() {
        return spans.isEmpty() ? 0 : spans.getFirst().firstPosition();
    }

    private CompletableFuture<?> stepBack() {
        return read(history::previous).thenCompose(read -> {
            hasFoundAll = read.isPresent() && read.get().isEmpty();
            return read.flatMap(previous -> previous)
                    .map(this::compare)
                    .orElseGet(() -> CompletableFuture.completedFuture(null));
        });
    }

    /** Nothing if that part of the history fails, which {@link #unread} then tells. */
    <T> CompletableFuture<Optional<T>> read(Callable<T> part) {
        return loop.blocking(() -> Optional.of(part.call())).exceptionally(failure -> {
            unread = Refusal.of(failure).getMessage();
            return Optional.empty();
        });
    }

    private CompletableFuture<Void> compare(DroppedHistory.Found found) {
        Span span = found.span();
        boolean committed = span.isCommitted() || (unproven == 0 && history.isOneLog() && span.isProvenByLaterSpans());
        Missing missing =
                new Missing(found.source(), span.firstPosition(), span.rows(), committed, span.byHand(undoing));
        unproven = Math.clamp(unproven - 1L, 0, span.unprovenBefore());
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
                spans.addFirst(new Missing(missing.source(), missing.firstPosition(), missing.rows(), false, null));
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
}
