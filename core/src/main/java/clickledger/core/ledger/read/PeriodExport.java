package clickledger.core.ledger.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.ByteWriter;
import clickledger.core.io.Sha256;
import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.ExportedRows;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.Sealing.ExportedChain;
import clickledger.core.ledger.Sealing.ExportedEntries;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.SortedRun;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Streams what an offline verifier needs of a closed period: its entries and the publishes of its chain. */
public final class PeriodExport {
    private static final LedgerCursors ENTRY_CURSORS = new LedgerCursors("exported entries", 3);
    private static final LedgerCursors CHAIN_CURSORS = new LedgerCursors("publishes", 1);
    private static final int HASHED_AT_ONCE = 1000;
    private static final Comparator<Adjustment> WINDOW_ORDER = Comparator.comparingLong(Adjustment::advertiserId)
            .thenComparingLong(Adjustment::adId)
            .thenComparingInt(Adjustment::minute);

    private PeriodExport() {}

    public static ExportedEntries entries(View view, int period, Page page) {
        ByteWriter rows = new ByteWriter(1024);
        String next = scan(view, period, page, entry -> ExportedRows.append(rows, entry));
        return new ExportedEntries(rows.toArray(), next);
    }

    public static ExportedEntries sums(View view, int period, Page page) {
        Long2ObjectMap<Row> sums = new Long2ObjectLinkedOpenHashMap<>();
        String next = scan(view, period, page, entry -> {
            Row sum = sums.computeIfAbsent((long) entry.minute << Byte.SIZE | entry.reason, (long _) -> new Row());
            sum.minute = entry.minute;
            sum.period = period;
            sum.add(entry);
        });
        ByteWriter rows = new ByteWriter(1024);
        sums.values().forEach(sum -> ExportedRows.append(rows, sum));
        return new ExportedEntries(rows.toArray(), next);
    }

    /** Gives the next cursor. A page ends between windows, so it may pass the limit by the rest of one. */
    private static @Nullable String scan(View view, int period, Page page, Consumer<Row> into) {
        long[] cursor = ENTRY_CURSORS.decode(page);
        Row window = new Row();
        window.setWindow(cursor[0], cursor[1], (int) cursor[2]);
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
                return ENTRY_CURSORS.encode(entry.advertiserId, entry.adId, entry.minute);
            }
            into.accept(entry);
            window.setWindow(entry.advertiserId, entry.adId, entry.minute);
            count++;
        }
        return null;
    }

    /** A publish counts as one row and one for each of its adjustments, and a page may pass the limit by one publish. */
    public static ExportedChain chain(View view, int period, Page page) {
        long first = CHAIN_CURSORS.decode(page)[0];
        List<Publish> publishes = new ArrayList<>();
        long rows = 0;
        for (SortedRun run : view.runs(summary -> summary.mayBill(period))) {
            for (long number = Math.max(first, run.summary().firstPublish());
                    number <= run.summary().lastPublish();
                    number++) {
                Publish publish = run.publish(number);
                if (publish.links().stream().noneMatch(link -> link.period() == period)) {
                    continue;
                }
                if (rows >= page.limit()) {
                    return new ExportedChain(publishes, CHAIN_CURSORS.encode(number));
                }
                publishes.add(publish);
                rows += 1 + publish.adjustments().size();
            }
        }
        return new ExportedChain(publishes, null);
    }

    /** docs/internals/sealing.md specifies the bytes, which never change. */
    public static String evidenceHash(View view, int period) {
        MessageDigest digest = Sha256.newDigest();
        String cursor = null;
        do {
            ExportedChain page = chain(view, period, new Page(HASHED_AT_ONCE, cursor));
            for (Publish publish : page.publishes()) {
                publish.adjustments().stream()
                        .sorted(WINDOW_ORDER)
                        .map(adjustment -> publish.number() + "," + publish.round() + "," + adjustment.advertiserId()
                                + ","
                                + adjustment.adId() + "," + adjustment.minute() * Row.MINUTE_MS + ","
                                + Sha256.hex(List.of(adjustment.evidence().getBytes(UTF_8))) + "\n")
                        .forEach(line -> digest.update(line.getBytes(UTF_8)));
            }
            cursor = page.nextCursor();
        } while (cursor != null);
        return HexFormat.of().formatHex(digest.digest());
    }
}
