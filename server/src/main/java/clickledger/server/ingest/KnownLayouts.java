package clickledger.server.ingest;

import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The layouts that a gateway has learned last, so that a request's first click needs no search for names either. They hold its currency. Safe
 * for any thread: two that learn at once may lose one layout, which is then learned again.
 */
final class KnownLayouts {
    private static final int KEPT = 8;

    private record Latest(ClickLayout... layouts) {}

    // Apart, since a line must not be read by a layout that has a line's end in it.
    private volatile Latest ofLines = new Latest();
    private volatile Latest ofJson = new Latest();

    /** The place of the layout that fitted last, which is tried first. It is only a hint, so threads may race for it. */
    int fitted;

    /** The newest comes first. The array never changes. */
    ClickLayout[] of(JsonBytes json) {
        return (json.inOneLine ? ofLines : ofJson).layouts;
    }

    void add(JsonBytes json, ClickLayout layout) {
        ClickLayout[] known = of(json);
        if (Arrays.asList(known).contains(layout)) {
            return;
        }
        Latest latest = new Latest(
                Stream.concat(Stream.of(layout), Stream.of(known)).limit(KEPT).toArray(ClickLayout[]::new));
        if (json.inOneLine) {
            ofLines = latest;
        } else {
            ofJson = latest;
        }
    }
}
