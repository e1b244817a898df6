package clickledger.bench.rig;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Calls of Linux that the JDK doesn't offer. */
final class Libc {
    static final int O_RDWR = 2;

    private static final int O_RDONLY = 0;
    private static final int CLONE_NEWNET = 0x40000000;
    private static final MethodHandle OPEN = function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle SETNS = function("setns", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

    interface Call {
        long make() throws Throwable;
    }

    private Libc() {}

    static int open(String path, int flags) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            return (int) checked("open " + path, () -> (int) OPEN.invokeExact(arena.allocateFrom(path), flags));
        }
    }

    static int openNetworkOf(ProcessHandle process) throws IOException {
        return open("/proc/" + process.pid() + "/ns/net", O_RDONLY);
    }

    /** For the calling thread, and those that it starts from now on. */
    static void enterNetwork(int descriptor) throws IOException {
        checked("enter a network namespace", () -> (int) SETNS.invokeExact(descriptor, CLONE_NEWNET));
    }

    static long checked(String what, Call call) throws IOException {
        long result;
        try {
            result = call.make();
        } catch (Throwable failure) {
            throw new IOException(failure);
        }
        if (result < 0) {
            throw new IOException("cannot " + what);
        }
        return result;
    }

    @SuppressWarnings("restricted")
    static MethodHandle function(String name, FunctionDescriptor shape, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), shape, options);
    }
}
