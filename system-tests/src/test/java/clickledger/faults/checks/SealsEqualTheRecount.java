package clickledger.faults.checks;

import clickledger.faults.checks.Recount.Change;
import clickledger.faults.history.Aftermath.Statement;
import clickledger.faults.history.Figures;
import clickledger.faults.history.HistoryEvent.Invoice;
import clickledger.faults.history.HistoryEvent.InvoiceRead;
import clickledger.faults.history.HistoryEvent.Line;
import clickledger.faults.history.HistoryEvent.PeriodRead;
import clickledger.faults.history.HistoryEvent.Seal;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Promise 2: a sealed total equals an independent recount of valid, deduplicated clicks from the raw archive. */
record SealsEqualTheRecount(Evidence evidence, BrokenRules findings) {
    private record Account(long advertiser, LocalDate period) {}

    void check() {
        checkStatements(checkSealsStay());
        evidence.all(InvoiceRead.class).stream()
                .collect(Collectors.groupingBy(read -> new Account(read.advertiser(), read.period())))
                .forEach(this::checkInvoice);
    }

    private Map<LocalDate, Seal> checkSealsStay() {
        List<PeriodRead> reads = evidence.all(PeriodRead.class);
        Map<LocalDate, Seal> seals = new HashMap<>();
        reads.stream().filter(read -> read.seal() != null).forEach(read -> {
            Seal first = seals.computeIfAbsent(read.period(), _ -> read.seal());
            findings.require(CheckedRule.SEAL_NEVER_CHANGES, first.equals(read.seal()), first, read);
        });
        Map<LocalDate, PeriodRead> seenSealed = new HashMap<>();
        Evidence.inRealTime(
                reads,
                read -> seenSealed.computeIfAbsent(read.period(), _ -> read.seal() == null ? null : read),
                read -> findings.require(
                        CheckedRule.SEAL_NEVER_CHANGES,
                        read.seal() != null || !seenSealed.containsKey(read.period()),
                        seenSealed.get(read.period()),
                        read));
        return seals;
    }

    private void checkStatements(Map<LocalDate, Seal> seals) {
        Map<LocalDate, Figures> recounted = Evidence.sum(evidence.changes(), Change::billingPeriod, Change::delta);
        recounted
                .keySet()
                .forEach(period -> findings.require(
                        CheckedRule.SEAL_EQUALS_RECOUNT,
                        seals.containsKey(period),
                        period,
                        "holds clicks and has no seal"));
        String previousHash = "0".repeat(64);
        long nextNumber = 1;
        for (Statement statement : evidence.aftermath.statements()) {
            LocalDate period = statement.period();
            Seal seal = seals.get(period);
            Figures expected = recounted.getOrDefault(period, Figures.ZERO).plus(statement.others());
            long conflicts = evidence.recount.conflicts(period);
            findings.require(
                    CheckedRule.SEAL_EQUALS_RECOUNT,
                    seal.clicks() == expected.clicks()
                            && seal.costMicros() == expected.costMicros()
                            && seal.conflicts() == conflicts,
                    period,
                    seal,
                    "recounted",
                    expected,
                    conflicts);
            findings.require(
                    CheckedRule.INVOICE_EQUALS_RECOUNT,
                    statement.invoiced().equals(expected),
                    period,
                    statement.invoiced(),
                    "recounted",
                    expected);
            findings.require(
                    CheckedRule.HASHES_HOLD,
                    seal.hash().equals(statement.sealSha256())
                            && seal.previousHash().equals(previousHash)
                            && statement.wrongFiles().isEmpty(),
                    period,
                    seal,
                    statement.sealSha256(),
                    previousHash,
                    statement.wrongFiles());
            previousHash = seal.hash();
            for (long number : statement.invoiceNumbers()) {
                findings.require(
                        CheckedRule.INVOICES_ARE_GAPLESS, number == nextNumber, period, number, "not", nextNumber);
                nextNumber = number + 1;
            }
        }
    }

    private void checkInvoice(Account account, List<InvoiceRead> reads) {
        Invoice invoice = reads.getFirst().invoice();
        for (InvoiceRead read : reads) {
            findings.require(CheckedRule.INVOICE_NEVER_CHANGES, Objects.equals(invoice, read.invoice()), invoice, read);
        }
        List<Change> changes = evidence.changes()
                .filter(change -> change.window().advertiser() == account.advertiser())
                .toList();
        Map<Line, Figures> lines = Evidence.sum(
                changes.stream().filter(change -> change.billingPeriod().equals(account.period())),
                change -> new Line(change.window().ad(), change.servicePeriod()),
                Change::delta);
        Evidence.requireEqual(
                findings, CheckedRule.INVOICE_EQUALS_RECOUNT, invoice == null ? Map.of() : invoice.lines(), lines);
        if (invoice != null) {
            Figures total = lines.values().stream().reduce(Figures.ZERO, Figures::plus);
            long earlierMicros = changes.stream()
                    .filter(change -> change.billingPeriod().isBefore(account.period()))
                    .mapToLong(change -> change.delta().costMicros())
                    .sum();
            long due = cents(earlierMicros + total.costMicros()) - cents(earlierMicros);
            findings.require(
                    CheckedRule.INVOICE_EQUALS_RECOUNT,
                    invoice.clicks() == total.clicks()
                            && invoice.costMicros() == total.costMicros()
                            && invoice.amountDue() == due,
                    account,
                    invoice,
                    "recounted",
                    total,
                    due);
        }
    }

    private static long cents(long micros) {
        return BigDecimal.valueOf(micros, 4).setScale(0, RoundingMode.HALF_EVEN).longValueExact();
    }
}
