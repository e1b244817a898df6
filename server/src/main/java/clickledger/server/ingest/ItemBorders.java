package clickledger.server.ingest;

import java.util.BitSet;

/** Finds where items start and end in a body that is not all valid JSON, so that a broken item spoils no other. */
final class ItemBorders {
    /** Takes the bytes of one item, which are never blank. */
    interface Sink {
        void item(int from, int to);
    }

    private ItemBorders() {}

    /** A line ends at CR or LF, as it does for the JSON parser. */
    static void ofLines(byte[] body, int start, Sink sink) {
        for (int from = skipBlanks(body, start); from < body.length; ) {
            int to = from;
            while (to < body.length && body[to] != '\n' && body[to] != '\r') {
                to++;
            }
            sink.item(from, to);
            from = skipBlanks(body, to);
        }
    }

    /**
     * Splits an array at its outermost commas. A client is told results by position, so this gives up, with false,
     * where a position would be a guess: brackets that don't match, a string that is not followed by punctuation, or
     * an element that is empty or goes on after its closing bracket.
     */
    static boolean ofArray(byte[] body, int start, Sink sink) {
        int at = skipBlanks(body, start);
        if (at == body.length || body[at] != '[') {
            return false;
        }
        do {
            int from = skipBlanks(body, at + 1);
            at = endOfElement(body, from);
            if (at <= from) {
                return false;
            }
            sink.item(from, at);
        } while (body[at] == ',');
        return skipBlanks(body, at + 1) == body.length;
    }

    /** The position of the comma or bracket that follows the element, or -1. */
    private static int endOfElement(byte[] body, int from) {
        BitSet isObject = new BitSet();
        int depth = 0;
        for (int at = from; at < body.length; at++) {
            byte next = body[at];
            if (depth == 0 && (next == ',' || next == ']')) {
                return at;
            }
            if (next == '"') {
                at = closingQuote(body, at);
                if (!isFollowedBy(",:]}", body, at)) {
                    return -1;
                }
            } else if (next == '{' || next == '[') {
                isObject.set(depth++, next == '{');
            } else if (next == '}' || next == ']') {
                if (depth == 0
                        || isObject.get(--depth) != (next == '}')
                        || (depth == 0 && !isFollowedBy(",]", body, at))) {
                    return -1;
                }
            }
        }
        return -1;
    }

    private static int closingQuote(byte[] body, int openingQuote) {
        int at = openingQuote + 1;
        while (at < body.length && body[at] != '"') {
            at += body[at] == '\\' ? 2 : 1;
        }
        return at;
    }

    private static boolean isFollowedBy(String punctuation, byte[] body, int at) {
        int next = skipBlanks(body, at + 1);
        return next < body.length && punctuation.indexOf(body[next]) >= 0;
    }

    private static int skipBlanks(byte[] body, int from) {
        int at = from;
        while (at < body.length && (body[at] == ' ' || body[at] == '\t' || body[at] == '\n' || body[at] == '\r')) {
            at++;
        }
        return at;
    }
}
