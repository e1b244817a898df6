package clickledger.server.http;

import clickledger.cluster.machine.LoopThread;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Decides when a server reads its sockets and sends writes on. A round of messages, log entries and syncs costs as much as
 * thousands of clicks. So while writes are few, each is a round of its own and leaves at once. When they are many, nobody
 * waits on the sockets any more: on each beat, all that has piled up is read and sent together.
 *
 * <p>Beats are those of the wall clock, which makes all nodes send at the same moment. A wrong clock costs only that.
 */
final class Beat implements AutoCloseable {

    /** The beat begins once this many writes have come beyond the quiet rate, and ends when time has made up for them. */
    private static final double BURST_WRITES = 6;

    private static final long TEMPO_HOLDS_NS = TimeUnit.SECONDS.toNanos(1);

    private final Supplier<Tempo> tempos;
    private final List<Share> shares = new CopyOnWriteArrayList<>();
    private final Queue<Runnable> atEndOfRound = new ConcurrentLinkedQueue<>();
    private final Thread thread = new LoopThread("http-beat", this::run);
    private volatile boolean beating;
    private volatile boolean closed;

    // Guarded by this.
    private Tempo tempo;
    private long tempoSinceNs = System.nanoTime();
    private double surplusWrites;
    private long countedNs = System.nanoTime();
    private final BeatLength length = new BeatLength(System.nanoTime());
    private final WaitingSenders senders = new WaitingSenders();
    private int loopsReading;

    /** One loop's part in the rounds. Its methods are for that loop, unless they say otherwise. */
    final class Share {
        private final NetworkLoop loop;
        private int writes;
        private long quickestNs = Long.MAX_VALUE;

        /** Guarded by the beat. */
        private boolean reading;

        Share(NetworkLoop loop) {
            this.loop = loop;
            shares.add(this);
        }

        void writeBegins() {
            if (beating) {
                writes++;
            } else {
                count(1);
            }
        }

        void writeWasStored(long tookNs) {
            quickestNs = Math.min(quickestNs, tookNs);
        }

        /** For any thread. */
        void atEndOfRound(Runnable task) {
            // First, since the last round ends after the beat has.
            atEndOfRound.add(task);
            if (!beating) {
                loop.atEndOfTurn(Beat.this::endRound);
            }
        }

        private void read() {
            try {
                loop.poll();
            } finally {
                if (isLastToRead(this)) {
                    endRound();
                }
            }
        }
    }

    Beat(Supplier<Tempo> tempos) {
        this.tempos = tempos;
        tempo = tempos.get();
        thread.start();
    }

    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
    }

    private void run() {
        while (!closed) {
            if (beating) {
                long dueNs = System.nanoTime() + untilBeatNs();
                while (!closed && dueNs - System.nanoTime() > 0) {
                    LockSupport.parkNanos(dueNs - System.nanoTime());
                }
                LoopThread.runAndHelp(this::beginRound);
            } else {
                LockSupport.park();
            }
        }
    }

    /** Skips a beat that is very near, since a round so short would be empty under any load. */
    private synchronized long untilBeatNs() {
        // Between regions the distance has used up the time that a sender can spare.
        boolean hurries = tempo.longestWayMs() > 0 || senders.needShortBeat();
        long periodNs = TimeUnit.MILLISECONDS.toNanos(hurries ? length.ms(tempo) : tempo.longBeatMs());
        long leftNs = periodNs - ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) % periodNs;
        return leftNs < periodNs / 4 ? leftNs + periodNs : leftNs;
    }

    /** A loop that is a whole round behind is not waited for: the others then each end the round. */
    private synchronized void beginRound() {
        count(0);
        boolean anyBehind = shares.stream().anyMatch(share -> share.reading);
        loopsReading = anyBehind || !beating ? 0 : shares.size();
        for (Share share : shares) {
            if (!share.reading) {
                share.reading = true;
                share.loop.unlessStopped(share::read);
            }
        }
    }

    private synchronized boolean isLastToRead(Share share) {
        surplusWrites += share.writes;
        senders.wrote(share.writes, System.currentTimeMillis());
        if (share.quickestNs != Long.MAX_VALUE) {
            length.stored(share.quickestNs, tempo, System.nanoTime());
        }
        share.writes = 0;
        share.quickestNs = Long.MAX_VALUE;
        share.reading = false;
        return --loopsReading <= 0;
    }

    private synchronized void count(int writes) {
        long nowNs = System.nanoTime();
        if (nowNs - tempoSinceNs > TEMPO_HOLDS_NS) {
            tempo = tempos.get();
            tempoSinceNs = nowNs;
        }
        double quietWrites = tempo.quietWritesPerSecond() * (nowNs - countedNs) / 1e9;
        countedNs = nowNs;
        surplusWrites = Math.clamp(surplusWrites - quietWrites, 0, BURST_WRITES) + writes;
        if (beating ? surplusWrites == 0 : surplusWrites > BURST_WRITES) {
            boolean now = !beating;
            beating = now;
            shares.forEach(share -> share.loop.setPolled(now));
            LockSupport.unpark(thread);
        }
    }

    private void endRound() {
        for (int left = atEndOfRound.size(); left > 0; left--) {
            Runnable task = atEndOfRound.poll();
            if (task != null) {
                task.run();
            }
        }
    }
}
