package clickledger.recount;

import java.util.SortedMap;

/** Lists of files and their hashes, in the format of {@code sha256sum}. */
public final class Checksums {
    private Checksums() {}

    public static String format(SortedMap<String, String> hashesByName) {
        StringBuilder text = new StringBuilder();
        hashesByName.forEach(
                (name, hash) -> text.append(hash).append("  ").append(name).append('\n'));
        return text.toString();
    }
}
