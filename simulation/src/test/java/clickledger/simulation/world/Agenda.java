package clickledger.simulation.world;

import java.util.Map;
import java.util.TreeMap;

/** Tasks by their time, and those of one millisecond in the order of their adding. Nearly all are near, and need no sorting. */
final class Agenda {
    /** Longer than the timeout of a call. */
    private static final int NEAR_MS = 1 << 15;

    /** One of a millisecond's tasks, which form a circle that is held by its last. */
    private static final class Link {
        final Runnable task;
        Link next = this;

        Link(Runnable task) {
            this.task = task;
        }

        Link behind(Link last) {
            if (last != null) {
                next = last.next;
                last.next = this;
            }
            return this;
        }
    }

    private final Link[] near = new Link[NEAR_MS];
    private final TreeMap<Long, Link> far = new TreeMap<>();
    private long nowMs;

    long nowMs() {
        return nowMs;
    }

    void add(long delayMs, Runnable task) {
        long atMs = nowMs + delayMs;
        if (delayMs < NEAR_MS) {
            near[slotOf(atMs)] = new Link(task).behind(near[slotOf(atMs)]);
        } else {
            far.compute(atMs, (_, last) -> new Link(task).behind(last));
        }
    }

    /** Moves the time on to the next task, and takes that out. If none is due by the deadline, it moves there and gives null. */
    Runnable next(long deadlineMs) {
        while (nowMs < deadlineMs && near[slotOf(nowMs)] == null) {
            nowMs++;
            if (!far.isEmpty() && far.firstKey() - nowMs < NEAR_MS) {
                Map.Entry<Long, Link> nearing = far.pollFirstEntry();
                near[slotOf(nearing.getKey())] = nearing.getValue();
            }
        }
        Link last = near[slotOf(nowMs)];
        if (last == null || nowMs > deadlineMs) {
            return null;
        }
        Link first = last.next;
        if (first == last) {
            near[slotOf(nowMs)] = null;
        } else {
            last.next = first.next;
        }
        return first.task;
    }

    private static int slotOf(long atMs) {
        return (int) atMs & (NEAR_MS - 1);
    }
}
