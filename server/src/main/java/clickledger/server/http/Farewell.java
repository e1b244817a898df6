package clickledger.server.http;

import clickledger.cluster.machine.Elapsed;
import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;

/**
 * Parts from the clients of a node that has begun to say that it is not ready. Each request that it has started on is answered, and a
 * connection's last answer says that it is the last.
 */
final class Farewell {
    /** A client that has sent nothing for so long is unlikely to be in the middle of sending. */
    static final long QUIET_MS = 200;

    /** How long clients that keep coming get to find out, by the routes or by their load balancer's checks. */
    private static final long NOTICE_MS = 3000;

    /** Longer than a write or a read may take. Downloads and long polls are cut off then. */
    private static final long LAST_ANSWERS_MS = 5000;

    /** What a {@link Connection} is told. */
    enum Step {
        ANSWER_THE_LAST,
        CLOSE_IF_IDLE
    }

    private Farewell() {}

    static void bid(Channel listener, ConnectionTable table, ChannelGroup connections) throws InterruptedException {
        long endMs = Elapsed.nowMs() + NOTICE_MS;
        while (table.wasUsed() && Elapsed.nowMs() < endMs) {
            Thread.sleep(QUIET_MS);
        }
        listener.close().await();
        endMs = Elapsed.nowMs() + LAST_ANSWERS_MS;
        while (table.size() > 0 && Elapsed.nowMs() < endMs) {
            connections.forEach(connection -> connection.pipeline().fireUserEventTriggered(Step.ANSWER_THE_LAST));
            Thread.sleep(QUIET_MS);
            connections.forEach(connection -> connection.pipeline().fireUserEventTriggered(Step.CLOSE_IF_IDLE));
            connections.newCloseFuture().await(QUIET_MS);
        }
    }
}
