package clickledger.storage.runs;

import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.Sum;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Compares a written run's roll-ups with its entries. It shares no summing with {@link RollUps}: each side of a
 * rolled-up hour is reduced to a total and a linear digest.
 */
final class RollUpCheck {
    private final RowCursor table;
    private final boolean keepsAds;
    private final boolean keepsMinutes;

    /** Whether a table covers each ad's hour or not by itself, or else each advertiser's. */
    private final boolean coversSingleAds;

    private final Row group = new Row();
    private final Sum ofEntries = new Sum();
    private final Sum ofTable = new Sum();
    private long difference;
    private boolean tableHasMore;
    private boolean agrees = true;

    private RollUpCheck(RowCursor table, boolean keepsAds, boolean keepsMinutes) {
        this.table = table;
        this.keepsAds = keepsAds;
        this.keepsMinutes = keepsMinutes;
        coversSingleAds = keepsAds && keepsMinutes;
        tableHasMore = table.next();
    }

    static boolean holds(PackedRun run) {
        RollUpCheck[] checks = {
            new RollUpCheck(run.advertiserMinutes(), false, true),
            new RollUpCheck(run.adMinutes(), true, true),
            new RollUpCheck(run.adHours(), true, false)
        };
        run.readBack(entry -> {
            for (RollUpCheck check : checks) {
                if (check.isOpen()) {
                    check.add(entry);
                }
            }
        });
        return Arrays.stream(checks).allMatch(RollUpCheck::finish);
    }

    private boolean isOpen() {
        return tableHasMore || ofTable.entries > 0;
    }

    private void add(Row entry) {
        if (!isInGroup(entry)) {
            endGroup();
            group.set(entry);
            for (; tableHasMore && isInGroup(table.row()); tableHasMore = table.next()) {
                ofTable.add(table.row());
                difference -= digest(table.row());
            }
        }
        if (ofTable.entries > 0) {
            ofEntries.add(entry);
            difference += digest(entry);
        }
    }

    /** A row for an hour that has no entries is never passed, so the table is not read to its end. */
    private boolean finish() {
        endGroup();
        return agrees && !tableHasMore;
    }

    private void endGroup() {
        agrees &= difference == 0
                && ofEntries.entries == ofTable.entries
                && ofEntries.costHigh == ofTable.costHigh
                && ofEntries.publish == ofTable.publish
                && ofEntries.reason == ofTable.reason;
        ofEntries.clear();
        ofTable.clear();
    }

    private boolean isInGroup(Row row) {
        return row.advertiserId == group.advertiserId
                && row.hour == group.hour
                && (!coversSingleAds || row.adId == group.adId);
    }

    private long digest(Row row) {
        long weight = HashCommon.mix((keepsAds ? HashCommon.mix(row.adId) : 0) + (keepsMinutes ? row.minute : 0)) | 1;
        return weight
                * (row.costLow
                        + row.clicks * 0x9E3779B97F4A7C15L
                        + row.voided * 0xC2B2AE3D27D4EB4FL
                        + row.entries * 0xD6E8FEB86659FD93L);
    }
}
