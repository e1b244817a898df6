package clickledger.cluster.machine;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The replicas' turns that a {@link SocketLoop}'s thread takes between its own. A guest is expected to be brief, but it may wait for a
 * disk, or hang. So it never holds the loop, and a thread that is away from its loop at two looks in a row is replaced. Safe for any
 * thread.
 */
final class Guests {
    private static final long LOOK_MS = 25;
    private static final long LONGEST_VISITS_NS = 2 * Brevity.BRIEF_NS;
    private static final long AT_HOME = 0;

    private final SocketLoop loop;
    private final Queue<Guest> waiting = new ConcurrentLinkedQueue<>();
    private final Brevity brevity = new Brevity();

    // Guarded by this, so that a thread which has come back knows for sure whether it has been replaced.
    private long absences;
    private long absence = AT_HOME;

    /** Exactly one of its methods is called for each {@link #add}. Neither throws. */
    interface Guest {
        void runBriefly();

        void runElsewhere();
    }

    private Guests(SocketLoop loop) {
        this.loop = loop;
    }

    static Guests of(SocketLoop loop) {
        Guests guests = new Guests(loop);
        loop.host(guests);
        NodeThreads.own(NodeThreads.perTask("loop-watch")).execute(guests::watch);
        return guests;
    }

    void add(Guest guest) {
        if (brevity.isBrief()) {
            waiting.add(guest);
            if (!loop.isOwnThread()) {
                loop.wake();
            }
        } else {
            guest.runElsewhere();
        }
    }

    boolean areWaiting() {
        return !waiting.isEmpty();
    }

    /** For the loop's thread: takes that turn, then those of other loops, and then the guests'. It may be the loop's no longer afterwards. */
    void runAfter(Runnable ownTurn) {
        try {
            LoopThread.runAndHelp(() -> {
                ownTurn.run();
                leave();
            });
            LoopThread.runAndHelp(this::runWaiting);
        } finally {
            comeBack();
        }
    }

    /** Those for whom there is no time run elsewhere. */
    private void runWaiting() {
        long startNs = System.nanoTime();
        for (Guest guest = waiting.poll(); guest != null; guest = waiting.poll()) {
            guest.runBriefly();
            if (System.nanoTime() - startNs > LONGEST_VISITS_NS) {
                sendAway();
                return;
            }
        }
    }

    private void sendAway() {
        for (Guest guest = waiting.poll(); guest != null; guest = waiting.poll()) {
            guest.runElsewhere();
        }
    }

    private synchronized void leave() {
        absence = ++absences;
    }

    private synchronized void comeBack() {
        if (loop.isOwnThread()) {
            absence = AT_HOME;
        }
    }

    private void watch() {
        long seen = AT_HOME;
        while (!loop.isTerminated()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_MS));
            seen = look(seen);
        }
    }

    /** Gives the absence that is under way. */
    private synchronized long look(long seenBefore) {
        if (absence != AT_HOME && absence == seenBefore) {
            // A disk that holds up one replica would hold up the next.
            brevity.expectLongTurns();
            if (loop.replaceThread()) {
                absence = AT_HOME;
                sendAway();
            }
        }
        return absence;
    }
}
