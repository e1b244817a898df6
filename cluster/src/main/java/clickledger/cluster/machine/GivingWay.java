package clickledger.cluster.machine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the threads that serve clicks take a core from background work at once, which shortens the slowest confirmations. Linux does
 * that for threads under SCHED_IDLE, and for no nice value. But it would starve them on a machine with no time to spare, and with
 * them each collection that waits for one. So they give way only while the cores are not saturated. See journal/decisions/2027-01-06-giving-way.md.
 */
public final class GivingWay {
    private static final Logger LOG = LoggerFactory.getLogger(GivingWay.class);

    static final int SCHED_OTHER = 0;
    static final int SCHED_IDLE = 5;
    private static final int CALLING_THREAD = 0;

    /** How their names begin. The JVM's and DuckDB's own threads have no other handle. */
    private static final List<String> BACKGROUND = List.of("background-", "recount", "C2 Compiler");

    private static final Path THREADS = Path.of("/proc/self/task");
    private static final long PERIOD_MS = 1000;

    private final MethodHandle setScheduler;
    private final MemorySegment noPriority = Arena.ofAuto().allocate(JAVA_INT);
    private final BooleanSupplier hasTimeToSpare;

    @SuppressWarnings("restricted")
    GivingWay(BooleanSupplier hasTimeToSpare) {
        this.hasTimeToSpare = hasTimeToSpare;
        Linker linker = Linker.nativeLinker();
        setScheduler = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("sched_setscheduler"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
    }

    /** For the rest of the process's life. It does nothing on other systems than Linux, or where a thread could not be brought back. */
    public static void start() {
        if (Files.isDirectory(THREADS)) {
            GivingWay way = new GivingWay(new SpareTime(Path.of("/proc"))::isEnough);
            if (way.isReversible()) {
                var _ = Executors.newSingleThreadScheduledExecutor(
                                Thread.ofPlatform().name("priorities").daemon().factory())
                        .scheduleWithFixedDelay(way::adjust, PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
            } else {
                LOG.info(
                        "background work keeps its ordinary priority; for shorter tails, run the node with: ulimit -e 20");
            }
        }
    }

    /** Tried on a thread that then ends. */
    boolean isReversible() {
        return CompletableFuture.supplyAsync(
                        () -> setPolicy(CALLING_THREAD, SCHED_IDLE) && setPolicy(CALLING_THREAD, SCHED_OTHER),
                        trial -> Thread.ofPlatform().name("priorities").start(trial))
                .join();
    }

    /** It sets the other threads too, since one inherits the policy of the thread that starts it. */
    void adjust() {
        boolean giveWay = hasTimeToSpare.getAsBoolean();
        for (String thread : Objects.requireNonNullElse(THREADS.toFile().list(), new String[0])) {
            setPolicy(Integer.parseInt(thread), giveWay && isBackground(thread) ? SCHED_IDLE : SCHED_OTHER);
        }
    }

    private static boolean isBackground(String thread) {
        try {
            return BACKGROUND.stream().anyMatch(Files.readString(THREADS.resolve(thread, "comm"))::startsWith);
        } catch (IOException _) {
            // It has ended.
            return false;
        }
    }

    private boolean setPolicy(int thread, int policy) {
        try {
            return (int) setScheduler.invokeExact(thread, policy, noPriority) == 0;
        } catch (Throwable impossible) {
            throw new AssertionError(impossible);
        }
    }
}
