package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.storage.disk.DiskFileStore;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An advertiser whose every click has a new ad is billed and ranked in a heap that could not hold its ads' sums. */
@Tag("slow")
class ManyAdsTest {
    private static final int HEAP_MB = 64;
    private static final int ADS = 2_000_000;
    private static final int BATCH_ADS = 20_000;
    private static final long NOON_MS = Instant.parse("2027-01-05T12:00:00Z").toEpochMilli();
    private static final int MINUTE = (int) (NOON_MS / 60_000);
    private static final int DAY = MINUTE / 1440;

    @Test
    void fitsASmallHeap(@TempDir Path folder) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        java,
                        "-Xmx" + HEAP_MB + "m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ManyAdsTest.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    /** Half of the clicks are of the day before. An ad's cost is its id. */
    public static void main(String[] args) {
        TestShard shard = new TestShard(
                TestShard.spec("UTC", NOON_MS, 1, true),
                LedgerLimits.forHeap(HEAP_MB << 20, 1),
                new DiskFileStore(Path.of(args[0])));
        long number = 0;
        for (int first = 1; first <= ADS; first += BATCH_ADS) {
            List<Delta> clicks = IntStream.range(first, first + BATCH_ADS)
                    .mapToObj(ad -> new Delta(17, ad, MINUTE - ad % 1440, DAY, DeltaRows.LATE, 1, ad))
                    .toList();
            shard.deliver(0, new DeltaBatch(++number, NOON_MS + number, number, Delta.pack(clicks)));
            shard.log.replaceAll(_ -> null);
        }
        shard.deliver(0, new DeltaBatch(++number, shard.spec().calendar().cutMs(DAY), number, new byte[0]));

        assertThat(shard.call(new Sealing.ClosePeriod(DAY, 0)).total())
                .isEqualTo(new Amounts(ADS, 0, BigInteger.valueOf(ADS * (ADS + 1L) / 2)));
        assertThat(shard.call(new InvoiceReads.ReadInvoice(DAY, 1, 17, Page.first(3)))
                        .lines())
                .extracting(InvoiceReads.Line::adId)
                .containsExactly(1L, 2L, 3L);
        assertThat(shard.call(new InvoiceReads.ReadPriorChanges(DAY, 17, Page.first(2)))
                        .changes())
                .extracting(InvoiceReads.PriorChange::adId)
                .containsExactly(721L, 722L);
        String cursor = null;
        for (long best = ADS; best > ADS - 10_000; best -= 5000) {
            CountReads.TopAds page =
                    shard.call(new CountReads.ReadTopAds(17, TimeRange.ALL, null, new Page(5000, cursor)));
            assertThat(page.ads())
                    .hasSize(5000)
                    .first()
                    .extracting(CountReads.AdTotal::adId)
                    .isEqualTo(best);
            cursor = page.nextCursor();
        }
    }
}
