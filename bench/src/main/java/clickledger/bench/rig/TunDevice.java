package clickledger.bench.rig;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** A network device of Linux whose packets this process carries. It lasts as long as the process. One thread may read it. */
final class TunDevice {
    private static final String PATH = "/dev/net/tun";
    private static final long TUNSETIFF = 0x400454ca;
    private static final short IFF_TUN_NO_PI = 0x1001;
    private static final int IFREQ_BYTES = 40;
    private static final int IFREQ_FLAGS_OFFSET = 16;
    private static final int MAX_PACKET_BYTES = 2048;

    private static final FunctionDescriptor TRANSFER = FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
    private static final MethodHandle READ = Libc.function("read", TRANSFER);
    private static final MethodHandle WRITE = Libc.function("write", TRANSFER);
    private static final MethodHandle IOCTL = Libc.function(
            "ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS), Linker.Option.firstVariadicArg(2));

    private final Arena arena = Arena.ofAuto();
    private final MemorySegment in = arena.allocate(MAX_PACKET_BYTES);
    private final MemorySegment out = arena.allocate(MAX_PACKET_BYTES);
    private final int descriptor;

    TunDevice(String name) throws IOException {
        int opened = Libc.open(PATH, Libc.O_RDWR);
        MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
        request.setString(0, name);
        request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI);
        Libc.checked("make a device with " + PATH, () -> (int) IOCTL.invokeExact(opened, TUNSETIFF, request));
        descriptor = opened;
    }

    /** Waits for the next packet that the kernel sends through it. */
    byte[] read() throws IOException {
        long bytes = Libc.checked("read " + PATH, () -> (long) READ.invokeExact(descriptor, in, in.byteSize()));
        return in.asSlice(0, bytes).toArray(JAVA_BYTE);
    }

    synchronized void write(byte[] packet) throws IOException {
        out.copyFrom(MemorySegment.ofArray(packet));
        Libc.checked("write " + PATH, () -> (long) WRITE.invokeExact(descriptor, out, (long) packet.length));
    }
}
