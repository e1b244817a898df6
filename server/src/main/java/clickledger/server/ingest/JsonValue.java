package clickledger.server.ingest;

import tools.jackson.core.JsonToken;

/** The value of an item's field, as Jackson or the {@link ItemScanner} found it. It is valid until either moves on. */
interface JsonValue {
    /** What {@link #whole} gives for a number that needs more than 64 bits. */
    long OVERFLOW = Long.MIN_VALUE;

    JsonToken token();

    /** A string's content, or how any other value is written. */
    String text();

    /** Of a whole number. */
    long whole();

    /** A string's characters lie in here, from {@link #offset}. */
    char[] characters();

    int offset();

    int length();

    /** Tells whether all of a string is printable ASCII, and if so makes it that text. */
    boolean putPrintable(Text into);
}
