package clickledger.server.ingest;

import clickledger.core.clicks.StoreAttempts;
import clickledger.core.clicks.Stored;
import clickledger.core.io.ByteWriter;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import java.util.List;

/** Attempts as packed rows. */
final class ClickPart extends Part {
    private static final int USUAL_ROW_BYTES = 32;

    /** The part's own buffer until it is joined, and then the message's, so that rows under way are held only once. */
    private ByteWriter rows;

    private int start;

    ClickPart(int expectedBytes) {
        super(expectedBytes / USUAL_ROW_BYTES);
        rows = new ByteWriter(expectedBytes);
    }

    static StoreAttempts join(List<ClickPart> parts) {
        int bytes = 0;
        int count = 0;
        for (ClickPart part : parts) {
            bytes += part.bytes();
            count += part.items();
        }
        ByteWriter joined = new ByteWriter(bytes);
        for (ClickPart part : parts) {
            part.moveTo(joined);
        }
        return new StoreAttempts(joined.array(), count);
    }

    /** Where to append the row of the item with that index. */
    ByteWriter rowsFor(int index) {
        addIndex(index);
        return rows;
    }

    private void moveTo(ByteWriter joined) {
        start = joined.size();
        joined.write(rows.array(), 0, rows.size());
        rows = joined;
    }

    @Override
    int bytes() {
        return rows.size();
    }

    @Override
    void explain(Stored stored, int first, List<ItemResult> results) {
        AttemptRows row = new AttemptRows(rows.array(), start, rows.size());
        int rowsRead = 0;
        for (int item = 0; item < items(); item++) {
            ItemStatus status = stored.status(first + item);
            if (status == ItemStatus.TOO_OLD || status == ItemStatus.IN_FUTURE) {
                for (; rowsRead <= item; rowsRead++) {
                    row.next();
                }
                results.add(ItemResult.untimely(indexOf(item), row.eventTimeMs(), stored.stampMs()));
            } else if (status == ItemStatus.EARLY) {
                // An earlier try, whose answer was lost, may have stored it.
                results.add(ItemResult.retry(
                        indexOf(item), new Refusal(Refusal.Code.UNKNOWN, stored.whyEarly(first + item))));
            } else if (status != ItemStatus.ACCEPTED) {
                results.add(ItemResult.stored(indexOf(item), status));
            }
        }
    }
}
