package clickledger.simulation;

import static clickledger.simulation.world.Invariant.SEAL_IS_EXACT_AND_FINAL;

import clickledger.core.clicks.archive.CarriedFile;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CreditSum;
import clickledger.core.ledger.InvoiceReads.Invoice;
import clickledger.core.ledger.InvoiceReads.Line;
import clickledger.core.ledger.InvoiceReads.ListInvoices;
import clickledger.core.ledger.InvoiceReads.ListLines;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Seal;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.World;
import clickledger.testkit.BudgetModel;
import clickledger.testkit.CountingModel.Change;
import clickledger.testkit.CreditModel;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks every seal and invoice against the model, period by period. */
final class SealAudit {
    private record LineKey(long advertiserId, long adId, int servicePeriod) {}

    private static final int MICRO_DIGITS = 6;

    private final Inspector inspector;
    private final ClusterSpec spec;
    private final List<Truth> truths;
    private final CreditModel credits;
    private final BudgetModel budgets;
    private final Map<BudgetModel.Day, BigInteger> excessMicros = new HashMap<>();
    private final Map<Long, BigInteger> billedMicros = new HashMap<>();
    private String previousHash = "0".repeat(64);
    private long nextInvoiceNumber = 1;

    SealAudit(Inspector inspector, List<Truth> truths) {
        this(inspector, truths, new BudgetModel(List.of()));
    }

    SealAudit(Inspector inspector, List<Truth> truths, BudgetModel budgets) {
        this.budgets = budgets;
        this.inspector = inspector;
        this.truths = truths;
        credits = CreditSenders.modelOf(inspector);
        spec = inspector.world().spec();
    }

    /** Call it for each seal, oldest first. */
    void check(Seal seal) {
        checkFigures(seal);
        checkCarried(seal);
    }

    /** All of {@link #check} but the carried files. */
    void checkFigures(Seal seal) {
        List<Change> changes = truths.stream()
                .flatMap(truth -> truth.changes().stream())
                .filter(change -> change.billingPeriod() == seal.period())
                .toList();
        Amounts total = Truth.sum(changes);
        expect(List.of(seal.clicks(), seal.costMicros()), List.of(total.clicks(), total.costMicros()), seal, "total");
        expect(seal.previousHash(), previousHash, seal, "previous hash");
        previousHash = seal.hash();
        ShardMap map = inspector.world().shardMap().before(seal.cutMs());
        List<Long> cuts = map.clickShards().stream()
                .map(shard -> map.ancestryOf(shard).firstPosition()
                        + truths.get(shard.index()).rows().stream()
                                .filter(row -> row.stampMs() < seal.cutMs())
                                .count())
                .toList();
        expect(
                seal.archives().values().stream()
                        .map(Seal.ArchiveCut::cutPosition)
                        .toList(),
                cuts,
                seal,
                "cut");
        checkInvoices(seal, changes);
    }

    void checkCarried(Seal seal) {
        seal.archives().shards(ShardId.Kind.CLICK).forEach(shard -> checkCarried(seal, shard));
    }

    /** One node wrote them, and no other could write the same bytes again. */
    private void checkCarried(Seal seal, ShardId shard) {
        World world = inspector.world();
        for (CarriedFile file : seal.archives().get(shard).carried()) {
            inspector.check(
                    world.scheduler()
                            .runUntil(
                                    () -> world.group(shard).members().stream()
                                            .allMatch(member -> member.disk().has(file.ref())),
                                    Inspector.PATIENCE_MS),
                    Invariant.ARCHIVE_IS_WHOLE,
                    () -> "a replica of " + shard + " lacks " + file);
        }
    }

