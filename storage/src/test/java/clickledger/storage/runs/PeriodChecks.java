package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.ExportedRows;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.InvoiceReads.Invoice;
import clickledger.core.ledger.InvoiceReads.InvoiceWithLines;
import clickledger.core.ledger.InvoiceReads.Invoices;
import clickledger.core.ledger.InvoiceReads.Line;
import clickledger.core.ledger.InvoiceReads.Lines;
import clickledger.core.ledger.InvoiceReads.PriorChangeList;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.WindowDigest;
import clickledger.core.ledger.WindowKey;
import clickledger.core.ledger.store.Row;
import clickledger.core.model.Partitions;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Compares what sealing, invoices and export say about periods, taken in order, with the model. */
final class PeriodChecks {
    private final TestShard shard;
    private final LedgerModel model;
    private final Map<Long, BigInteger> billedMicros = new HashMap<>();
    private final Map<Long, BigInteger> askedCents = new HashMap<>();
    private final Map<Long, List<Invoice>> newestFirst = new HashMap<>();
    private long nextNumber = 1;

    PeriodChecks(TestShard shard, LedgerModel model) {
        this.shard = shard;
        this.model = model;
    }

    void sums(int period, long adjustments) {
        List<Sealing.PartitionSum> partitions = new ArrayList<>();
        LedgerModel.sumBy(billed(period, _ -> true), entry -> Partitions.ofAdvertiser(entry.advertiserId()))
                .forEach((partition, total) -> partitions.add(new Sealing.PartitionSum(
                        partition,
                        total,
                        digest(billed(period, entry -> Partitions.ofAdvertiser(entry.advertiserId()) == partition)))));
        assertThat(shard.call(new Sealing.SumPartitions(period)))
                .isEqualTo(new Sealing.PartitionSums(adjustments, partitions));

        Sealing.Scope scope = new Sealing.Scope(List.of(Partitions.ofAdvertiser(17)), 2, List.of(0, 3));
        Predicate<LedgerEntry> inScope =
                entry -> entry.advertiserId() == 17 && scope.buckets().contains(bucketOf(entry, 2));
        List<Sealing.BucketSum> buckets = new ArrayList<>();
        billed(period, inScope).stream()
                .collect(Collectors.groupingBy(entry -> bucketOf(entry, 5)))
                .forEach((bucket, entries) ->
                        buckets.add(new Sealing.BucketSum(bucket, total(entries), digest(entries), entries.size())));
        assertThat(shard.call(new Sealing.SumBuckets(period, scope, 5)).buckets())
                .containsExactlyInAnyOrderElementsOf(buckets);

        List<Sealing.WindowSum> windows = new ArrayList<>();
        for (List<Sealing.WindowSum> page = null; page == null || page.size() == 7; windows.addAll(page)) {
            WindowKey after =
                    windows.isEmpty() ? WindowKey.START : windows.getLast().window();
            page = shard.call(new Sealing.SumWindows(period, scope, after, 7)).windows();
        }
        assertThat(windows).isEqualTo(windows(billed(period, inScope)));
    }

    private static int bucketOf(LedgerEntry entry, int bits) {
        return WindowDigest.bucket(entry.advertiserId(), entry.adId(), entry.minute(), bits);
    }

    private static List<Sealing.WindowSum> windows(List<LedgerEntry> entries) {
        return LedgerModel.sumBy(entries, entry -> new WindowKey(entry.advertiserId(), entry.adId(), entry.minute()))
                .entrySet()
                .stream()
                .map(window -> new Sealing.WindowSum(window.getKey(), window.getValue()))
                .toList();
    }

    private void lineWindows(int period, Line line) {
        List<LedgerEntry> entries = billed(
                period,
                entry -> entry.advertiserId() == line.advertiserId()
                        && entry.adId() == line.adId()
                        && servicePeriod(entry) == line.servicePeriod());
        assertThat(shard.call(new InvoiceReads.ReadLineWindows(
                                period, line.advertiserId(), line.adId(), line.servicePeriod()))
                        .windows())
                .isEqualTo(windows(entries).stream()
                        .filter(window -> !window.total().equals(Amounts.ZERO))
                        .toList());
    }

