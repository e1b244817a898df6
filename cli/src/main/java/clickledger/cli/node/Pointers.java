package clickledger.cli.node;

import java.util.List;

/** The width of a JVM's references. A {@link WarmStart} fits only one. */
public enum Pointers {
    COMPRESSED,
    WIDE;

    /** The JVM's own limit is a little under 32 GiB, and depends on the machine. */
    private static final long MAX_COMPRESSED_HEAP_BYTES = 31L << 30;

    public static Pointers forHeap(long bytes) {
        return bytes <= MAX_COMPRESSED_HEAP_BYTES ? COMPRESSED : WIDE;
    }

    public List<String> options() {
        return this == WIDE ? List.of("-XX:-UseCompressedOops") : List.of();
    }
}
