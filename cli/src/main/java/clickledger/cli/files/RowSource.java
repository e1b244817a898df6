package clickledger.cli.files;

import java.io.IOException;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A file's rows as text. */
interface RowSource {
    interface Listener {
        /**
         * Takes a row that could be split into values.
         *
         * @param cells by the names of the {@link WantedFields}; a null value is left out, and so is an empty one, unless it is the action or a stray
         * @param flaw what is wrong with the row even if each of its values is good
         */
        void row(long line, Map<String, Cell> cells, @Nullable String flaw);

        /** Takes the reading of some rows, which depends on nothing that later rows change. It may run later, and on another thread. */
        default void apart(int rows, int chars, Consumer<Listener> reading) {
            reading.accept(this);
        }

        /** Hears that no more rows may come for a while. */
        default void flush() {}

        void badRow(long line, String problem);

        /** Takes what is to be said of a line that is no row. */
        void note(long line, String remark);

        /** Hears of a column that is not read, before the first row that has it, and perhaps again. */
        default void ignored(String column) {}

        /** Whether more may yet be added to the text, which has ended within a line. It may wait to see. */
        default boolean isUnfinished() {
            return false;
        }
    }

    /** Fails only if the rest of the file can't be read. */
    void read(Listener listener) throws IOException;

    /** Whether a comma within a number can only group its digits. */
    boolean commaGroupsDigits();
}