    void closed(Sealing.ClosedPeriod closed) {
        int period = closed.period();
        List<Line> allLines = new ArrayList<>();
        List<Invoice> invoices = new ArrayList<>();
        long firstNumber = nextNumber;
        for (long advertiserId : RandomSource.ADVERTISERS) {
            List<Line> lines = lines(period, advertiserId);
            if (!lines.isEmpty()) {
                allLines.addAll(lines);
                lines.forEach(line -> lineWindows(period, line));
                invoices.add(nextInvoice(period, advertiserId));
                priorChanges(period, advertiserId);
                assertThat(Pages.all(
                                3,
                                page -> shard.call(
                                        new InvoiceReads.ReadInvoice(period, firstNumber, advertiserId, page)),
                                InvoiceWithLines::lines,
                                InvoiceWithLines::nextCursor))
                        .isEqualTo(lines);
            }
        }
        assertThat(Pages.all(
                        2,
                        page -> shard.call(new InvoiceReads.ListInvoices(period, firstNumber, page)),
                        Invoices::invoices,
                        Invoices::nextCursor))
                .isEqualTo(invoices);
        assertThat(Pages.all(
                        7,
                        page -> shard.call(new InvoiceReads.ListLines(period, page)),
                        Lines::lines,
                        Lines::nextCursor))
                .isEqualTo(allLines);
        listsOfAdvertisers(period, invoices);

        List<LedgerEntry> recounts = billed(period, entry -> entry.reason() == Reason.RECOUNT);
        assertThat(closed)
                .isEqualTo(new Sealing.ClosedPeriod(
                        period,
                        chainHeadFromExport(period),
                        billed(period, _ -> true).size(),
                        recounts.size(),
                        total(billed(period, _ -> true)),
                        total(billed(period, entry -> servicePeriod(entry) < period)),
                        total(recounts),
                        invoices.size()));
    }

    private void listsOfAdvertisers(int period, List<Invoice> invoices) {
        for (int place = 1; place <= invoices.size(); place++) {
            Invoice one = invoices.get(place - 1);
            newestFirst
                    .computeIfAbsent(one.advertiserId(), _ -> new ArrayList<>())
                    .addFirst(new Invoice(
                            place,
                            one.advertiserId(),
                            period,
                            one.total(),
                            one.amountDue(),
                            one.roundingMicros(),
                            one.priorMicros(),
                            one.credits(),
                            one.overdelivery()));
        }
        for (long advertiserId : RandomSource.ADVERTISERS) {
            assertThat(shard.call(new InvoiceReads.ListInvoicesOf(advertiserId, period, 3))
                            .invoices())
                    .isEqualTo(newestFirst.getOrDefault(advertiserId, List.of()).stream()
                            .limit(3)
                            .toList());
        }
    }

    private void priorChanges(int period, long advertiserId) {
        Map<List<Object>, Amounts> expected = new HashMap<>();
        billed(period, entry -> entry.advertiserId() == advertiserId && servicePeriod(entry) < period)
                .forEach(entry -> expected.merge(
                        List.of(servicePeriod(entry), entry.adId(), entry.reason()), entry.delta(), Amounts::plus));
        assertThat(Pages.all(
                                3,
                                page -> shard.call(new InvoiceReads.ReadPriorChanges(period, advertiserId, page)),
                                PriorChangeList::changes,
                                PriorChangeList::nextCursor)
                        .stream()
                        .collect(Collectors.toMap(
                                change -> List.<Object>of(change.servicePeriod(), change.adId(), change.reason()),
                                InvoiceReads.PriorChange::delta)))
                .isEqualTo(expected);
    }

    private List<Line> lines(int period, long advertiserId) {
        List<Line> lines = new ArrayList<>();
        for (long adId : RandomSource.ADS) {
            LedgerModel.sumBy(
                            billed(period, entry -> entry.advertiserId() == advertiserId && entry.adId() == adId),
                            this::servicePeriod)
                    .forEach((servicePeriod, total) -> lines.add(new Line(advertiserId, adId, servicePeriod, total)));
        }
        lines.removeIf(line -> line.total().equals(Amounts.ZERO));
        return lines;
    }

