package clickledger.storage.runs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import clickledger.core.io.Sha256;
import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.CreditSum;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.InvoiceReads.Invoice;
import clickledger.core.ledger.InvoiceReads.Line;
import clickledger.core.ledger.InvoiceTree;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.replica.SaveCheckpoint;
import java.math.BigInteger;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a ledger shard writes when it closes a period, and the root that it gives for the seal. */
class ClosingTest {
    private static final long NOON_MS = Instant.parse("2027-01-05T12:00:00Z").toEpochMilli();
    private static final int DAY = (int) (NOON_MS / 86_400_000);
    private static final int MIDNIGHT = (DAY + 1) * 1440;
    private static final long COST = 14_000;

    private final TestShard shard = new TestShard(TestShard.spec("UTC", NOON_MS, 1, true), LedgerLimits.DEFAULT);
    private long batches;

    @Test
    void linesAreInOrderOfAdAndPartAtMidnight() {
        close(DAY);
        close(
                DAY + 1,
                click(17, 2, MIDNIGHT - 1, DAY + 1),
                click(17, 2, MIDNIGHT, DAY + 1),
                click(17, 1, MIDNIGHT + 60, DAY + 1));

        assertThat(shard.call(new InvoiceReads.ListLines(DAY + 1, Page.first(10)))
                        .lines())
                .extracting(Line::adId, Line::servicePeriod)
                .containsExactly(tuple(1L, DAY + 1), tuple(2L, DAY), tuple(2L, DAY + 1));
    }

    @Test
    void aCloseWaitsForEveryPageOfItsCreditsAlsoAcrossRestarts() {
        CreditPostings.Builder builder = new CreditPostings.Builder();
        LongStream.rangeClosed(1, 100_000).forEach(advertiserId -> builder.add(2 * advertiserId, CreditSum.of(10_000)));
        CreditPostings credits = builder.build();
        Sealing.ClosePeriod close = new Sealing.ClosePeriod(DAY, 0, credits.total());
        assertThat(credits.pages()).hasSize(2);
        drain(DAY, clicksOf(DAY, 3, 4));

        List.of(1, 0, 0).forEach(page -> shard.call(credits.post(DAY, page)));
        assertThatThrownBy(() -> shard.call(close)).hasMessageContaining("has not closed");
        shard.call(new SaveCheckpoint());
        shard.restart();
        shard.call(credits.post(DAY, 1));

        Sealing.ClosedPeriod closed = shard.call(close);
        assertThat(closed.credits()).isEqualTo(credits.total());
        assertThat(closed.invoices()).isEqualTo(100_001);
        assertThat(invoices(DAY, 1).subList(0, 4))
                .map(invoice -> invoice.amountDue().longValueExact())
                .containsExactly(-1L, 1L, 0L, -1L);
    }

    @Test
    void aPeriodIsReopenedOnlyForTheCreditsThatItBilled() {
        CreditPostings.Builder builder = new CreditPostings.Builder();
        builder.add(17, CreditSum.of(10_000));
        CreditPostings credits = builder.build();
        close(DAY, clicksOf(DAY, 17));

        shard.call(new CreditPostings.Reopen(DAY, null));
        shard.call(credits.post(DAY, 0));
        shard.call(new Sealing.ClosePeriod(DAY, 0, credits.total()));
        shard.call(new CreditPostings.Reopen(DAY, null));

        assertThat(invoices(DAY, 1)).map(InvoiceReads.Invoice::credits).containsExactly(CreditSum.of(10_000));
    }

    @Test
    void everyAdvertisersTotalIsCarriedThroughADayWithoutItsClicks() {
        close(DAY, clicksOf(DAY, 16, 17, 18, 19));
        close(DAY + 1, clicksOf(DAY + 1, 17, 19));
        close(DAY + 2, clicksOf(DAY + 2, 16, 17, 18, 19));

        assertThat(invoices(DAY + 2, 1))
                .map(invoice -> invoice.priorMicros().longValueExact() / COST)
                .containsExactly(1L, 2L, 1L, 2L);
    }

    @Test
    void nothingIsAdjustedBeforeTheCutOrHashedBeforeTheClose() {
        Adjustment more = new Adjustment(17, 1, MIDNIGHT - 1, new Amounts(1, 0, BigInteger.ONE), "");
        assertThatThrownBy(() -> shard.call(new Sealing.Adjust(DAY, 1, 0, List.of(more))))
                .hasMessageContaining("has not reached the cut");

        drain(DAY);

        assertThatThrownBy(() -> shard.call(new Sealing.HashPeriod(DAY, 1))).hasMessageContaining("2027-01-05");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 7, 11})
    void theRootIsThatOfAPlainMerkleTreeOverTheNumberedInvoices(int advertisers) {
        close(DAY, clicksOf(DAY, IntStream.rangeClosed(1, advertisers).toArray()));

        for (long firstNumber : List.of(1L, 50L)) {
            assertThat(shard.call(new Sealing.HashPeriod(DAY, firstNumber)).invoicesRoot())
                    .isEqualTo(root(invoices(DAY, firstNumber)));
        }
        assertThat(invoices(DAY, 1)).map(this::salt).hasSize(advertisers).doesNotHaveDuplicates();
    }

    private String root(List<Invoice> invoices) {
        if (invoices.isEmpty()) {
            return Sha256.hex(List.of());
        }
        if (invoices.size() == 1) {
            Invoice invoice = invoices.getFirst();
            String leaf = "\0%s,test,%d,%d,1,0,14000,0,1,-4000\n1,2027-01-05,1,0,14000\n"
                    .formatted(salt(invoice), invoice.number(), invoice.advertiserId());
            return Sha256.hex(List.of(leaf.getBytes(UTF_8)));
        }
        int left = Integer.highestOneBit(invoices.size() - 1);
        String node = "01" + root(invoices.subList(0, left)) + root(invoices.subList(left, invoices.size()));
        return Sha256.hex(List.of(HexFormat.of().parseHex(node)));
    }

    private String salt(Invoice invoice) {
        return InvoiceTree.salt(shard.spec(), "test", invoice);
    }

    private List<Invoice> invoices(int period, long firstNumber) {
        return shard.call(new InvoiceReads.ListInvoices(period, firstNumber, Page.first(100)))
                .invoices();
    }

    private static Delta[] clicksOf(int period, int... advertisers) {
        return IntStream.of(advertisers)
                .mapToObj(advertiser -> click(advertiser, 1, period * 1440 + 1000, period))
                .toArray(Delta[]::new);
    }

    private static Delta click(long advertiserId, long adId, int minute, int period) {
        return new Delta(advertiserId, adId, minute, period, DeltaRows.LATE, 1, COST);
    }

    private void drain(int period, Delta... deltas) {
        long cutMs = shard.spec().calendar().cutMs(period);
        shard.deliver(0, new DeltaBatch(++batches, cutMs, batches, Delta.pack(List.of(deltas))));
    }

    private void close(int period, Delta... deltas) {
        drain(period, deltas);
        shard.call(new Sealing.ClosePeriod(period, 0));
    }
}
