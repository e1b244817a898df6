package clickledger.storage.runs;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CreditSum;
import clickledger.core.ledger.InvoiceReads.Line;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.Statement;
import clickledger.core.ledger.store.Sum;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A statement as one file of three tables, in the row format of runs. A line has its service period in the place of the
 * minute. An account is one row in each of the other two: its total, with its invoice's place as the publish, and the
 * sum of its earlier invoices. A statement with credits has a fourth table, with their count in the place of the clicks.
 * One with overdelivery has that table even if it is empty, and a fifth of those lines.
 */
final class PackedStatement implements Statement {
    private static final int LINES = 0;
    private static final int TOTALS = 1;
    private static final int PRIOR_TOTALS = 2;
    private static final int CREDITS = 3;
    private static final int OVERDELIVERY = 4;

    private final SectionedFile file;

    PackedStatement(CheckedFile file) {
        this.file = new SectionedFile(file);
    }

    @Override
    public FileRef file() {
        return file.file().ref();
    }

    @Override
    public Iterator<Account> accounts(long advertiserId) {
        RowCursor totals = file.table(TOTALS);
        RowCursor priorTotals = file.table(PRIOR_TOTALS);
        LongFunction<CreditSum> credits = credits();
        LongFunction<CreditSum> overdelivery = overdeliverySums();
        return iterate(totals, totals.seek(advertiserId, 0, 0, 0), () -> {
            Row total = totals.row();
            priorTotals.seek(total.advertiserId, 0, 0, 0);
            return new Account(
                    total.advertiserId,
                    total.publish,
                    total.amounts(),
                    credits.apply(total.advertiserId),
                    overdelivery.apply(total.advertiserId),
                    priorTotals.row().costMicros());
        });
    }

    @Override
    public @Nullable Account accountBefore(long advertiserId, BigInteger nextPriorMicros) {
        RowCursor totals = file.table(TOTALS);
        if (!totals.seek(advertiserId, 0, 0, 0) || totals.row().advertiserId != advertiserId) {
            return null;
        }
        Amounts total = totals.row().amounts();
        CreditSum credits = credits().apply(advertiserId);
        CreditSum overdelivery = overdeliverySums().apply(advertiserId);
        return new Account(
                advertiserId,
                totals.row().publish,
                total,
                credits,
                overdelivery,
                nextPriorMicros
                        .subtract(total.costMicros())
                        .add(credits.micros())
                        .add(overdelivery.micros()));
    }

    /** Gives the credits of advertisers that are asked for in order. */
    private LongFunction<CreditSum> credits() {
        if (!file.hasSection(CREDITS)) {
            return _ -> CreditSum.ZERO;
        }
        RowCursor credits = file.table(CREDITS);
        return advertiserId -> credits.seek(advertiserId, 0, 0, 0) && credits.row().advertiserId == advertiserId
                ? new CreditSum(credits.row().clicks, credits.row().costMicros())
                : CreditSum.ZERO;
    }

    @Override
    public Iterator<Line> lines(long advertiserId, long adId, int servicePeriod) {
        RowCursor lines = file.table(LINES);
        return iterate(lines, lines.seek(advertiserId, 0, adId, servicePeriod), () -> {
            Row line = lines.row();
            return new Line(line.advertiserId, line.adId, line.minute, line.amounts());
        });
    }

    @Override
    public Iterator<Overdelivery> overdelivery(long advertiserId, long campaignId, int day) {
        if (!file.hasSection(OVERDELIVERY)) {
            return Collections.emptyIterator();
        }
        RowCursor lines = file.table(OVERDELIVERY);
        return iterate(lines, lines.seek(advertiserId, 0, campaignId, day), () -> {
            Row line = lines.row();
            return new Overdelivery(line.advertiserId, line.adId, line.minute, line.costMicros());
        });
    }

    /** Sums the overdelivery of advertisers that are asked for in order. */
    private LongFunction<CreditSum> overdeliverySums() {
        if (!file.hasSection(OVERDELIVERY)) {
            return _ -> CreditSum.ZERO;
        }
        RowCursor lines = file.table(OVERDELIVERY);
        return advertiserId -> {
            Sum sum = new Sum();
            for (boolean more = lines.seek(advertiserId, 0, 0, 0);
                    more && lines.row().advertiserId == advertiserId;
                    more = lines.next()) {
                sum.add(lines.row());
            }
            return new CreditSum(sum.entries, sum.costMicros());
        };
    }

    private static <T> Iterator<T> iterate(RowCursor cursor, boolean onRow, Supplier<T> present) {
        return new Iterator<>() {
            private boolean more = onRow;

            @Override
            public boolean hasNext() {
                return more;
            }

            @Override
            public T next() {
                if (!more) {
                    throw new NoSuchElementException();
                }
                T value = present.get();
                more = cursor.next();
                return value;
            }
        };
    }

    /** Writes the tables side by side. */
    static final class FileWriter implements Statement.Writer {
        private final FileStore store;
        private final CheckedFile.Writer file;
        private final TableWriter lines;
        private final TableWriter totals;
        private final TableWriter priorTotals;
        private final Row row = new Row();
        private @Nullable TableWriter credits;
        private @Nullable TableWriter overdelivery;

        FileWriter(FileStore store, String name) {
            this.store = store;
            file = new CheckedFile.Writer(store, name);
            lines = new TableWriter(file);
            totals = new TableWriter(file);
            priorTotals = new TableWriter(file);
            row.entries = 1;
        }

        @Override
        public void add(Line line) {
            row.setKey(line.advertiserId(), 0, line.adId(), line.servicePeriod());
            write(lines, 0, line.total());
        }

        @Override
        public void add(Account account) {
            row.setKey(account.advertiserId(), 0, 0, 0);
            write(totals, account.invoice(), account.total());
            write(priorTotals, 0, new Amounts(0, 0, account.priorMicros()));
            if (account.credits().count() > 0) {
                credits = credits == null ? new TableWriter(file) : credits;
                write(
                        credits,
                        0,
                        new Amounts(
                                account.credits().count(), 0, account.credits().micros()));
            }
        }

        @Override
        public void add(Overdelivery line) {
            credits = credits == null ? new TableWriter(file) : credits;
            overdelivery = overdelivery == null ? new TableWriter(file) : overdelivery;
            row.setKey(line.advertiserId(), 0, line.campaignId(), line.day());
            write(overdelivery, 0, new Amounts(0, 0, line.micros()));
        }

        private void write(TableWriter table, long invoice, Amounts amounts) {
            row.publish = invoice;
            row.setAmounts(amounts);
            table.add(row);
        }

        @Override
        public Statement finish() {
            List<byte[]> sections = new ArrayList<>(List.of(lines.finish(), totals.finish(), priorTotals.finish()));
            if (credits != null) {
                sections.add(credits.finish());
            }
            if (overdelivery != null) {
                sections.add(overdelivery.finish());
            }
            FileRef ref = SectionedFile.finish(file, sections);
            return new PackedStatement(new CheckedFile(store, ref));
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
