package clickledger.cli.files;

import clickledger.server.http.CsvGuard;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Splits text into lines of values. It never waits for text past a line's end, since a pipe may have none yet, and after a
 * broken quote it goes on with the next line.
 */
final class CsvSplitter {
    /**
     * One line, or several if a value has line breaks.
     *
     * @param text as it was written, without its line end
     * @param quoted the columns whose values were in quotes
     * @param problem why it can't be split, which leaves it no values
     * @param metTheEnd whether the text's end had a say in how it was split, so that more text could make it another line
     */
    record Line(
            long number,
            String text,
            List<String> values,
            BitSet quoted,
            @Nullable String problem,
            boolean metTheEnd,
            boolean hasLineEnd) {
        /** The number of values, less the empty ones at the end. */
        int filledWidth() {
            int width = values.size();
            while (width > 0 && isBlank(values.get(width - 1))) {
                width--;
            }
            return width;
        }

        boolean isEmpty() {
            return problem == null && filledWidth() == 0;
        }
    }

    private static final int MAX_LINE_CHARS = 16_000_000;
    private static final BitSet NO_QUOTES = new BitSet();
    private static final int END = -1;
    static final String ESCAPE_LETTERS = "bfnrtv0";
    private static final String ESCAPED_CONTROLS = "\b\f\n\r\t\13\0";
    private static final String BROKEN_QUOTE = "a quote (\") is not closed at the end of its value; double the quotes"
            + " within a value and put it in quotes, or name the file's --dialect";

    private final Reader source;
    private final char separator;
    private final Dialect dialect;
    private final char[] piece = new char[8192];

    /** Holds all of the present line, from {@link #start} on. */
    private final StringBuilder text = new StringBuilder();

    private int start;
    private int position;
    private long number;
    private boolean afterCarriageReturn;
    private boolean hasNewText;

    /** A terminal reports the end only once. */
    private boolean hasEnded;

    CsvSplitter(Reader source, char separator, Dialect dialect, long firstNumber) {
        this.source = source;
        this.separator = separator;
        this.dialect = dialect;
        this.number = firstNumber;
    }

    static Line split(String line, char separator, Dialect dialect, long number) throws IOException {
        return new CsvSplitter(new StringReader(line), separator, dialect, number).next(Integer.MAX_VALUE);
    }

    static boolean isBlank(String value) {
        for (int i = 0; i < value.length(); i++) {
            if (!Character.isWhitespace(value.charAt(i)) && !Character.isSpaceChar(value.charAt(i))) {
                return false;
            }
        }
        return true;
    }

    boolean hasNext() throws IOException {
        start = position;
        passLineFeed();
        return peek() != END;
    }

    /** Whether some of another line has arrived. */
    boolean isReady() throws IOException {
        if (position < text.length() || source.ready()) {
            passLineFeed();
        }
        return position < text.length() || source.ready();
    }

    /** Whole lines with no quote and no backslash, which are the same in every dialect. Another thread may split them. */
    record PlainLines(long firstNumber, int count, String text, char separator) {
        void forEach(Consumer<Line> action) {
            long number = firstNumber;
            for (int from = 0, feed; from < text.length(); from = feed + 1) {
                feed = text.indexOf('\n', from);
                action.accept(split(number++, text.substring(from, text.startsWith("\r", feed - 1) ? feed - 1 : feed)));
            }
        }

        private Line split(long number, String line) {
            List<String> values = new ArrayList<>();
            for (int from = 0, to; from <= line.length(); from = to + 1) {
                to = line.indexOf(separator, from);
                to = to < 0 ? line.length() : to;
                values.add(line.substring(from, to).trim());
            }
            return new Line(number, line, values, NO_QUOTES, null, false, true);
        }
    }

    /** All the whole lines that have arrived, in place of {@link #next}. Null unless they are plain and wanted; it looks at each text once. */
    @Nullable
    PlainLines nextPlain(Predicate<String> isWanted) {
        int end = hasNewText ? text.lastIndexOf("\n") + 1 : 0;
        hasNewText = false;
        if (end <= position) {
            return null;
        }
        String lines = text.substring(position, end);
        if (lines.indexOf('"') >= 0 || lines.indexOf('\\') >= 0 || hasLoneReturn(lines) || !isWanted.test(lines)) {
            return null;
        }
        long first = number;
        for (int feed = lines.indexOf('\n'); feed >= 0; feed = lines.indexOf('\n', feed + 1)) {
            number++;
        }
        position = end;
        return new PlainLines(first, (int) (number - first), lines, separator);
    }

