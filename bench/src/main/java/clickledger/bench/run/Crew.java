package clickledger.bench.run;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;

/** Threads that work side by side, and report their failures to one place. */
final class Crew {
    private final Consumer<Throwable> onFailure;
    private final List<Thread> threads = new ArrayList<>();

    Crew(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
    }

    void start(String name, Runnable work) {
        threads.add(Thread.ofPlatform()
                .name("load-" + name)
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> onFailure.accept(failure))
                .start(work));
    }

    void start(String name, Origin origin, Runnable work) {
        start(name + origin.zone(), () -> {
            origin.enter().run();
            work.run();
        });
    }

    void join() {
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the run was interrupted");
        }
    }
}
