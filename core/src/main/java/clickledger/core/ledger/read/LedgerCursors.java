package clickledger.core.ledger.read;

import clickledger.core.io.Cursors;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.PublishMark;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.replica.Refusal;
import java.util.Arrays;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The cursors of one of the ledger's lists, each a few numbers. */
final class LedgerCursors {
    private static final int MAX_LIMIT = 1_000_000;

    private final String list;
    private final int fields;
    private final int unsignedFields;

    LedgerCursors(String list, int fields) {
        this(list, fields, fields);
    }

    /** Only the first {@code unsignedFields} can't be negative. */
    LedgerCursors(String list, int fields, int unsignedFields) {
        this.unsignedFields = unsignedFields;
        this.list = list;
        this.fields = fields;
    }

    String encode(long... values) {
        return Cursors.encode(list, values);
    }

    /** A digest of 0 is left out. */
    String encodeMarked(int digest, long... values) {
        return encode(
                digest == 0
                        ? values
                        : LongStream.concat(Arrays.stream(values), LongStream.of(digest))
                                .toArray());
    }

    /** Checks the page, and gives its cursor's numbers. They are all 0 for the first page. */
    long[] decode(Page page) {
        return decode(page, 0);
    }

    /** For a list whose cursors may have so many more numbers. Those that are absent are 0. */
    long[] decode(Page page, int optionalFields) {
        if (page.limit() < 1 || page.limit() > MAX_LIMIT) {
            throw new Refusal(Refusal.Code.INVALID, "limit must be from 1 to " + MAX_LIMIT);
        }
        String cursor = page.cursor();
        if (cursor == null) {
            return new long[fields + optionalFields];
        }
        return Cursors.decode(list, cursor, long[].class)
                .filter(values -> (values.length == fields || values.length == fields + optionalFields)
                        && Arrays.stream(values, 0, unsignedFields).allMatch(value -> value >= 0))
                .map(values -> Arrays.copyOf(values, fields + optionalFields))
                .orElseThrow(this::invalid);
    }

    /** What all pages of a listing show. */
    record Fixed(Selection selection, long watermarkMs, int digest) {}

    /**
     * For a list whose cursors begin with the publish and the watermark of its first page, and may end in that publish's digest.
     *
     * @param through what the list shows as of a publish
     */
    Fixed fix(View view, Page page, @Nullable Long asOfMs, LongFunction<Selection> through) {
        long[] cursor = decode(page, 1);
        int digest = (int) cursor[fields];
        view.require(new PublishMark(cursor[0], digest));
        View.Moment moment = page.cursor() == null ? view.moment(asOfMs) : new View.Moment(cursor[0], cursor[1]);
        Selection selection = through.apply(moment.publish());
        // An empty list has no cursor, and must not wait for a quiet shard's cold disk.
        if (digest == 0 && view.runs().stream().map(SortedRun::summary).anyMatch(selection::mayBeIn)) {
            digest = view.markOf(moment.publish()).digest();
        }
        return new Fixed(selection, moment.watermarkMs(), digest);
    }

    Refusal invalid() {
        return new Refusal(Refusal.Code.INVALID, "cursor is not a next_cursor of this list of " + list);
    }
}
