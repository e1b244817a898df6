package clickledger.server.http;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that turn long pages into JSON or CSV. A shard's answer arrives on a thread that carries replication or
 * is a shard's loop, and which must not be held up for milliseconds.
 */
public final class RenderPool {
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);

    /** Each task belongs to a read that has its room in the {@link AnswerBudget}, which admits fewer. */
    private static final int MAX_WAITING = 8192;

    public static final Executor EXECUTOR = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_WAITING),
            Thread.ofPlatform().name("http-render-", 0).daemon().factory());

    private RenderPool() {}
}
