package clickledger.storage.ids;

import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileStore;
import clickledger.core.io.FormatVersion;
import java.nio.ByteBuffer;
import java.util.Locale;

/** What the index's stored formats share: names, a version, and big-endian integers. */
final class Formats {
    static final String PREFIX = IdIndex.FILE_PREFIX;
    static final String MENDED_PREFIX = PREFIX + "mended-";
    static final String STRIPE_PREFIX = PREFIX + "table-";
    static final String SPILL_SUFFIX = ".spill";
    static final int VERSION = 1;

    private Formats() {}

    static String locatorName(long segment) {
        return String.format(Locale.ROOT, "%s%010d.locator", PREFIX, segment);
    }

    /** The name of a segment's locator once it has been mended so many times. */
    static String locatorName(long segment, int mends) {
        return mends == 0
                ? locatorName(segment)
                : String.format(Locale.ROOT, "%s%010d-%d.locator", MENDED_PREFIX, segment, mends);
    }

    static int mendsOf(String locatorName) {
        return locatorName.startsWith(MENDED_PREFIX)
                ? Integer.parseInt(locatorName, locatorName.lastIndexOf('-') + 1, locatorName.indexOf('.'), 10)
                : 0;
    }

    static long segmentOfMended(String locatorName) {
        return Long.parseLong(locatorName, MENDED_PREFIX.length(), locatorName.lastIndexOf('-'), 10);
    }

    static String spillName(long number) {
        return PREFIX + number + SPILL_SUFFIX;
    }

    static String mapName(long serial, HashRange stripe) {
        return PREFIX + serial + "-" + stripe.prefix() + ".map";
    }

    static String stripeName(HashRange stripe) {
        return STRIPE_PREFIX + stripe.prefix() + FileStore.CACHE_SUFFIX;
    }

    static void requireVersion(long version, String what) {
        FormatVersion.require(what, version, VERSION);
    }

    static void writeInts(CheckedFile.Writer file, int... values) {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * values.length);
        bytes.asIntBuffer().put(values);
        file.write(bytes.array());
    }

    static int[] readInts(CheckedFile file, long position, int count) {
        int[] values = new int[count];
        ByteBuffer.wrap(file.read(position, Integer.BYTES * count))
                .asIntBuffer()
                .get(values);
        return values;
    }
}
