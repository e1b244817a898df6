package clickledger.core.ledger.read;

import clickledger.core.ledger.Page;
import clickledger.core.replica.Refusal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/** The text of page cursors: numbers in base 36, then a checksum that also tells one list's cursors from another's. */
final class LedgerCursors {
    private static final int RADIX = Character.MAX_RADIX;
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
        String text = Arrays.stream(values)
                .mapToObj(value -> Long.toString(value, RADIX))
                .collect(Collectors.joining("."));
        CRC32C crc = new CRC32C();
        crc.update((list + text).getBytes(StandardCharsets.UTF_8));
        return text + "." + Long.toString(crc.getValue(), RADIX);
    }

    /** Checks the page, and gives its cursor's numbers. They are all 0 for the first page. */
    long[] decode(Page page) {
        if (page.limit() < 1 || page.limit() > MAX_LIMIT) {
            throw new Refusal(Refusal.Code.INVALID, "limit must be from 1 to " + MAX_LIMIT);
        }
        String cursor = page.cursor();
        if (cursor == null) {
            return new long[fields];
        }
        long[] values;
        try {
            values = Arrays.stream(cursor.split("\\.", -1))
                    .limit(fields)
                    .mapToLong(text -> Long.parseLong(text, RADIX))
                    .toArray();
        } catch (NumberFormatException e) {
            throw invalid();
        }
        if (values.length != fields
                || Arrays.stream(values, 0, unsignedFields).anyMatch(value -> value < 0)
                || !encode(values).equals(cursor)) {
            throw invalid();
        }
        return values;
    }

    Refusal invalid() {
        return new Refusal(Refusal.Code.INVALID, "cursor is not a next_cursor of this list of " + list);
    }
}