    private static boolean hasLoneReturn(String lines) {
        int at = lines.indexOf('\r');
        while (at >= 0 && lines.charAt(at + 1) == '\n') {
            at = lines.indexOf('\r', at + 1);
        }
        return at >= 0;
    }

    /** @param columns a quote in a later column must close on its own line, or stray ones could join rows without end */
    Line next(int columns) throws IOException {
        start = position;
        List<String> values = new ArrayList<>();
        BitSet quoted = new BitSet();
        String problem = null;
        try {
            do {
                skipSpace();
                boolean inQuotes = dialect.hasQuotes() && take('"');
                quoted.set(values.size(), inQuotes);
                values.add(inQuotes ? quotedValue(values.size() < columns) : bareValue());
            } while (take(separator));
        } catch (BadRow broken) {
            problem = broken.getMessage();
            values.clear();
            position = start;
            while (!endsLine(peek())) {
                position++;
            }
        }
        boolean hasLineEnd = peek() != END;
        Line line = new Line(number, text.substring(start, position), values, quoted, problem, hasEnded, hasLineEnd);
        afterCarriageReturn = read() == '\r';
        number += CsvGuard.hasLineBreak(line.text())
                ? text.substring(start, position).lines().count()
                : 1;
        return line;
    }

    private String bareValue() throws IOException {
        String plain = plainTextBefore(separator);
        if (endsValue(peek())) {
            return plain.trim();
        }
        StringBuilder value = new StringBuilder(plain);
        while (!endsValue(peek())) {
            append(value, read(), dialect == Dialect.ESCAPED);
        }
        return value.toString().trim();
    }

    private String quotedValue(boolean mayHaveLines) throws IOException {
        StringBuilder value = new StringBuilder(plainTextBefore('"'));
        for (int next = read(); next != '"' || take('"'); next = read()) {
            if (next == END || (endsLine(next) && !mayHaveLines) || position - start >= MAX_LINE_CHARS) {
                throw new BadRow(BROKEN_QUOTE);
            }
            append(value, next, dialect == Dialect.QUOTED_ESCAPED);
        }
        skipSpace();
        if (!endsValue(peek())) {
            throw new BadRow(BROKEN_QUOTE);
        }
        return value.toString();
    }

    /** Takes in one piece what has arrived before that character, a backslash or the line's end. That is most values whole. */
    private String plainTextBefore(char stop) {
        int from = position;
        int to = from;
        for (; to < text.length(); to++) {
            char next = text.charAt(to);
            if (next == stop || next == '\\' || endsLine(next)) {
                break;
            }
        }
        position = to;
        return text.substring(from, to);
    }

    /** {@code \N} stays as it is, since it is a mark for no value in every dialect. */
    private void append(StringBuilder value, int character, boolean hasEscapes) throws IOException {
        if (character != '\\' || !hasEscapes || peek() == 'N') {
            value.append((char) character);
            return;
        }
        int escaped = read();
        int control = ESCAPE_LETTERS.indexOf(escaped);
        if (escaped == END || (control < 0 && Character.isLetterOrDigit(escaped))) {
            throw new BadRow("a backslash (\\) starts no escape that --dialect " + dialect + " knows; double it");
        }
        value.append(control < 0 ? (char) escaped : ESCAPED_CONTROLS.charAt(control));
    }

    private void skipSpace() throws IOException {
        while (peek() <= ' ' && !endsValue(peek())) {
            position++;
        }
    }

    private void passLineFeed() throws IOException {
        if (afterCarriageReturn && peek() == '\n') {
            position++;
        }
        afterCarriageReturn = false;
    }

    private boolean endsValue(int character) {
        return character == separator || endsLine(character);
    }

    private static boolean endsLine(int character) {
        return character == '\n' || character == '\r' || character == END;
    }

    private boolean take(char expected) throws IOException {
        return peek() == expected && read() == expected;
    }

    private int read() throws IOException {
        return peek() == END ? END : text.charAt(position++);
    }

    private int peek() throws IOException {
        if (position == text.length() && !hasEnded) {
            text.delete(0, start);
            position -= start;
            start = 0;
            if (position > MAX_LINE_CHARS + piece.length) {
                throw new IOException("line " + number + " has over " + MAX_LINE_CHARS + " characters");
            }
            try {
                text.append(piece, 0, Math.max(0, source.read(piece)));
            } catch (IOException e) {
                throw new IOException("it can't be read past line " + (number - 1) + ": " + e.getMessage(), e);
            }
            hasEnded = position == text.length();
            hasNewText = !hasEnded;
        }
        return position < text.length() ? text.charAt(position) : END;
    }
}
