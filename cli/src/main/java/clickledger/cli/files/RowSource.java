package clickledger.cli.files;

import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A file's rows as text. */
interface RowSource {
    interface Listener {
        /**
         * Takes a row that could be split into values.
         *
         * @param cells by the names of the {@link WantedFields}; an empty or null value is left out, unless it is the action
         * @param flaw what is wrong with the row even if each of its values is good
         */
        void row(long line, Map<String, Cell> cells, @Nullable String flaw);

        void badRow(long line, String problem);

        /** Takes what is to be said of a line that is no row. */
        void note(long line, String remark);
    }

    /** Fails only if the rest of the file can't be read. */
    void read(Listener listener) throws IOException;

    /** Whether a comma within a number can only group its digits. */
    boolean commaGroupsDigits();
}
