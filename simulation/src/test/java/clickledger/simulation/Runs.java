package clickledger.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Runs many single-threaded simulations side by side, and names each one that fails. */
final class Runs {
    /** Tests run side by side too, so all share one pool. */
    private static final ExecutorService THREADS = Executors.newFixedThreadPool(
            Integer.getInteger(
                    "simulation.threads", Math.min(32, Runtime.getRuntime().availableProcessors())),
            Thread.ofPlatform().name("simulation-", 1).daemon().factory());

    private static final int FAILURES_SHOWN = 20;
    private static final int LINE_CHARS = 3000;

    private Runs() {}

    static <C, R> List<R> all(List<C> cases, Function<C, String> name, Function<C, R> run) {
        List<Future<R>> runs;
        try {
            runs = THREADS.invokeAll(
                    cases.stream().<Callable<R>>map(one -> () -> run.apply(one)).toList());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
        List<String> failures = new ArrayList<>();
        Throwable first = null;
        for (int i = 0; i < runs.size(); i++) {
            if (runs.get(i).state() == Future.State.FAILED) {
                Throwable failure = runs.get(i).exceptionNow();
                first = first == null ? failure : first;
                String line = name.apply(cases.get(i)) + "  " + failure.getMessage() + "  " + failure.getCause();
                failures.add(
                        line.substring(0, Math.min(line.length(), LINE_CHARS)).replace('\n', ' '));
            }
        }
        if (first != null) {
            String shown =
                    String.join("\n", failures.stream().limit(FAILURES_SHOWN).toList());
            throw new AssertionError(failures.size() + " of " + cases.size() + " runs failed:\n" + shown, first);
        }
        return runs.stream().map(Future::resultNow).toList();
    }
}
