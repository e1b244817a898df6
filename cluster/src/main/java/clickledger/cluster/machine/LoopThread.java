package clickledger.cluster.machine;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayDeque;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A thread that runs the tasks which it gives to a {@link SocketLoop} itself, as soon as its own step has ended. Waking that
 * loop's thread would cost more than most tasks do. Only threads of ordinary priority are such, since they hold the loop meanwhile.
 */
public final class LoopThread extends FastThreadLocalThread {
    private static final long LONGEST_HELP_NS = 2 * Brevity.BRIEF_NS;

    /** The loops that it has given tasks, and has not woken. */
    private final ArrayDeque<SocketLoop> owed = new ArrayDeque<>(4);

    private boolean inStep;

    public LoopThread(String name, Runnable work) {
        super(work, name);
        setDaemon(true);
    }

    /** A thread inherits the priority of the one that starts it, so only such a thread starts another. Others get a plain one. */
    static ThreadFactory factory(String name) {
        AtomicInteger numbers = new AtomicInteger();
        return work -> {
            String numbered = name + "-" + numbers.getAndIncrement();
            return Thread.currentThread() instanceof LoopThread
                    ? new LoopThread(numbered, work)
                    : Thread.ofPlatform().name(numbered).daemon().unstarted(work);
        };
    }

    /** Runs the step, and then what it gave to socket loops, for which it must not wait. Any other kind of thread wakes them. */
    public static void runAndHelp(Runnable step) {
        if (Thread.currentThread() instanceof LoopThread thread && !thread.inStep) {
            thread.inStep = true;
            try {
                step.run();
            } finally {
                thread.help();
                thread.inStep = false;
            }
        } else {
            step.run();
        }
    }

    /** Whether the calling thread will see to the loop's tasks. */
    static boolean takesOn(SocketLoop loop) {
        if (Thread.currentThread() instanceof LoopThread thread && thread.inStep) {
            return thread.owed.contains(loop) || thread.owed.add(loop);
        }
        return false;
    }

    private void help() {
        long startNs = System.nanoTime();
        for (SocketLoop loop = owed.poll(); loop != null; loop = owed.poll()) {
            if (System.nanoTime() - startNs < LONGEST_HELP_NS) {
                loop.takeTurnIfFree();
            } else {
                loop.wake();
            }
        }
    }
}
