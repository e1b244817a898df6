package clickledger.server.billing;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.credits.GivenCredit;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.InvoiceReads.Invoice;
import clickledger.core.ledger.InvoiceReads.InvoiceWithLines;
import clickledger.core.ledger.InvoiceReads.PriorChange;
import clickledger.core.ledger.InvoiceReads.PriorChangeList;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.sealing.Seal;
import clickledger.server.http.Caller;
import clickledger.server.http.Download;
import clickledger.server.http.Money;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Reply;
import com.github.mustachejava.DefaultMustacheFactory;
import com.github.mustachejava.MustacheFactory;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** One invoice as a page to print. It is streamed, since an invoice can have 250,000 lines. */
final class InvoicePrint {
    static final String CONTENT_TYPE = "text/html; charset=utf-8";

    private static final int PAGE_ROWS = 10_000;
    private static final MustacheFactory TEMPLATES = new DefaultMustacheFactory("clickledger/server/billing");

    private final NodeServices node;
    private final Seal seal;
    private final Invoice invoice;
    private Amounts ownDay = Amounts.ZERO;
    private boolean anyPriorChange;
    private boolean anyCredit;
    private boolean anyOverdelivery;

    InvoicePrint(NodeServices node, Seal seal, Invoice invoice) {
        this.node = node;
        this.seal = seal;
        this.invoice = invoice;
    }

    CompletableFuture<Reply> reply(Caller caller) {
        long advertiserId = invoice.advertiserId();
        return new Download()
                .add(() -> render("invoice-head", summary()))
                .add(
                        cursor -> SealedInvoices.read(node, seal, advertiserId, new Page(PAGE_ROWS, cursor)),
                        InvoiceWithLines::nextCursor,
                        this::ownLines)
                .add(
                        cursor -> node.askLedger(
                                advertiserId,
                                new InvoiceReads.ReadPriorChanges(
                                        seal.period(), advertiserId, new Page(PAGE_ROWS, cursor))),
                        PriorChangeList::nextCursor,
                        this::priorChanges)
                .add(
                        cursor -> invoice.credits() == null
                                ? CompletableFuture.completedFuture(CreditPage.EMPTY)
                                : CreditPage.billed(
                                        node, caller, seal.period(), advertiserId, new Page(PAGE_ROWS, cursor)),
                        CreditPage::nextCursor,
                        this::credits)
                .add(
                        cursor -> SealedInvoices.overdelivery(node, invoice, new Page(PAGE_ROWS, cursor)),
                        BudgetRequests.OverdeliveryLines::nextCursor,
                        this::overdelivery)
                .add(() -> render("invoice-totals", summary()))
                .reply(CONTENT_TYPE)
                .thenApply(reply ->
                        reply.withHeader("content-security-policy", "default-src 'none'; style-src 'unsafe-inline'"));
    }

    private byte[] ownLines(InvoiceWithLines page) {
        List<InvoiceReads.Line> lines = page.lines().stream()
                .filter(line -> line.servicePeriod() == seal.period())
                .toList();
        ownDay = lines.stream().map(InvoiceReads.Line::total).reduce(ownDay, Amounts::plus);
        return render(
                "invoice-lines",
                Map.of(
                        "lines",
                        lines.stream()
                                .map(line -> Map.of(
                                        "ad", Long.toString(line.adId()),
                                        "gross",
                                                count(line.total().clicks()
                                                        + line.total().voided()),
                                        "voided", count(line.total().voided()),
                                        "clicks", count(line.total().clicks()),
                                        "cost", micros(line.total().costMicros())))
                                .toList()));
    }

    private byte[] priorChanges(PriorChangeList page) {
        boolean first = !anyPriorChange && !page.changes().isEmpty();
        anyPriorChange |= first;
        return render(
                "invoice-changes",
                Map.of(
                        "first",
                        first,
                        "changes",
                        page.changes().stream().map(InvoicePrint::row).toList()));
    }

