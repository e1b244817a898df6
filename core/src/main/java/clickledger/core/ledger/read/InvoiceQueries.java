package clickledger.core.ledger.read;

import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.InvoiceReads.Invoice;
import clickledger.core.ledger.InvoiceReads.InvoiceWithLines;
import clickledger.core.ledger.InvoiceReads.Invoices;
import clickledger.core.ledger.InvoiceReads.Line;
import clickledger.core.ledger.InvoiceReads.Lines;
import clickledger.core.ledger.InvoiceReads.ListInvoices;
import clickledger.core.ledger.InvoiceReads.ReadInvoice;
import clickledger.core.ledger.InvoiceTree;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.store.Statement;
import clickledger.core.ledger.store.Statement.Account;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Refusal;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads invoices from a period's statement.
 *
 * @param currencyDigits the decimal places of the currency's minor unit
 */
public record InvoiceQueries(Statement statement, int currencyDigits) {
    private static final int MICRO_DIGITS = 6;
    private static final LedgerCursors INVOICE_CURSORS = new LedgerCursors("invoices", 1);
    private static final LedgerCursors LINE_CURSORS = new LedgerCursors("lines", 3);

    public InvoiceWithLines invoice(ReadInvoice request) {
        long advertiserId = request.advertiserId();
        Account account = accountOf(advertiserId);
        if (account == null || account.invoice() == 0) {
            throw new Refusal(
                    Refusal.Code.NOT_FOUND,
                    "advertiser " + advertiserId + " has no invoice for " + BillingCalendar.name(request.period()));
        }
        Lines lines = lines(advertiserId, advertiserId, request.page());
        return new InvoiceWithLines(
                invoiceOf(account, request.period(), request.firstNumber()), lines.lines(), lines.nextCursor());
    }

    public Invoices invoices(ListInvoices request) {
        List<Invoice> invoices = new ArrayList<>();
        Iterator<Account> accounts = statement.accounts(INVOICE_CURSORS.decode(request.page())[0]);
        while (accounts.hasNext()) {
            Account account = accounts.next();
            if (account.invoice() == 0) {
                continue;
            }
            if (invoices.size() == request.page().limit()) {
                return new Invoices(invoices, INVOICE_CURSORS.encode(account.advertiserId()));
            }
            invoices.add(invoiceOf(account, request.period(), request.firstNumber()));
        }
        return new Invoices(invoices, null);
    }

    /** The root of the {@link InvoiceTree} of all that the other reads give. */
    public String root(ClusterSpec spec, int period, long firstNumber) {
        InvoiceTree tree = new InvoiceTree(spec);
        Iterator<Line> lines = statement.lines(0, 0, 0);
        Line line = lines.hasNext() ? lines.next() : null;
        Iterator<Overdelivery> overdelivery = statement.overdelivery(0, 0, 0);
        for (Iterator<Account> accounts = statement.accounts(0); accounts.hasNext(); ) {
            Account account = accounts.next();
            if (account.invoice() != 0) {
                tree.add(invoiceOf(account, period, firstNumber));
            }
            while (line != null && line.advertiserId() <= account.advertiserId()) {
                tree.add(line);
                line = lines.hasNext() ? lines.next() : null;
            }
            for (long left = account.overdelivery().count(); left > 0; left--) {
                tree.add(overdelivery.next());
            }
        }
        return tree.root();
    }

    /** {@code newestFirst} are the statements of the newest period that is asked for, and of all before it */
    public static Invoices ofAdvertiser(
            List<Statement> newestFirst, int currencyDigits, InvoiceReads.ListInvoicesOf request) {
        List<Invoice> invoices = new ArrayList<>();
        Account account = null;
        for (int age = 0; age < newestFirst.size() && invoices.size() < request.limit(); age++) {
            InvoiceQueries period = new InvoiceQueries(newestFirst.get(age), currencyDigits);
            account = account == null
                    ? period.accountOf(request.advertiserId())
                    : period.statement().accountBefore(request.advertiserId(), account.priorMicros());
            if (account == null) {
                // Accounts are carried forward for ever, so no earlier statement has one.
                break;
            }
            if (account.invoice() != 0) {
                invoices.add(period.invoiceOf(account, request.newestPeriod() - age, 1));
            }
        }
        return new Invoices(invoices, null);
    }

    public Lines allLines(Page page) {
        return lines(0, Long.MAX_VALUE, page);
    }

    private Lines lines(long firstAdvertiserId, long lastAdvertiserId, Page page) {
        long[] cursor = LINE_CURSORS.decode(page);
        if (page.cursor() != null && (cursor[0] < firstAdvertiserId || cursor[0] > lastAdvertiserId)) {
            throw LINE_CURSORS.invalid();
        }
        List<Line> lines = new ArrayList<>();
        Iterator<Line> stored = statement.lines(Math.max(firstAdvertiserId, cursor[0]), cursor[1], (int) cursor[2]);
        while (stored.hasNext()) {
            Line line = stored.next();
            if (line.advertiserId() > lastAdvertiserId) {
                break;
            }
            if (lines.size() == page.limit()) {
                return new Lines(lines, LINE_CURSORS.encode(line.advertiserId(), line.adId(), line.servicePeriod()));
            }
            lines.add(line);
        }
        return new Lines(lines, null);
    }

    private @Nullable Account accountOf(long advertiserId) {
        Iterator<Account> accounts = statement.accounts(advertiserId);
        Account account = accounts.hasNext() ? accounts.next() : null;
        return account != null && account.advertiserId() == advertiserId ? account : null;
    }

    /** Earlier invoices asked for exactly the rounded prior total, so rounding never piles up. */
    private Invoice invoiceOf(Account account, int period, long firstNumber) {
        BigInteger billedMicros = account.balanceMicros().subtract(account.priorMicros());
        BigInteger due = minorUnits(account.balanceMicros()).subtract(minorUnits(account.priorMicros()));
        BigInteger dueMicros = due.multiply(BigInteger.TEN.pow(MICRO_DIGITS - currencyDigits));
        return new Invoice(
                firstNumber + account.invoice() - 1,
                account.advertiserId(),
                period,
                account.total(),
                due,
                dueMicros.subtract(billedMicros),
                account.priorMicros(),
                account.credits().count() == 0 ? null : account.credits(),
                account.overdelivery().count() == 0 ? null : account.overdelivery());
    }

    private BigInteger minorUnits(BigInteger micros) {
        return new BigDecimal(micros, MICRO_DIGITS)
                .setScale(currencyDigits, RoundingMode.HALF_EVEN)
                .unscaledValue();
    }
}
