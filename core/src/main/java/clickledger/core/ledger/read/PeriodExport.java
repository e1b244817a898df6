package clickledger.core.ledger.read;

import clickledger.core.io.ByteWriter;
import clickledger.core.ledger.ExportedRows;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.Sealing.ExportedChain;
import clickledger.core.ledger.Sealing.ExportedEntries;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.Run;
import java.util.ArrayList;
import java.util.List;

/** Streams what an offline verifier needs of a closed period: its entries and the publishes of its chain. */
public final class PeriodExport {
    private static final LedgerCursors ENTRY_CURSORS = new LedgerCursors("exported entries", 3);
    private static final LedgerCursors CHAIN_CURSORS = new LedgerCursors("publishes", 1);

    private PeriodExport() {}

    /** A page ends between windows, so it may pass the limit by the rest of one. */
    public static ExportedEntries entries(View view, int period, Page page) {
        long[] cursor = ENTRY_CURSORS.decode(page);
        Row window = new Row();
        window.setWindow(cursor[0], cursor[1], (int) cursor[2]);
        ByteWriter rows = new ByteWriter(1024);
        RowCursor entries = view.entries(run -> run.mayBill(period));
        int count = 0;
        for (boolean more = entries.seek(window.advertiserId, window.hour, window.adId, window.minute);
                more;
                more = entries.next()) {
            Row entry = entries.row();
            if (entry.period != period) {
                continue;
            }
            if (count >= page.limit() && entry.compareKey(window) != 0) {
                return new ExportedEntries(
                        rows.toArray(), ENTRY_CURSORS.encode(entry.advertiserId, entry.adId, entry.minute));
            }
            ExportedRows.append(rows, entry);
            window.setWindow(entry.advertiserId, entry.adId, entry.minute);
            count++;
        }
        return new ExportedEntries(rows.toArray(), null);
    }

    public static ExportedChain chain(View view, int period, Page page) {
        long first = CHAIN_CURSORS.decode(page)[0];
        List<Publish> publishes = new ArrayList<>();
        for (Run run : view.runs(summary -> summary.mayBill(period))) {
            for (long number = Math.max(first, run.summary().firstPublish());
                    number <= run.summary().lastPublish();
                    number++) {
                Publish publish = run.publish(number);
                if (publish.links().stream().noneMatch(link -> link.period() == period)) {
                    continue;
                }
                if (publishes.size() == page.limit()) {
                    return new ExportedChain(publishes, CHAIN_CURSORS.encode(number));
                }
                publishes.add(publish);
            }
        }
        return new ExportedChain(publishes, null);
    }
}
