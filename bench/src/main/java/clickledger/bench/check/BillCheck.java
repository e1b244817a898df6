package clickledger.bench.check;

import clickledger.bench.check.Expected.InvoiceLine;
import clickledger.bench.traffic.Traffic;
import clickledger.client.ClickLedgerClient;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.Currency;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** Compares sealed periods, in order: their totals, every invoice, and the lines of the sampled ads. */
final class BillCheck {
    private final ClickLedgerClient client;
    private final Expected expected;
    private final Traffic traffic;
    private final Mismatches differences;
    private final AdvertiserTotals billedBefore;
    private long nextNumber;

    BillCheck(ClickLedgerClient client, Expected expected, Mismatches differences) {
        this.client = client;
        this.expected = expected;
        this.traffic = expected.traffic;
        this.differences = differences;
        this.billedBefore = new AdvertiserTotals(expected.advertisers.size());
    }

    CheckReport.Period next(LocalDate period) {
        JsonNode seal = client.get("/v1/periods/" + period);
        JsonNode recount = seal.required("recount");
        ClickTotals total = expected.invoicesOf(period).sum().asBilled();
        differences.compare("period " + period, total, ClickTotals.ofBill(seal));
        differences.compare("recount of " + period, total, ClickTotals.ofBill(recount));
        // An adjustment leaves the totals right, but shows that the fast path miscounted.
        long adjustments = recount.required("adjustments").asLong();
        differences.compare("adjustments in " + period, 0L, adjustments);
        differences.compare(
                "conflicts in " + period, 0L, recount.required("conflicts").asLong());
        BitSet invoiced = invoices(period);
        lines(period, invoiced);
        billedBefore.addAll(expected.invoicesOf(period));
        return new CheckReport.Period(
                period,
                total,
                ClickTotals.ofBill(seal),
                ClickTotals.ofBill(recount),
                adjustments,
                invoiced.cardinality());
    }

    /** Returns the advertisers who got one. */
    private BitSet invoices(LocalDate period) {
        AdvertiserTotals totals = expected.invoicesOf(period);
        BitSet invoiced = new BitSet();
        LongStream.Builder numbers = LongStream.builder();
        client.list("/v1/periods/" + period + "/invoices?limit=10000", "invoices")
                .forEach(invoice -> {
                    numbers.add(invoice.required("number").asLong());
                    long id = invoice.required("advertiser_id").asLong();
                    long advertiser = traffic.advertiserOf(id);
                    if (advertiser < 0 || advertiser >= totals.size() || invoiced.get((int) advertiser)) {
                        differences.compare(invoiceName(period, id), "none or no second", ClickTotals.ofBill(invoice));
                    } else {
                        invoiced.set((int) advertiser);
                        invoice(period, (int) advertiser, invoice);
                    }
                });
        for (int other = invoiced.nextClearBit(0); other < totals.size(); other = invoiced.nextClearBit(other + 1)) {
            differences.compare(
                    invoiceName(period, traffic.advertiserId(other)),
                    totals.get(other).asBilled(),
                    ClickTotals.ZERO);
        }
        numbers.build().sorted().forEach(number -> {
            if (nextNumber > 0) {
                differences.compare("next invoice number in " + period, nextNumber, number);
            }
            nextNumber = number + 1;
        });
        return invoiced;
    }

    private void invoice(LocalDate period, int advertiser, JsonNode invoice) {
        String name = invoiceName(period, traffic.advertiserId(advertiser));
        ClickTotals amounts = expected.invoicesOf(period).get(advertiser).asBilled();
        differences.compare(name, amounts, ClickTotals.ofBill(invoice));
        Currency currency = Currency.getInstance(invoice.required("currency").asString());
        long beforeMicros = billedBefore.get(advertiser).costMicros();
        long due = minorUnits(beforeMicros + amounts.costMicros(), currency) - minorUnits(beforeMicros, currency);
        differences.compare(
                "amount due on " + name, due, invoice.required("amount_due").asLong());
    }

    private static long minorUnits(long micros, Currency currency) {
        return BigDecimal.valueOf(micros, 6)
                .setScale(currency.getDefaultFractionDigits(), RoundingMode.HALF_EVEN)
                .unscaledValue()
                .longValueExact();
    }

    private void lines(LocalDate period, BitSet invoiced) {
        Map<InvoiceLine, ClickTotals> billed = new HashMap<>();
        expected.sampledAds.stream()
                .map(traffic.population()::ownerOf)
                .distinct()
                .filter(invoiced::get)
                .mapToObj(owner -> "/v1/periods/" + period + "/invoices/" + traffic.advertiserId(owner))
                .flatMap(path -> client.list(path + "?limit=10000", "lines"))
                .forEach(line -> {
                    int ad = traffic.adOf(line.required("ad_id").asLong());
                    LocalDate service =
                            LocalDate.parse(line.required("service_period").asString());
                    if (expected.sampledAds.get(ad)) {
                        billed.merge(new InvoiceLine(period, ad, service), ClickTotals.ofBill(line), ClickTotals::plus);
                    }
                });
        Map<InvoiceLine, ClickTotals> wanted = new HashMap<>(expected.lines);
        wanted.keySet().removeIf(line -> !line.period().equals(period));
        differences.compareAll(
                wanted,
                billed,
                line -> "line in " + period + " for ad " + traffic.adId(line.ad()) + " on " + line.servicePeriod());
    }

    private static String invoiceName(LocalDate period, long advertiserId) {
        return "the invoice for " + period + " to advertiser " + advertiserId;
    }
}
