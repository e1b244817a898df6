package clickledger.core.sealing;

import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.TermScope;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs the steps of one seal, and knows at any time which are unfinished and why they last failed. */
final class SealWaits {
    private static final long FIRST_RETRY_MS = 20;
    private static final long LAST_RETRY_MS = 1000;

    private final Loop loop;
    private final TermScope term;
    private final SortedMap<String, String> problems = new TreeMap<>();

    SealWaits(Loop loop, TermScope term) {
        this.loop = loop;
        this.term = term;
    }

    /** Repeats a step until it succeeds. The future never fails; once the term has ended it never completes. */
    <T> CompletableFuture<T> until(String what, Supplier<CompletableFuture<T>> step) {
        CompletableFuture<T> done = new CompletableFuture<>();
        problems.put(what, "");
        attempt(what, step, done, FIRST_RETRY_MS);
        return done;
    }

    /** Whether this replica has stopped working on the seal, as when it is sealed or another leads. */
    boolean haveEnded() {
        return term.hasEnded();
    }

    List<String> describe() {
        List<String> lines = new ArrayList<>();
        problems.forEach((what, problem) -> lines.add(problem.isEmpty() ? what : what + " (" + problem + ")"));
        return lines;
    }

    private <T> void attempt(
            String what, Supplier<CompletableFuture<T>> step, CompletableFuture<T> done, long retryMs) {
        if (term.hasEnded()) {
            return;
        }
        loop.whenDone(CompletableFuture.completedFuture(what).thenCompose(_ -> step.get()), (result, failure) -> {
            if (failure != null) {
                problems.put(what, String.valueOf(Refusal.of(failure).getMessage()));
                term.schedule(retryMs, () -> attempt(what, step, done, Math.min(2 * retryMs, LAST_RETRY_MS)));
            } else if (!term.hasEnded()) {
                problems.remove(what);
                done.complete(result);
            }
        });
    }
}
