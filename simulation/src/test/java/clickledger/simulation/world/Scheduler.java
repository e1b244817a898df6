package clickledger.simulation.world;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The simulation's one thread, its time and its sources of chance. */
public final class Scheduler {
    private static final int MAX_EVENTS_PER_MS = 200_000;
    private static final boolean TRACE = Boolean.getBoolean("simulation.trace");

    private final Agenda agenda = new Agenda();
    private final long seed;
    private final SplittableRandom random;
    private final Map<String, PartDice> dice = new HashMap<>();
    private Set<Invariant> demanded = EnumSet.allOf(Invariant.class);
    private long scheduled;
    private int eventsThisMs;
    private Violation violation;

    public Scheduler(long seed) {
        this.seed = seed;
        random = new SplittableRandom(seed);
    }

    /** The stream of a part that tests share, such as a link or the readers. The same name gives the same stream. */
    public PartDice dice(String part) {
        return dice.computeIfAbsent(part, _ -> new PartDice(seed, part));
    }

    /** The stream of the test's own script, and of the cluster that it sets up. Everything else has its {@link #dice}. */
    public SplittableRandom random() {
        return random;
    }

    /** Draws from the script's stream. */
    public boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    public long nowMs() {
        return agenda.nowMs();
    }

    /** Equal for two runs that took the same course. */
    public long fingerprint() {
        return scheduled * 31 + nowMs();
    }

    public void after(long delayMs, Runnable task) {
        scheduled++;
        agenda.add(Math.max(0, delayMs), task);
    }

    public void runFor(long durationMs) {
        runUntil(() -> false, durationMs);
    }

    /** Returns whether the condition came true in time. */
    public boolean runUntil(BooleanSupplier condition, long timeoutMs) {
        long deadlineMs = nowMs() + timeoutMs;
        while (violation == null && !condition.getAsBoolean()) {
            long beforeMs = nowMs();
            Runnable task = agenda.next(deadlineMs);
            if (task == null) {
                return false;
            }
            eventsThisMs = nowMs() == beforeMs ? eventsThisMs + 1 : 0;
            check(eventsThisMs < MAX_EVENTS_PER_MS, Invariant.LIVE_AFTER_HEALING, () -> "a loop spins");
            try {
                task.run();
            } catch (SimulatedNode.Crash _) {
                // The node has stopped its replicas already.
            }
        }
        if (violation != null) {
            throw violation;
        }
        return true;
    }

    /** Also remembers the violation, because a future's callback would swallow it. */
    public Violation fail(Invariant invariant, String detail, Throwable cause) {
        if (violation == null) {
            violation = new Violation(invariant, detail + " (at " + nowMs() + " ms)", cause);
        }
        return violation;
    }

    boolean demands(Invariant invariant) {
        return demanded.contains(invariant);
    }

    /** For a schedule whose faults go past what the product promises to survive. */
    public void demandOnly(Set<Invariant> invariants) {
        demanded = invariants;
    }

    public void check(boolean holds, Invariant invariant, Supplier<String> detail) {
        if (!holds && demanded.contains(invariant)) {
            throw fail(invariant, detail.get(), null);
        }
    }

    public void trace(Supplier<String> line) {
        if (TRACE) {
            System.out.printf("%7d %s%n", nowMs(), line.get());
        }
    }
}
