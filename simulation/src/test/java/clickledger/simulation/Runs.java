package clickledger.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Runs many single-threaded simulations side by side, and names each one that fails. */
final class Runs {
    private static final int THREADS = Integer.getInteger(
            "simulation.threads", Math.min(16, Runtime.getRuntime().availableProcessors()));
    private static final int FAILURES_SHOWN = 20;
    private static final int LINE_CHARS = 3000;

    private Runs() {}

    static <C, R> List<R> all(List<C> cases, Function<C, String> name, Function<C, R> run) {
        List<Future<R>> runs;
        try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
            runs = cases.stream()
                    .map(one -> threads.submit(() -> run.apply(one)))
                    .toList();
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
