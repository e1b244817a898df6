package clickledger.cli.files;

import java.io.IOException;
import java.io.Reader;

/** A file's text for a parser. It keeps what was read of the present row, so that another parser can go back into it. */
final class RowText extends Reader {
    private static final int PIECE_CHARS = 8192;

    private final Reader source;
    private final char[] piece = new char[PIECE_CHARS];
    private final StringBuilder kept = new StringBuilder();
    private int rowStart;
    private int position;
    private boolean afterCarriageReturn;

    RowText(Reader source) {
        this.source = source;
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
        if (position == kept.length() && !readMore()) {
            return -1;
        }
        int count = Math.min(length, kept.length() - position);
        kept.getChars(position, position + count, into, offset);
        position += count;
        return count;
    }

    /** Lets the present row start so many lines further on. */
    void passLines(long lines) throws IOException {
        for (long left = lines; left > 0 && (rowStart < kept.length() || readMore()); ) {
            char passed = kept.charAt(rowStart++);
            if (passed == '\r' || (passed == '\n' && !afterCarriageReturn)) {
                left--;
            }
            afterCarriageReturn = passed == '\r';
        }
    }

    /** Of the present row. */
    String firstLine() throws IOException {
        int length = 0;
        while (rowStart + length < kept.length() || readMore()) {
            char next = kept.charAt(rowStart + length);
            // A row may start between the two characters of a line end.
            if (length > 0 && (next == '\r' || next == '\n')) {
                break;
            }
            length++;
        }
        return kept.substring(rowStart, rowStart + length);
    }

    /** Reading goes on at the start of the present row. */
    void rewind() throws IOException {
        if (afterCarriageReturn && (rowStart < kept.length() || readMore()) && kept.charAt(rowStart) == '\n') {
            rowStart++;
        }
        afterCarriageReturn = false;
        position = rowStart;
    }

    private boolean readMore() throws IOException {
        int done = Math.min(rowStart, position);
        kept.delete(0, done);
        rowStart -= done;
        position -= done;
        int count = source.read(piece);
        kept.append(piece, 0, Math.max(0, count));
        return count > 0;
    }

    /** Each parser closes it, but the source belongs to whoever opened it. */
    @Override
    public void close() {}
}
