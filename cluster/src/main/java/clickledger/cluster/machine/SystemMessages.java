package clickledger.cluster.machine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;

/** Java and DuckDB give an error of the system only as words. Those tell a damaged disk from a full one, so they must be English. */
public final class SystemMessages {
    private static final int LC_MESSAGES = System.getProperty("os.name").equals("Linux") ? 5 : 6;

    private SystemMessages() {}

    /** For the whole process, before it has other threads at work. The encoding of file names stays as it is. */
    @SuppressWarnings("restricted")
    public static void useEnglish() {
        Linker linker = Linker.nativeLinker();
        try (Arena arena = Arena.ofConfined()) {
            var _ = (MemorySegment) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("setlocale"),
                            FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS))
                    .invokeExact(LC_MESSAGES, arena.allocateFrom("C"));
        } catch (Throwable impossible) {
            throw new AssertionError(impossible);
        }
    }
}
