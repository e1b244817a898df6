package clickledger.core.replica;

/**
 * Work that a leader does until its term ends, or the work itself does. From then on its timers don't run. Use it on the
 * loop.
 */
public final class TermScope {
    private final Loop loop;
    private boolean ended;

    public TermScope(Loop loop) {
        this.loop = loop;
    }

    public void execute(Runnable task) {
        loop.execute(unlessEnded(task));
    }

    public void schedule(long delayMs, Runnable task) {
        loop.schedule(delayMs, unlessEnded(task));
    }

    public void end() {
        ended = true;
    }

    public boolean hasEnded() {
        return ended;
    }

    /** Breaks off a chain of calls. */
    public void requireOpen() {
        if (ended) {
            throw new Refusal(Refusal.Code.NOT_LEADER, "this replica no longer does that work");
        }
    }

    private Runnable unlessEnded(Runnable task) {
        return () -> {
            if (!ended) {
                task.run();
            }
        };
    }
}
