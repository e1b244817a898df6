package clickledger.simulation.world;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** One machine: its process can crash or pause, its disk can be emptied, and its clock can be wrong. */
public final class Node {
    /** Unwinds the task during which its node crashed. */
    static final class Crash extends Error {
        Crash() {
            super("crash", null, false, false);
        }
    }

    private final int id;
    private final Scheduler scheduler;
    private final List<Member> members = new ArrayList<>();
    private final List<Runnable> deferred = new ArrayList<>();
    private Predicate<String> crashesAt = _ -> false;
    private boolean up;
    private boolean paused;
    private boolean diskLow;
    private long skewMs;

    Node(int id, Scheduler scheduler) {
        this.id = id;
        this.scheduler = scheduler;
    }

    public int id() {
        return id;
    }

    public boolean running() {
        return up && !paused;
    }

    public void start() {
        if (!up) {
            scheduler.trace(() -> "node " + id + " starts");
            up = true;
            members.forEach(Member::open);
        }
    }

    public void crash() {
        scheduler.trace(() -> "node " + id + " crashes");
        up = false;
        paused = false;
        deferred.clear();
        members.forEach(Member::stop);
    }

    /** The test is asked before and after every durable step: a file, a checkpoint, a proposal or a message. */
    public void crashWhen(Predicate<String> atStep) {
        crashesAt = atStep;
    }

    public void pause() {
        scheduler.trace(() -> "node " + id + " pauses");
        paused = up;
    }

    public void resume() {
        paused = false;
        deferred.forEach(task -> scheduler.after(0, () -> run(task)));
        deferred.clear();
    }

    public void emptyDisk() {
        crash();
        scheduler.trace(() -> "node " + id + " loses its disk");
        members.forEach(Member::emptyDisk);
    }

    /** False from the loss of its disk until all its replicas have caught up. */
    public boolean sound() {
        return members.stream().allMatch(Member::sound);
    }

    public void skewClock(long byMs) {
        scheduler.trace(() -> "node " + id + " has a clock that is off by " + byMs + " ms");
        skewMs = byMs;
    }

    public void setDiskLow(boolean low) {
        diskLow = low;
    }

    boolean up() {
        return up;
    }

    boolean diskLow() {
        return diskLow;
    }

    long skewMs() {
        return skewMs;
    }

    void host(Member member) {
        members.add(member);
    }

    void run(Runnable task) {
        if (paused) {
            deferred.add(task);
        } else {
            task.run();
        }
    }

    void step(String step) {
        scheduler.trace(() -> "node " + id + " " + step);
        if (crashesAt.test(step)) {
            crash();
            throw new Crash();
        }
    }
}
