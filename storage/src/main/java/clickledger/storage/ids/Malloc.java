package clickledger.storage.ids;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Memory from the C library, which any thread may use and free. A shared arena would do, but closing one stops every
 * thread of the node, and a growing table closes dozens a second. Nothing checks for use after {@link #free}.
 */
@SuppressWarnings("restricted")
final class Malloc {
    private static final MethodHandle ALLOCATE =
            function("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(ADDRESS));

    private Malloc() {}

    /** The size is a multiple of the alignment. */
    static MemorySegment zeroed(long bytes, long alignment) {
        MemorySegment memory;
        try {
            memory = (MemorySegment) ALLOCATE.invokeExact(alignment, bytes);
        } catch (Throwable impossible) {
            throw new LinkageError("aligned_alloc", impossible);
        }
        if (memory.address() == 0) {
            throw new OutOfMemoryError("cannot allocate " + bytes + " bytes for the id index");
        }
        return memory.reinterpret(bytes).fill((byte) 0);
    }

    static void free(MemorySegment memory) {
        try {
            FREE.invokeExact(memory);
        } catch (Throwable impossible) {
            throw new LinkageError("free", impossible);
        }
    }

    private static MethodHandle function(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