    private Invoice nextInvoice(int period, long advertiserId) {
        Amounts total = total(billed(period, entry -> entry.advertiserId() == advertiserId));
        BigInteger prior = billedMicros.getOrDefault(advertiserId, BigInteger.ZERO);
        BigInteger soFar = billedMicros.merge(advertiserId, total.costMicros(), BigInteger::add);
        BigInteger due = new BigDecimal(soFar)
                .divide(BigDecimal.valueOf(10_000), 0, RoundingMode.HALF_EVEN)
                .toBigInteger()
                .subtract(askedCents.getOrDefault(advertiserId, BigInteger.ZERO));
        askedCents.merge(advertiserId, due, BigInteger::add);
        BigInteger rounding = due.multiply(BigInteger.valueOf(10_000)).subtract(total.costMicros());
        return new Invoice(nextNumber++, advertiserId, period, total, due, rounding, prior, null, null);
    }

    private static Map<List<Integer>, Amounts> byMinuteAndReason(Sealing.ExportedEntries page) {
        Map<List<Integer>, Amounts> sums = new HashMap<>();
        for (ExportedRows rows = new ExportedRows(page.rows()); rows.next(); ) {
            sums.merge(List.of(rows.row().minute, rows.row().reason), rows.row().amounts(), Amounts::plus);
        }
        return sums;
    }

    /** Follows docs/internals/ledger.md, as an offline verifier would. */
    private String chainHeadFromExport(int period) {
        Map<Long, List<byte[]>> byPublish = new HashMap<>();
        String cursor = null;
        do {
            Sealing.ExportedEntries page = shard.call(new Sealing.ExportEntries(period, new Page(50, cursor)));
            Sealing.ExportedEntries sums = shard.call(new Sealing.SumEntries(period, new Page(50, cursor)));
            assertThat(byMinuteAndReason(sums)).isEqualTo(byMinuteAndReason(page));
            assertThat(sums.nextCursor()).isEqualTo(page.nextCursor());
            for (ExportedRows rows = new ExportedRows(page.rows()); rows.next(); ) {
                Row row = rows.row();
                ByteBuffer bytes = ByteBuffer.allocate(53)
                        .putLong(row.advertiserId)
                        .putLong(row.adId)
                        .putInt(row.minute);
                bytes.put((byte) row.reason)
                        .putLong(row.clicks)
                        .putLong(row.voided)
                        .putLong(row.costHigh)
                        .putLong(row.costLow);
                byPublish.computeIfAbsent(row.publish, _ -> new ArrayList<>()).add(bytes.array());
            }
            cursor = page.nextCursor();
        } while (cursor != null);
        byte[] head = new byte[32];
        for (Publish publish : Pages.all(
                4,
                page -> shard.call(new Sealing.ExportChain(period, page)),
                Sealing.ExportedChain::publishes,
                Sealing.ExportedChain::nextCursor)) {
            MessageDigest digest = sha256();
            digest.update(head);
            digest.update(ByteBuffer.allocate(28)
                    .putInt(period)
                    .putLong(publish.number())
                    .putLong(publish.watermarkMs())
                    .putLong(publish.recordedAtMs())
                    .array());
            List<byte[]> entries = byPublish.remove(publish.number());
            entries.forEach(digest::update);
            head = digest.digest();
            assertThat(publish.links())
                    .contains(new Publish.Link(
                            period, entries.size(), HexFormat.of().formatHex(head)));
        }
        assertThat(byPublish).isEmpty();
        return HexFormat.of().formatHex(head);
    }

    private List<LedgerEntry> billed(int period, Predicate<LedgerEntry> wanted) {
        return model.entries.stream()
                .filter(entry -> entry.billingPeriod() == period && wanted.test(entry))
                .toList();
    }

    private int servicePeriod(LedgerEntry entry) {
        return shard.spec().calendar().periodOf(entry.windowStartMs());
    }

    private static Amounts total(List<LedgerEntry> entries) {
        return entries.stream().map(LedgerEntry::delta).reduce(Amounts.ZERO, Amounts::plus);
    }

    private static long digest(List<LedgerEntry> entries) {
        return entries.stream()
                .mapToLong(entry -> WindowDigest.of(
                        entry.advertiserId(),
                        entry.adId(),
                        entry.windowStartMs(),
                        entry.delta().clicks(),
                        entry.delta().voided(),
                        entry.delta().costMicros().longValue()))
                .sum();
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }
}
