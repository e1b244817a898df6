package clickledger.storage.ids;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Memory from the C library, which any thread may use and free. An arena would touch it before it is marked for huge pages,
 * and closing a shared one stops every thread of the node. Nothing checks for use after {@link #free}.
 */
@SuppressWarnings("restricted")
final class Malloc {
    static final long HUGE_PAGE_BYTES = 2 << 20;

    private static final int MADV_HUGEPAGE = 14;
    private static final MethodHandle ADVISE =
            function("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle ALLOCATE =
            function("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(ADDRESS));

    private Malloc() {}

    /** The size is a multiple of a huge page's. A system that has none gives ordinary pages. They are not zeroed. */
    static MemorySegment hugePages(long bytes) {
        MemorySegment memory;
        try {
            memory = (MemorySegment) ALLOCATE.invokeExact(HUGE_PAGE_BYTES, bytes);
            ADVISE.invokeExact(memory, bytes, MADV_HUGEPAGE);
        } catch (Throwable impossible) {
            throw new LinkageError("aligned_alloc", impossible);
        }
        if (memory.address() == 0) {
            throw new OutOfMemoryError("cannot allocate " + bytes + " bytes for the id index");
        }
        return memory.reinterpret(bytes);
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
