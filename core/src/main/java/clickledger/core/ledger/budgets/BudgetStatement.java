package clickledger.core.ledger.budgets;

import clickledger.core.io.Cursors;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.ledger.BudgetClose;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.Page;
import java.util.Iterator;
import java.util.Locale;
import java.util.stream.Stream;

/** What one shard's close has worked out of its budgets, as a file beside the period's statement. Safe for any thread. */
public final class BudgetStatement {
    /** They are named as in an export. */
    public enum Table {
        /** The days that the period touches, and all later ones of their campaigns. */
        CAMPAIGN_DAYS(0),
        /** Of every campaign that has had a day. */
        CAMPAIGN_TOTALS(1),
        /** The period's own changes, and the older ones that its days rest on. */
        CAMPAIGNS(2),
        /** The period's own changes, and the older ones that its entries rest on. */
        CAMPAIGN_ADS(3);

        final int stored;

        Table(int stored) {
            this.stored = stored;
        }

        String label() {
            return name().toLowerCase(Locale.ROOT);
        }

        void writeLine(KeyedCursor row, TableLine line) {
            switch (this) {
                case CAMPAIGN_DAYS -> CampaignDay.at(row).writeLine(line);
                case CAMPAIGN_TOTALS -> CampaignTotal.at(row).writeLine(line);
                case CAMPAIGNS, CAMPAIGN_ADS -> BudgetChange.at(row).writeLine(line);
            }
        }
    }

    private final int period;
    private final KeyedFile file;
    private final BudgetClose close;

    public BudgetStatement(int period, FileStore store, FileRef ref, BudgetClose close) {
        this.period = period;
        this.file = new KeyedFile(store, ref);
        this.close = close;
    }

    int period() {
        return period;
    }

    public FileRef file() {
        return file.file().ref();
    }

    public BudgetClose close() {
        return close;
    }

    KeyedCursor open(Table table) {
        return file.open(table.stored);
    }

    /** In order of advertiser, campaign and day. */
    public Iterator<Overdelivery> overdelivery() {
        Iterator<Overdelivery> all = open(Table.CAMPAIGN_DAYS)
                .rowsFrom(0, 0, 0, row -> CampaignDay.at(row).overdelivery());
        return Stream.iterate(all, Iterator::hasNext, rest -> rest)
                .map(Iterator::next)
                .filter(line -> line.micros().signum() != 0)
                .iterator();
    }

    public BudgetRequests.TableText export(Table table, Page page) {
        KeyedCursor rows = open(table);
        KeyPlace from = KeyPlace.of(page);
        TableLine line = new TableLine();
        StringBuilder text = new StringBuilder();
        boolean more = rows.seek(from.advertiserId(), from.id(), from.order());
        for (int count = 0; more && count < page.limit(); count++, more = rows.next()) {
            table.writeLine(rows, line);
            text.append(line.end());
        }
        return new BudgetRequests.TableText(
                text.toString(),
                more ? Cursors.encode(new KeyPlace(rows.advertiserId(), rows.id(), rows.order())) : null);
    }
}
