package clickledger.cli.files;

import org.jspecify.annotations.Nullable;

/**
 * The empty values that end the rows below one header. Most programs pad all rows alike, so a row that is longer than
 * another may have a separator within a value.
 */
final class Padding {
    private int leastWidth = Integer.MAX_VALUE;
    private long lineOfLeast;

    /** The first padded row that was read as one of that width, or 0. */
    private long firstReadLine;

    private long spillLine;
    private int spillWidth = Integer.MAX_VALUE;

    /** Takes a row with a value past the last name. A spreadsheet may have padded the file for its sake, and so hidden others like it. */
    void noteSpill(long line, int width) {
        if (width < spillWidth) {
            spillLine = line;
            spillWidth = width;
        }
    }

    /** Takes each row that has all named columns. Gives its problem if it shows too late that others were too long. */
    @Nullable
    String measure(long line, int width) {
        if (width >= leastWidth) {
            return null;
        }
        long readFrom = firstReadLine;
        leastWidth = width;
        lineOfLeast = line;
        firstReadLine = 0;
        return readFrom == 0
                ? null
                : "it has fewer values than the rows from line " + readFrom + " on, which have been read; check that"
                        + " no separator within a value has shifted those, and end all rows alike";
    }

    /** Whether a shorter row would still come in time for all padded ones. */
    boolean isOpen() {
        return firstReadLine == 0;
    }

    /** A padded row's problem, by the rows measured so far. With none it counts as read. */
    @Nullable
    String judge(long line, int width, boolean fillsLastColumn, char separator) {
        if (width > leastWidth) {
            return "it has more values than the row on line " + lineOfLeast + "; end all rows alike, and"
                    + " quote any value with a " + separator;
        }
        if (width >= spillWidth && fillsLastColumn) {
            return "it may be shifted like the row on line " + spillLine + "; quote any value with a " + separator;
        }
        firstReadLine = isOpen() ? line : firstReadLine;
        return null;
    }
}