    private void checkInvoices(Seal seal, List<Change> changes) {
        Map<LineKey, Amounts> lines = new HashMap<>();
        Map<Long, Amounts> invoiced = new HashMap<>();
        Map<Long, CreditSum> credited = new HashMap<>();
        credits.billedTo(seal.period())
                .forEach(entry -> credited.merge(
                        entry.credit().advertiserId(),
                        CreditSum.of(entry.credit().amountMicros()),
                        CreditSum::plus));
        expect(seal.creditSum(), credited.values().stream().reduce(CreditSum.ZERO, CreditSum::plus), seal, "credits");
        Map<Long, CreditSum> overdelivery = checkOverdelivery(seal);
        for (ShardId shard : spec.initialMap().ledgerShards()) {
            for (Line line : inspector
                    .ask(shard, new ListLines(seal.period(), Readers.EVERYTHING))
                    .lines()) {
                lines.merge(
                        new LineKey(line.advertiserId(), line.adId(), line.servicePeriod()),
                        line.total(),
                        Amounts::plus);
            }
            long first = seal.ledgers().get(shard).firstInvoiceNumber();
            for (Invoice invoice : inspector
                    .ask(shard, new ListInvoices(seal.period(), first, Readers.EVERYTHING))
                    .invoices()) {
                expect(invoice.number(), nextInvoiceNumber++, seal, "next invoice number");
                BigInteger before = billedMicros.getOrDefault(invoice.advertiserId(), BigInteger.ZERO);
                expect(invoice.credits(), credited.get(invoice.advertiserId()), seal, "credits on an invoice");
                expect(
                        invoice.overdelivery(),
                        overdelivery.get(invoice.advertiserId()),
                        seal,
                        "overdelivery on an invoice");
                BigInteger after = before.add(invoice.total().costMicros())
                        .subtract(invoice.creditSum().micros())
                        .subtract(invoice.overdeliverySum().micros());
                billedMicros.put(invoice.advertiserId(), after);
                expect(invoice.amountDue(), rounded(after).subtract(rounded(before)), seal, "amount due");
                invoiced.merge(invoice.advertiserId(), invoice.total(), Amounts::plus);
            }
        }
        Map<LineKey, Amounts> owed = Truth.sumBy(
                changes,
                change -> new LineKey(
                        change.click().advertiserId(),
                        change.click().adId(),
                        spec.calendar().periodOf(change.click().eventTimeMs())));
        expect(lines, owed, seal, "lines");
        Map<Long, Amounts> owedByAdvertiser = new HashMap<>();
        owed.forEach((key, amounts) -> owedByAdvertiser.merge(key.advertiserId(), amounts, Amounts::plus));
        credited.keySet().forEach(advertiserId -> owedByAdvertiser.putIfAbsent(advertiserId, Amounts.ZERO));
        overdelivery.keySet().forEach(advertiserId -> owedByAdvertiser.putIfAbsent(advertiserId, Amounts.ZERO));
        expect(invoiced, owedByAdvertiser, seal, "invoices");
    }

    /** Gives each advertiser's. */
    private Map<Long, CreditSum> checkOverdelivery(Seal seal) {
        Set<Overdelivery> owed = new HashSet<>();
        budgets.before(seal.cutMs()).days(Truth.costs(truths, seal.period())).forEach((day, figures) -> {
            BigInteger more = figures.excessMicros().subtract(excessMicros.getOrDefault(day, BigInteger.ZERO));
            excessMicros.put(day, figures.excessMicros());
            if (more.signum() != 0) {
                owed.add(new Overdelivery(
                        day.advertiserId(), day.campaignId(), (int) day.date().toEpochDay(), more));
            }
        });
        Set<Overdelivery> found = new HashSet<>();
        for (ShardId shard : seal.hasBudgets() ? spec.initialMap().ledgerShards() : List.<ShardId>of()) {
            found.addAll(inspector
                    .ask(shard, new BudgetRequests.ListOverdelivery(seal.period(), null, Readers.EVERYTHING))
                    .lines());
        }
        expect(found, owed, seal, "overdelivery");
        expect(
                seal.overdelivery(),
                owed.stream().map(Overdelivery::asSum).reduce(CreditSum.ZERO, CreditSum::plus),
                seal,
                "sum of overdelivery");
        return owed.stream()
                .collect(Collectors.toMap(Overdelivery::advertiserId, Overdelivery::asSum, CreditSum::plus));
    }

    private BigInteger rounded(BigInteger micros) {
        return new BigDecimal(micros, MICRO_DIGITS)
                .setScale(spec.currencyDigits(), RoundingMode.HALF_EVEN)
                .unscaledValue();
    }

    private void expect(Object actual, Object expected, Seal seal, String what) {
        inspector.checkEqual(actual, expected, SEAL_IS_EXACT_AND_FINAL, "period " + seal.period() + "'s " + what);
    }
}
