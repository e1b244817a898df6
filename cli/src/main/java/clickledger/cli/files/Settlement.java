package clickledger.cli.files;

import clickledger.cli.api.Output;
import clickledger.cli.api.Progress;
import clickledger.client.Outcome;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the outcomes of an {@link Upload}'s rows, and shows progress. It reports each bad row by file and line, in the order of the
 * lines, unless it waits for rows far below.
 */
final class Settlement<T> {
    record Sent<T>(
            Path file,
            long line,
            @Nullable T item,
            @Nullable String currencyColumn,
            CompletableFuture<Outcome> outcome) {
        static <T> Sent<T> bad(Path file, long line, String problem) {
            return new Sent<>(file, line, null, null, CompletableFuture.completedFuture(Upload.invalid(problem)));
        }

        /** The cluster knows the currency only by the name that it was sent under. */
        String inItsOwnTerms(String problem) {
            return currencyColumn == null || !problem.startsWith("currency is ")
                    ? problem
                    : currencyColumn + problem.substring("currency".length()) + InputRow.HOW_TO_STATE_CURRENCY;
        }
    }

    private static final int MAX_UNSETTLED = 50_000;
    private static final int ROWS_A_PROGRESS = 100;

    private final Upload.Kind<T> kind;
    private final Output output;
    private final Progress progress;
    private final Supplier<String> position;
    private final Deque<Sent<T>> unsettled = new ArrayDeque<>();

    private final Deque<Chunk<T>> unsettledChunks = new ArrayDeque<>();

    /** Failures that a row below may yet explain. */
    private final Deque<Sent<T>> doubtful = new ArrayDeque<>();

    private final Map<Outcome.Status, Long> counts = new EnumMap<>(Outcome.Status.class);
    private long rows;
    private long reported;

    /** {@code position} says how far the reading has got. */
    Settlement(Upload.Kind<T> kind, Output output, Supplier<String> position) {
        this.kind = kind;
        this.output = output;
        this.position = position;
        progress = output.progressOf("rows");
    }

    void add(Chunk<T> sent) {
        rows += sent.size();
        unsettledChunks.add(sent);
        settle(MAX_UNSETTLED);
    }

    void add(Sent<T> sent) {
        rows++;
        unsettled.add(sent);
        settle(MAX_UNSETTLED);
    }

    void awaitAll() {
        settle(0);
    }

    /** Takes the outcomes that have come, and waits for more until no more than so many are left. */
    private void settle(int leave) {
        while (!unsettledChunks.isEmpty()
                && (rows - reported > leave
                        || leave == 0
                        || unsettledChunks.getFirst().isDone())) {
            unsettledChunks.removeFirst().forEach(this::report);
        }
        while (doubtful.size() > leave) {
            report(doubtful.removeFirst());
        }
        while (unsettled.size() > leave || (!unsettled.isEmpty() && isKnown(unsettled.getFirst()))) {
            Sent<T> sent = unsettled.removeFirst();
            if (kind.mayBeRepeat(sent.outcome().join())) {
                doubtful.add(sent);
            } else {
                report(sent);
            }
            while (doubtful.size() > leave) {
                report(doubtful.removeFirst());
            }
        }
    }

    private void report(Sent<T> sent) {
        Outcome outcome = sent.outcome().join();
        if (sent.item() != null && kind.mayBeRepeat(outcome) && kind.isRepeat(sent.item())) {
            outcome = Upload.DUPLICATE;
        }
        if (sent.item() != null) {
            outcome = kind.settle(sent.item(), outcome);
        }
        counts.merge(outcome.status(), 1L, Long::sum);
        if (!outcome.confirmed() || outcome.status() == Outcome.Status.PENDING) {
            String problem = outcome.detail() == null ? String.valueOf(outcome.code()) : outcome.detail();
            tell(sent.file(), sent.line(), sent.inItsOwnTerms(problem));
        }
        if (++reported % ROWS_A_PROGRESS == 0) {
            progress.add(ROWS_A_PROGRESS, position.get() + ", " + count(Outcome.Status.REJECTED) + " bad");
        }
    }

    void tell(Path file, long line, String text) {
        output.progress("%s:%d: %s", file, line, text.replaceAll("[\\p{Cc}\\p{Cf}]", "?"));
    }

    private boolean isKnown(Sent<T> sent) {
        return sent.outcome().isDone() && !kind.mayBeRepeat(sent.outcome().join());
    }

    private long count(Outcome.Status status) {
        return counts.getOrDefault(status, 0L);
    }

    Upload.Summary summary() {
        return new Upload.Summary(
                rows,
                count(Outcome.Status.ACCEPTED),
                count(Outcome.Status.DUPLICATE),
                count(Outcome.Status.PENDING),
                count(Outcome.Status.REJECTED),
                count(Outcome.Status.RETRY));
    }
}
