package clickledger.core.ledger.budgets;

import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.SortedRun;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads some of the ledger's entries, an advertiser at a time and in no order. It is fastest if the advertisers come in order. */
final class AdvertiserEntries {
    private final List<SortedRun> runs;
    private final Predicate<Row> wanted;
    private final long lastHour;
    private final List<RowCursor> cursors = new ArrayList<>();
    private long lastAdvertiserId = Long.MAX_VALUE;

    /** It passes over the hours that begin at or after {@code endMs}. */
    AdvertiserEntries(List<SortedRun> runs, Predicate<Row> wanted, long endMs) {
        lastHour = (endMs - 1) / (Row.HOUR_MINUTES * Row.MINUTE_MS);
        this.runs = runs;
        this.wanted = wanted;
    }

    void forEach(long advertiserId, Consumer<Row> action) {
        if (advertiserId <= lastAdvertiserId) {
            cursors.clear();
            runs.forEach(run -> cursors.add(run.entries()));
        }
        lastAdvertiserId = advertiserId;
        for (Iterator<RowCursor> unended = cursors.iterator(); unended.hasNext(); ) {
            RowCursor entries = unended.next();
            boolean more = entries.seek(advertiserId, 0, 0, 0);
            for (;
                    more && entries.row().advertiserId == advertiserId && entries.row().hour <= lastHour;
                    more = entries.next()) {
                if (wanted.test(entries.row())) {
                    action.accept(entries.row());
                }
            }
            if (!more) {
                unended.remove();
            }
        }
    }
}