    private static Map<String, String> row(PriorChange change) {
        return Map.of(
                "day", BillingCalendar.name(change.servicePeriod()),
                "ad", Long.toString(change.adId()),
                "reason", inWords(change.reason()),
                "clicks", count(change.delta().clicks()),
                "cost", micros(change.delta().costMicros()));
    }

    private byte[] credits(CreditPage page) {
        boolean first = !anyCredit && !page.entries().isEmpty();
        anyCredit |= first;
        return render(
                "invoice-credits",
                Map.of(
                        "first",
                        first,
                        "credits",
                        page.entries().stream()
                                .map(entry -> creditRow(entry.credit()))
                                .toList()));
    }

    /** The page is for the advertiser, whoever prints it. Its amounts add up to the bill, so a credit is negative. */
    private static Map<String, String> creditRow(GivenCredit credit) {
        return Map.of(
                "id", credit.id(),
                "kind",
                        (credit.amountMicros() > 0 ? "Credit" : "Charge") + " ("
                                + credit.kind().label() + ")",
                "reason", Objects.toString(credit.publicReason(), ""),
                "ad", Objects.toString(credit.adId(), ""),
                "day", credit.servicePeriod() == null ? "" : BillingCalendar.name(credit.servicePeriod()),
                "amount", micros(BigInteger.valueOf(-credit.amountMicros())));
    }

    private byte[] overdelivery(BudgetRequests.OverdeliveryLines page) {
        boolean first = !anyOverdelivery && !page.lines().isEmpty();
        anyOverdelivery |= first;
        return render(
                "invoice-overdelivery",
                Map.of(
                        "first",
                        first,
                        "lines",
                        page.lines().stream()
                                .map(line -> Map.of(
                                        "campaign",
                                        Long.toString(line.campaignId()),
                                        "day",
                                        BillingCalendar.name(line.day()),
                                        "reason",
                                        line.micros().signum() > 0
                                                ? "Cost beyond the budget"
                                                : "Less is beyond the budget than was credited",
                                        "amount",
                                        micros(line.micros().negate())))
                                .toList()));
    }

    private static String inWords(Reason reason) {
        return switch (reason) {
            case ON_TIME, LATE -> "Clicks that arrived after that day was closed";
            case FRAUD -> "Credit for clicks voided as fraud";
            case REINSTATED -> "Clicks reinstated after a void was retracted";
            case RECOUNT -> "Correction by the recount";
        };
    }

    private Map<String, String> summary() {
        Map<String, String> fields = new HashMap<>();
        fields.put("series", ClusterSpec.seriesOf(seal.clusterId()));
        fields.put("number", Long.toString(invoice.number()));
        fields.put("advertiser", Long.toString(invoice.advertiserId()));
        fields.put("period", BillingCalendar.name(seal.period()));
        fields.put("zone", node.spec().calendar().zone());
        fields.put("currency", seal.currency());
        fields.put("seal", seal.hash());
        fields.put("clicks", count(invoice.total().clicks()));
        fields.put("ownDay", micros(ownDay.costMicros()));
        fields.put("earlierDays", micros(invoice.total().minus(ownDay).costMicros()));
        if (invoice.credits() != null) {
            fields.put("credits", micros(invoice.credits().micros().negate()));
        }
        if (invoice.overdelivery() != null) {
            fields.put("overdelivery", micros(invoice.overdelivery().micros().negate()));
        }
        fields.put("rounding", micros(invoice.roundingMicros()));
        fields.put("dueLabel", invoice.amountDue().signum() < 0 ? "Amount credited" : "Amount due");
        fields.put(
                "due",
                Money.format(new BigDecimal(invoice.amountDue(), node.spec().currencyDigits())));
        return fields;
    }

    private static String count(long clicks) {
        return Money.format(BigDecimal.valueOf(clicks));
    }

    private static String micros(BigInteger micros) {
        return Money.format(Money.ofMicros(micros));
    }

    private static byte[] render(String template, Map<String, ?> fields) {
        return TEMPLATES
                .compile(template + ".mustache")
                .execute(new StringWriter(), fields)
                .toString()
                .getBytes(UTF_8);
    }
}
