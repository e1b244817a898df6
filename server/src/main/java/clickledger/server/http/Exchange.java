package clickledger.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request and its answer on their way through a {@link Connection}. It belongs to that connection's thread, but is lent to the handler while it runs. */
final class Exchange {
    /** The stages, in order. A refusal skips to {@link #ANSWERED}. */
    enum Stage {
        RECEIVING,
        RECEIVED,
        RUNNING,
        ANSWERED
    }

    /** A client that closes its connection looks like one that has only ended its input, and which may wait for a quick answer. */
    static final long HALF_CLOSED_PATIENCE_NS = TimeUnit.SECONDS.toNanos(1);

    final boolean headOnly;
    final HttpVersion version;
    final @Nullable String endMark;
    final MemoryBudget.Lease lease;
    final long startNs = System.nanoTime();

    Stage stage = Stage.RECEIVING;
    boolean keepAlive;
    boolean owesContinue;
    /** Whether its token is checked only as it starts to run. It then runs alone, and its body is dropped. */
    boolean checksTokenFirst;

    /** See {@link TokenShares}, which takes all clients without a token for one. */
    boolean modest;

    long receivedBytes;
    long lastByteNs;
    String auditNote = "";
    /** Who called, if it has no {@link #caller}. */
    String stranger = "a client with no token";

    Map<String, String> variables = Map.of();

    /** Null once the handler has it, or it is refused: it is many objects, and the answer needs none. */
    @Nullable
    RequestHead head;

    @Nullable
    Route route;

    @Nullable
    Caller caller;

    @Nullable
    Body body;

    @Nullable
    Reply reply;

    /** Set when a read starts. */
    AnswerBudget.@Nullable Room room;

    /** Set by the {@link PipelineBudget}. */
    MemoryBudget.@Nullable Lease placeInQueue;

    private volatile long abandonedAtNs;
    private volatile boolean leaving;

    Exchange(HttpRequest request, MemoryBudget.Lease lease) {
        this.lease = lease;
        head = RequestHead.of(request);
        headOnly = head.method().equals(HttpMethod.HEAD);
        version = request.protocolVersion();
        endMark = head.endMark();
        keepAlive = head.keepAlive();
        owesContinue = head.expectsContinue();
    }

    void answer(Reply answer) {
        stage = Stage.ANSWERED;
        reply = answer;
        body = null;
        head = null;
        lease.release();
        leaving = false;
        if (room == null) {
            lease.charge(answer.body().length);
        } else if (answer.rest() == null) {
            room.resize(answer.body().length);
        }
        // A client that was never told to continue may or may not send its body, so the next byte is ambiguous.
        keepAlive &= !owesContinue && answer.status() != 413;
    }

    /** Frees what is held for an answer that is sent, or never will be. */
    void finish() {
        clientLeft(false);
        lease.release();
        if (placeInQueue != null) {
            placeInQueue.release();
        }
        if (room != null) {
            room.resize(0);
        }
        if (reply != null && reply.rest() != null) {
            reply.rest().close();
        }
    }

    /** Once a streamed answer has begun, writing it tells whether a client that may still read does so. */
    void clientLeft(boolean mayStillRead) {
        abandonedAtNs = System.nanoTime() + (mayStillRead ? HALF_CLOSED_PATIENCE_NS : 0);
        leaving = true;
    }

    long msSinceLastByte() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastByteNs);
    }

    boolean isAbandoned() {
        return leaving && System.nanoTime() - abandonedAtNs >= 0;
    }

    boolean takesBatches() {
        return route != null && route.takesBatches() && !checksTokenFirst;
    }
}
