package clickledger.cli.billing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.blocks.ColumnPage;
import clickledger.blocks.ColumnWriter;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Reason;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.server.billing.EntryColumns;
import clickledger.server.counts.LedgerRoutes.Entry;
import clickledger.server.http.Json;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EntryLinesTest {
    private static final ClusterSpec SPEC = new ClusterSpec(
            "test",
            0,
            true,
            BillingCalendar.of(ZoneOffset.UTC, 0, 0),
            "USD",
            2,
            3,
            3,
            ClusterSpec.Salting.HOT,
            1,
            1000);

    private final Random random = new Random(1);

    @Test
    void anyEntriesHaveTheBytesThatTheApiGivesThem() {
        for (int count = 0; count < 100; count++) {
            List<LedgerEntry> entries =
                    Stream.generate(this::entry).limit(count).toList();
            ColumnWriter page = EntryColumns.newPage();
            entries.forEach(entry -> EntryColumns.write(entry, SPEC, page));

            assertThat(new String(EntryLines.of(new ColumnPage(page.finish("next"))), UTF_8))
                    .isEqualTo(new String(
                            Json.writeLines(entries.stream()
                                    .map(entry -> Entry.of(entry, SPEC))
                                    .toList()),
                            UTF_8));
        }
    }

    private LedgerEntry entry() {
        return new LedgerEntry(
                random.nextLong(1, Long.MAX_VALUE),
                random.nextInt(1, 9),
                random.nextLong(30_000_000) * 60_000,
                random.nextInt(1, 99),
                Reason.ofCode(random.nextInt(5)),
                amounts(),
                amounts(),
                random.nextInt(20_000, 21_000),
                random.nextInt(1, 99),
                random.nextLong(1L << 41),
                random.nextInt(3) * 1000L);
    }

    private Amounts amounts() {
        BigInteger micros = new BigInteger(random.nextInt(100), random);
        return new Amounts(random.nextLong(), random.nextInt(-2, 3), random.nextBoolean() ? micros : micros.negate());
    }
}
