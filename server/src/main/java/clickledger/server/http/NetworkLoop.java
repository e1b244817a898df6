package clickledger.server.http;

import clickledger.cluster.machine.Elapsed;
import clickledger.cluster.machine.SocketLoop;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.RejectedExecutionException;

/** A loop for clients' connections, and what they share. */
public final class NetworkLoop extends SocketLoop {
    final Body.Spare spareBody = new Body.Spare();
    final KnownHead.Table knownHeads = new KnownHead.Table();
    final RetryAfter retryAfter = new RetryAfter(Elapsed.nowMs());
    final Beat.Share beat;

    NetworkLoop(EventLoopGroup group, String name, Beat beat) {
        super(group, name);
        this.beat = beat.new Share(this);
    }

    /**
     * Runs the task, on any of the server's loops, once the round's requests have been read: on the next beat under load, and
     * otherwise at the end of this turn. For any thread.
     */
    public void atEndOfRound(Runnable task) {
        beat.atEndOfRound(task);
    }

    /** A server that has stopped has closed its connections, so nobody waits for what comes later. */
    void unlessStopped(Runnable task) {
        try {
            execute(task);
        } catch (RejectedExecutionException e) {
            if (!isShuttingDown()) {
                throw e;
            }
        }
    }
}
