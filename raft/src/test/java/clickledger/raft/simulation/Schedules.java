package clickledger.raft.simulation;

import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Runs the schedules of consecutive seeds, and fails with the lowest seed that fails. */
final class Schedules {
    final LongAdder elections = new LongAdder();
    final LongAdder commits = new LongAdder();
    final LongAdder reads = new LongAdder();

    private final boolean putsBack;
    private final boolean checksManners;
    private final Consumer<Object> trace;
    private volatile long end;
    private AssertionError failure;

    Schedules(boolean putsBack, boolean checksManners, Consumer<Object> trace) {
        this.checksManners = checksManners;
        this.trace = trace;
        this.putsBack = putsBack;
    }

    void run(long firstSeed, long count, int threads) throws InterruptedException, ExecutionException {
        AtomicLong next = new AtomicLong(firstSeed);
        end = firstSeed + count;
        Callable<Void> worker = () -> {
            for (long seed = next.getAndIncrement(); seed < end; seed = next.getAndIncrement()) {
                run(seed);
            }
            return null;
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(
                threads, Thread.ofPlatform().name("schedules-", 0).factory())) {
            for (Future<Void> done : pool.invokeAll(Collections.nCopies(threads, worker))) {
                done.get();
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    private void run(long seed) {
        Simulation simulation = new Simulation(seed, putsBack, checksManners, trace);
        try {
            simulation.run();
        } catch (AssertionError | RuntimeException e) {
            failed(seed, e);
        }
        elections.add(simulation.safety.elections());
        commits.add(simulation.safety.committed().entries().size());
        reads.add(simulation.clients.answeredReads());
    }

    private synchronized void failed(long seed, Throwable cause) {
        if (seed < end) {
            end = seed;
            failure = new AssertionError("seed " + seed + ": " + cause.getMessage(), cause);
        }
    }
}
