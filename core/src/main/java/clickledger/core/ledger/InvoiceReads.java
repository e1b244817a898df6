package clickledger.core.ledger;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Request;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads of a closed period's invoices, from a ledger shard's leader. They fail with {@code CONFLICT} until the shard
 * has closed the period. {@code firstNumber} is the number that the period's seal gives to this shard's first invoice.
 */
public final class InvoiceReads {
    private InvoiceReads() {}

    /** Fails with {@code NOT_FOUND} if the advertiser has no lines, credits or overdelivery. The page is of its lines. */
    @Format("invoices.read-invoice")
    public record ReadInvoice(int period, long firstNumber, long advertiserId, Page page)
            implements Request<InvoiceWithLines> {}

    @Format("invoices.invoice-with-lines")
    public record InvoiceWithLines(
            Invoice invoice, List<Line> lines, @Nullable String nextCursor) {}

    /** The shard's invoices, in order of advertiser and so of number. */
    @Format("invoices.list-invoices")
    public record ListInvoices(int period, long firstNumber, Page page) implements Request<Invoices> {}

    @Format("invoices")
    public record Invoices(List<Invoice> invoices, @Nullable String nextCursor) {

        @JsonValue
        PackedPage packed() {
            return new PackedPage(0, PackedPage.pack(invoices, Invoice::write), nextCursor, false);
        }

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static Invoices of(PackedPage page) {
            return new Invoices(page.unpack(Invoice::read), page.nextCursor());
        }
    }

    /** One advertiser's invoices from a period back. Each is numbered as if its period's first in this shard had number 1. */
    @Format("invoices.list-of-advertiser")
    public record ListInvoicesOf(long advertiserId, int newestPeriod, int limit) implements Request<Invoices> {}

    /** The lines of all the shard's invoices, in order of advertiser, ad and service period. */
    @Format("invoices.list-lines")
    public record ListLines(int period, Page page) implements Request<Lines> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    @Format("invoices.lines")
    public record Lines(List<Line> lines, @Nullable String nextCursor) {

        @JsonValue
        PackedPage packed() {
            return new PackedPage(0, PackedPage.pack(lines, Line::write), nextCursor, false);
        }

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static Lines of(PackedPage page) {
            return new Lines(page.unpack(Line::read), page.nextCursor());
        }
    }

    /** The windows behind one line, in order of time. They are a day's minutes at most. */
    @Format("invoices.read-line-windows")
    public record ReadLineWindows(int period, long advertiserId, long adId, int servicePeriod)
            implements Request<LineWindows> {}

    @Format("invoices.line-windows")
    public record LineWindows(List<Sealing.WindowSum> windows) {}

    /** What an invoice bills for earlier days, in order of day, ad and reason. */
    @Format("invoices.read-prior-changes")
    public record ReadPriorChanges(int period, long advertiserId, Page page) implements Request<PriorChangeList> {}

    @Format("invoices.prior-change-list")
    public record PriorChangeList(
            List<PriorChange> changes, @Nullable String nextCursor) {}

    public record PriorChange(int servicePeriod, long adId, Reason reason, Amounts delta) {}

    /**
     * One advertiser's bill for one period.
     *
     * @param amountDue in the currency's minor unit
     * @param roundingMicros what rounding added
     * @param priorMicros the sum of the advertiser's earlier invoices, before rounding
     * @param credits null if it has none
     * @param overdelivery likewise
     */
    public record Invoice(
            long number,
            long advertiserId,
            int period,
            Amounts total,
            BigInteger amountDue,
            BigInteger roundingMicros,
            BigInteger priorMicros,
            @Since(3) @Nullable CreditSum credits,
            @Since(5) @Nullable CreditSum overdelivery) {
        /** Stands before the credits of a packed invoice that has any. No invoice has this number. */
        private static final long HAS_CREDITS = -1;

        /** The same for its overdelivery, which comes first. */
        private static final long HAS_OVERDELIVERY = -2;

        public CreditSum overdeliverySum() {
            return Objects.requireNonNullElse(overdelivery, CreditSum.ZERO);
        }

        public CreditSum creditSum() {
            return Objects.requireNonNullElse(credits, CreditSum.ZERO);
        }

        void write(ByteWriter rows) {
            if (overdelivery != null) {
                rows.writeSigned(HAS_OVERDELIVERY);
                overdelivery.write(rows);
            }
            if (credits != null) {
                rows.writeSigned(HAS_CREDITS);
                credits.write(rows);
            }
            rows.writeSigned(number);
            rows.writeSigned(advertiserId);
            rows.writeSigned(period);
            PackedPage.writeAmounts(rows, total);
            rows.writeMoney(amountDue);
            rows.writeMoney(roundingMicros);
            rows.writeMoney(priorMicros);
        }

        static Invoice read(ByteReader rows) {
            long first = rows.readSigned();
            CreditSum overdelivery = first == HAS_OVERDELIVERY ? CreditSum.read(rows) : null;
            first = overdelivery == null ? first : rows.readSigned();
            CreditSum credits = first == HAS_CREDITS ? CreditSum.read(rows) : null;
            return new Invoice(
                    credits == null ? first : rows.readSigned(),
                    rows.readSigned(),
                    (int) rows.readSigned(),
                    PackedPage.readAmounts(rows),
                    rows.readMoney(),
                    rows.readMoney(),
                    rows.readMoney(),
                    credits,
                    overdelivery);
        }
    }

    /** What one ad's windows of one service period bill. There is no line whose three figures are all zero. */
    public record Line(long advertiserId, long adId, int servicePeriod, Amounts total) {
        void write(ByteWriter rows) {
            rows.writeSigned(advertiserId);
            rows.writeSigned(adId);
            rows.writeSigned(servicePeriod);
            PackedPage.writeAmounts(rows, total);
        }

        static Line read(ByteReader rows) {
            return new Line(
                    rows.readSigned(), rows.readSigned(), (int) rows.readSigned(), PackedPage.readAmounts(rows));
        }
    }
}
