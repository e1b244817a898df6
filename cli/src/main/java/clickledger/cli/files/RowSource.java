package clickledger.cli.files;

import java.io.IOException;
import java.util.Locale;
import java.util.Map;

/** A file's rows as text, by the {@link #key} of each column. */
interface RowSource {
    interface Listener {
        /** An empty or null value is left out. */
        void row(long line, Map<String, String> values);

        void badRow(long line, String problem);
    }

    /** Fails only if the rest of the file can't be read. */
    void read(Listener listener) throws IOException;

    /** Whether a comma within a number can only group its digits. */
    boolean commaGroupsDigits();

    /** {@code Click ID}, {@code clickId} and {@code click_id} are one column. */
    static String key(String name) {
        return name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", "");
    }
}
