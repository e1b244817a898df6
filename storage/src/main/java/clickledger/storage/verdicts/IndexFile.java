package clickledger.storage.verdicts;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.BitSet;

/**
 * Tells in one read which of many runs may have an id, for one stripe of the hashes. The file is a header and then pages, each of one
 * checked block. A page is for {@code width} consecutive keys, and has an entry for each id of each run there. It is a cache that no
 * checkpoint names, and it knows its runs by their {@link VerdictRun#identity identities}. Safe for any thread.
 */
final class IndexFile {
    static final String PREFIX = RunInfo.Span.PREFIX + "index-";

    /** A page's first number has its count, below some bits of the file's digest. The entries follow. */
    static final int PAGE_INTS = 255;

    static final int PAGE_BYTES = PAGE_INTS * Integer.BYTES;

    /** The count of a page that had no room for its entries. Any run may have an id with such a key. */
    static final int OVERFULL = PAGE_INTS;

    /** Raise it with any change to the layout. Files of another version are built again. */
    private static final int VERSION = 1;

    private static final int BLOCK_BYTES = PAGE_BYTES + Integer.BYTES;
    private static final int COUNT_BITS = 0xff;
    private static final int MAX_RUNS = 1 << 16;

    /** Takes the entries of a file. */
    interface Entries {
        /** The slot is the run's place in the header. */
        void take(long key, int slot);

        /** The keys from the first to before the second are not told. */
        void lack(long fromKey, long toKey);
    }

    /** All that the header says. The file's name has its digest, so files of one name are alike. */
    static final class Layout {
        private static final int FIXED_BYTES = 4 * Integer.BYTES;

        private final StoreShape shape;
        private final int stripe;
        private final int width;
        private final long[] identities;
        private final long digest;

        Layout(StoreShape shape, int stripe, int width, long[] identities) {
            this.shape = shape;
            this.stripe = stripe;
            this.width = width;
            this.identities = identities;
            digest = Hashing.komihash5_0((long) shape.stripeBits() * Long.SIZE + shape.keyBits())
                    .hashBytesToLong(header());
        }

        String fileName() {
            return PREFIX + stripe + "-" + Long.toHexString(digest) + FileStore.CACHE_SUFFIX;
        }

        int stripe() {
            return stripe;
        }

        int slots() {
            return identities.length;
        }

        long identity(int slot) {
            return identities[slot];
        }

        int pages() {
            return Math.toIntExact(Math.ceilDiv(shape.keys(), width));
        }

        int pageOf(long key) {
            return (int) (key / width);
        }

        long firstKeyOf(int page) {
            return Math.min(shape.keys(), (long) page * width);
        }

        int entryOf(long key, int page, int slot) {
            return (int) (key - firstKeyOf(page)) * slots() + slot;
        }

        /** A page's first number, while it is empty. */
        int mark() {
            return (int) digest & ~COUNT_BITS;
        }

        byte[] header() {
            ByteBuffer out = ByteBuffer.allocate(headerPages(slots()) * PAGE_BYTES);
            out.putInt(VERSION).putInt(stripe).putInt(width).putInt(slots());
            out.asLongBuffer().put(identities);
            return out.array();
        }

        private static int headerPages(int slots) {
            return Math.ceilDiv(FIXED_BYTES + slots * Long.BYTES, PAGE_BYTES);
        }
    }

    private final Layout layout;
    private final CheckedFile file;
    private final int headerPages;

    IndexFile(FileStore files, Layout layout) {
        this.layout = layout;
        headerPages = Layout.headerPages(layout.slots());
        file = checked(files, layout.fileName(), (long) headerPages + layout.pages());
    }

    /** @throws DamagedFileException unless the header is sound, and that of a file with this name and shape */
    static IndexFile open(FileStore files, String name, StoreShape shape) {
        ByteBuffer fixed = ByteBuffer.wrap(checked(files, name, 1).read(0, Layout.FIXED_BYTES));
        int version = fixed.getInt();
        int stripe = fixed.getInt();
        int width = fixed.getInt();
        int slots = fixed.getInt();
        if (version == VERSION && width > 0 && slots > 0 && slots <= MAX_RUNS) {
            long[] identities = new long[slots];
            byte[] list = checked(files, name, Layout.headerPages(slots)).read(Layout.FIXED_BYTES, slots * Long.BYTES);
            ByteBuffer.wrap(list).asLongBuffer().get(identities);
            Layout layout = new Layout(shape, stripe, width, identities);
            if (layout.fileName().equals(name)) {
                return new IndexFile(files, layout);
            }
        }
        throw new DamagedFileException(name, "its header is of another file or version");
    }

    static int countOf(int pageStart) {
        return pageStart & COUNT_BITS;
    }

    Layout layout() {
        return layout;
    }

    String name() {
        return file.ref().name();
    }

    /** The slots of the runs that may have an id with this key. */
    BitSet slotsOf(long key) {
        int page = layout.pageOf(key);
        IntBuffer numbers = read(page, 1);
        int count = countAt(numbers, 0);
        BitSet slots = new BitSet(0);
        if (count == OVERFULL) {
            slots.set(0, layout.slots());
            return slots;
        }
        int first = layout.entryOf(key, page, 0);
        for (int place = 1; place <= count; place++) {
            int slot = numbers.get(place) - first;
            if (Integer.compareUnsigned(slot, layout.slots()) < 0) {
                slots.set(slot);
            }
        }
        return slots;
    }

    /** Gives the entries with the keys from the first to before the second. */
    void scan(long fromKey, long toKey, Entries to) {
        int firstPage = layout.pageOf(fromKey);
        int pages = layout.pageOf(toKey - 1) + 1 - firstPage;
        IntBuffer numbers = read(firstPage, pages);
        for (int page = 0; page < pages; page++) {
            long firstKey = layout.firstKeyOf(firstPage + page);
            int count = countAt(numbers, page * PAGE_INTS);
            if (count == OVERFULL) {
                to.lack(Math.max(fromKey, firstKey), Math.min(toKey, layout.firstKeyOf(firstPage + page + 1)));
                continue;
            }
            for (int place = 1; place <= count; place++) {
                int entry = numbers.get(page * PAGE_INTS + place);
                long key = firstKey + entry / layout.slots();
                if (key >= fromKey && key < toKey) {
                    to.take(key, entry % layout.slots());
                }
            }
        }
    }

    private IntBuffer read(int firstPage, int pages) {
        return ByteBuffer.wrap(file.read(((long) headerPages + firstPage) * PAGE_BYTES, pages * PAGE_BYTES))
                .asIntBuffer();
    }

    private int countAt(IntBuffer numbers, int pageAt) {
        int start = numbers.get(pageAt);
        if (start - countOf(start) != layout.mark()) {
            throw new DamagedFileException(name(), "it has a page of another file");
        }
        return countOf(start);
    }

    private static CheckedFile checked(FileStore files, String name, long pages) {
        return new CheckedFile(files, new FileRef(name, pages * BLOCK_BYTES, 0));
    }
}
