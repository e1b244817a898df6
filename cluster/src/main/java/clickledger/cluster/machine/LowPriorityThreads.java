package clickledger.cluster.machine;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Threads that give way to those that serve clicks. Linux keeps a nice value for each thread, and the native threads that DuckDB
 * starts inherit it; Java's own priorities have no effect there. On other systems these are ordinary threads.
 */
public record LowPriorityThreads(String name, int nice) implements ThreadFactory {
    private static final Logger LOG = LoggerFactory.getLogger(LowPriorityThreads.class);
    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;

    @Override
    public Thread newThread(Runnable work) {
        return Thread.ofPlatform().name(name).daemon().unstarted(() -> {
            if (System.getProperty("os.name", "").equals("Linux")) {
                lowerPriority();
            }
            work.run();
        });
    }

    /** It fails harmlessly if the process is nicer already. */
    @SuppressWarnings("restricted")
    private void lowerPriority() {
        Linker linker = Linker.nativeLinker();
        try {
            linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("setpriority"),
                            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                    .invoke(PRIO_PROCESS, CALLING_THREAD, nice);
        } catch (Throwable failure) {
            LOG.warn("{} runs at ordinary priority", name, failure);
        }
    }
}
