package clickledger.core.clicks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.blocks.ByteWriter;
import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.clicks.salting.RowCounts;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.Links;
import clickledger.core.clicks.verdicts.Lull;
import clickledger.core.io.FormatVersion;
import clickledger.core.io.Header;
import clickledger.core.migration.Migration;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.ShardId;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ClickEntryTest {
    private static final String VERSION_1 = """
        10636c69636b2e6c6f672e777269746573010000006201020080800801ffffffffffffffffff01d00f0101020103763203633000
        08616e616c797374020376310363300666c3a4726d08616e616c7973740abc0f010111f3200590a10f0203045107d20f0200d804
        0203e0c5080112010111f3200590a10f""";

    /** The same writes as 0.2.0 logged them. */
    private static final String OF_020 = """
        027700000051d00f010102010376320363300008616e616c797374020376310363300666c3a4726d08616e616c7973740abc0f01
        0111f3200590a10f0203045107d20f0200d8040203e0c5080112010111f3200590a10f""";

    private static final String VERSION_5 = """
        10636c69636b2e6c6f672e777269746573050000005400000c000204d00f020102010376320363300008616e616c79737402037631
        0363300666c3a4726d08616e616c7973740abc0f010111f3200590a10f880e0200a106005107d20f0200d8040203e0c50801120000""";

    private static final Links NO_LINKS = new Links(new TreeMap<>());

    private final ByteWriter attempts = new ByteWriter(0);

    @Test
    void writesOfFormatVersion1AreRead() {
        Writes writes =
                writes(new Boundaries(new int[] {0, 65_536}, true, false), new EntryDigest(-1, Long.MIN_VALUE), null);

        assertThat(((ClickEntry) ClickEntry.decode(HexFormat.of().parseHex(VERSION_1.replace("\n", "")))).writes())
                .usingRecursiveComparison()
                .isEqualTo(writes);
    }

    @Test
    void writesKeepTheirBytes() {
        Writes writes = writes(
                new Boundaries(new int[] {0, 65_536}, true, false), new EntryDigest(-1, Long.MIN_VALUE), NO_LINKS);

        // The version, the length, and at the end the number of links.
        assertThat(HexFormat.of().formatHex(ClickEntry.encode(writes, attempts)))
                .isEqualTo(VERSION_1.replace("\n", "").replace("730100000062", "730400000063") + "00");
    }

    @Test
    void onlyAnEntryWithTicketsHasVersion5() {
        Writes writes = writes(Boundaries.NONE, new EntryDigest(1, 2), NO_LINKS);
        Tickets tickets = new Tickets(
                List.of(new Tickets.OfAttempts(Long.MIN_VALUE, 300, 2)), List.of(new Tickets.OfVerdicts(-1, 0)));

        byte[] bytes = ClickEntry.encode(writes, tickets, attempts);

        assertThat(HexFormat.of().formatHex(tickets.encode())).isEqualTo("01ffffffffffffffffff01ac0202010100");
        assertThat(Header.read(bytes, 0).version()).isEqualTo(5);
        assertThat(Header.read(ClickEntry.encode(writes, Tickets.NONE, attempts), 0)
                        .version())
                .isEqualTo(4);
        ClickEntry read = (ClickEntry) ClickEntry.decode(bytes);
        assertThat(read.tickets()).isEqualTo(tickets);
        assertThat(read.writes()).usingRecursiveComparison().isEqualTo(writes);
    }

    /** No fixture has these, since they take distance or millions of voids. */
    @Test
    void lullsAndEntriesInFlightKeepTheirBytes() {
        Writes plain = writes(Boundaries.NONE, new EntryDigest(1, 2), NO_LINKS);
        Writes.VerdictGroup group = plain.verdicts().getFirst();
        List<Lull> lulls = List.of(new Lull(Lull.EVER, 900), new Lull(100, 900));
        Writes writes = new Writes(
                plain.boundaries(),
                plain.digest(),
                1000,
                false,
                List.of(new Writes.VerdictGroup(group.verdicts(), 990, group.found(), lulls)),
                new long[0],
                new IdDecisions(81, 3, 7, 1001, plain.findings().repeats(), List.of(), NO_LINKS),
                RowCounts.NONE);

        byte[] bytes = ClickEntry.encode(writes, attempts);

        assertThat(HexFormat.of().formatHex(bytes)).isEqualTo(VERSION_5.replace("\n", ""));
        assertThat(((ClickEntry) ClickEntry.decode(bytes)).writes())
                .usingRecursiveComparison()
                .isEqualTo(writes);
    }

    @Test
    void countsOfRowsComeBack() {
        Writes plain = writes(Boundaries.NONE, new EntryDigest(1, 2), NO_LINKS);
        RowCounts counts = new RowCounts(0, 300);
        Writes writes = new Writes(
                plain.boundaries(), plain.digest(), 1, true, plain.verdicts(), new long[0], plain.findings(), counts);
        attempts.writeByte(7);

        assertThat(((ClickEntry) ClickEntry.decode(ClickEntry.encode(writes, attempts)))
                        .writes()
                        .summed())
                .isEqualTo(counts);
    }

    @Test
    void writesOf020GainADigestAndAreMarked() {
        Attempt attempt = new Attempt("c1", 17, 4211, 900, 250_000, "pub-88");
        byte[] rows = AttemptRows.pack(List.of(attempt));
        byte[] old = HexFormat.of().parseHex(OF_020.replace("\n", "") + "02633111f320840790a10f077075622d3838");

        byte[] migrated = Migration.entry(ShardId.click(0), old);

        Writes expected = writes(new Boundaries(new int[0], false, true), EntryDigest.of(new AttemptRows(rows)), null);
        assertThat(((ClickEntry) ClickEntry.decode(migrated)).writes())
                .usingRecursiveComparison()
                .isEqualTo(expected);
        assertThat(Migration.entry(ShardId.click(0), migrated)).isEqualTo(migrated);
        AttemptRows read = ((ClickEntry) ClickEntry.decode(migrated)).attempts();
        assertThat(read.next()).isTrue();
        assertThat(read.toAttempt()).isEqualTo(attempt);
    }

    @Test
    void anEntryOf010OrOfANewerReleaseIsRefused() {
        assertThatThrownBy(() -> Migration.entry(ShardId.click(0), new byte[] {1, 'c', 0, 0, 0, 0}))
                .hasMessageContaining("run 0.2.0");
        byte[] newer = new Header("click.log.writes", FormatVersion.newest() + 1).before(new byte[8]);
        assertThatThrownBy(() -> ClickEntry.decode(newer)).hasMessageContaining("a newer release");
    }

    @Test
    void everyBatchEndFallsBetweenTwoRunsOfAttempts() {
        assertThat(Boundaries.STEP % AttemptColumns.CAPACITY).isZero();
    }

    private static Writes writes(Boundaries boundaries, EntryDigest digest, Links links) {
        FraudVerdict retraction =
                new FraudVerdict("v2", "c0", FraudVerdict.Action.RETRACT, null, null, "analyst", null, null, 1);
        FraudVerdict verdict =
                new FraudVerdict("v1", "c0", FraudVerdict.Action.VOID, "färm", 5L, "analyst", null, null, 1);
        List<Writes.Found> found = List.of(new Writes.Found(1, new Charge(17, 4211, 5, 250_000), 0));
        Writes.VerdictGroup group = new Writes.VerdictGroup(List.of(retraction, verdict), 990, found);
        Repeats repeats = new Repeats(new int[] {0, 300}, new int[] {-2, 70_000}, new int[] {9});
        IdDecisions findings = new IdDecisions(81, 0, 7, 1001, repeats, found, links);
        return new Writes(boundaries, digest, 1000, true, List.of(group), new long[] {3, 4}, findings, RowCounts.NONE);
    }
}
