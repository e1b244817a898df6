package clickledger.sealing;

import static clickledger.sealing.MiscountingLedger.DOUBLED_AD;
import static clickledger.sealing.MiscountingLedger.LOST_AD;
import static clickledger.sealing.MiscountingLedger.SHIFTED_AD;
import static clickledger.support.Command.clickledger;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import clickledger.cluster.config.NodeConfig;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import clickledger.recount.Hashing;
import clickledger.server.node.Node;
import clickledger.server.node.Replicas;
import clickledger.support.Command;
import clickledger.support.EmbeddedCluster;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Three real nodes whose ledgers miscount, in New York over the 25-hour day: the recount must mend the first period,
 * and an auditor must be able to check every period from its export.
 */
@StartsFirst
class SealAndAuditTest {
    private static final String LONG_DAY = "2027-11-07";
    private static final String NEXT_DAY = "2027-11-08";
    private static final String EMPTY_DAY = "2027-11-09";
    private static final Instant NOON = Instant.parse("2027-11-07T17:00:00Z");
    private static final Instant LAST_MINUTE = Instant.parse("2027-11-08T04:59:00Z");
    private static final Instant CUT = Instant.parse("2027-11-08T11:15:00Z");
    private static final long COST = 12_345;
    private static final String CONFLICT = "cost_micros = " + (COST + 1);

    @TempDir
    static Path folder;

    private static EmbeddedCluster cluster;
    private static ClickLedgerClient client;

    @BeforeAll
    static void billTwoDaysAndExportThem() throws IOException {
        if (KeptExports.restore(SealAndAuditTest.class, folder)) {
            return;
        }
        cluster = new EmbeddedCluster(
                folder.resolve("cluster"),
                NOON,
                Map.of("billing.zone", "America/New_York"),
                new Node.Environment(InstantSource.system(), SealAndAuditTest::replicas));
        client = cluster.client();
        for (int i = 0; i < 300; i++) {
            client.submit(new Click("c" + i, 1 + i % 20, 1 + i % 7, NOON.minusSeconds(i), COST, "pub-1"));
        }
        for (long ad : List.of(DOUBLED_AD, LOST_AD, SHIFTED_AD)) {
            client.submit(new Click("bug" + ad, 77, ad, NOON, COST, null));
        }
        client.flush();
        client.submit(new Click("c0", 1, 1, NOON, COST, null));
        client.submit(new Click("c1", 2, 2, NOON, COST + 1, null));
        client.submit(new Click("old", 1, 1, NOON.minus(Duration.ofDays(2)), COST, null));
        client.submit(new Verdict("v", "c2", Verdict.Action.VOID, "farm", null));
        client.submit(new Verdict("v", "nobody", Verdict.Action.VOID, "farm", null));
        cluster.setClock(CUT.minus(Duration.ofMinutes(10)));
        client.submit(new Click("just-in-time", 1, 1, LAST_MINUTE, COST, null));
        cluster.setClock(CUT);
        client.submit(new Click("after-the-cut", 1, 1, LAST_MINUTE, COST, null));
        client.submit(new Click("next-day", 1, 1, CUT, COST, null));
        client.submit(new Verdict("v", "c2", Verdict.Action.RETRACT, null, null));
        cluster.setClock(CUT.plus(Duration.ofHours(20)));
        client.submit(new Verdict("v", "c5", Verdict.Action.VOID, "farm", NOON.minusSeconds(5)));
        cluster.setClock(CUT.plus(Duration.ofDays(60)));
        await().atMost(Duration.ofMinutes(2))
                .untilAsserted(() -> assertThat(period("2028-01-06").toString()).contains("\"sealed\""));
        for (String day : List.of(LONG_DAY, NEXT_DAY, EMPTY_DAY)) {
            clickledger("export", "--dir", folder.resolve("cluster"), "--period", day, "--out", folder.resolve(day))
                    .succeeded();
            KeptExports.keep(SealAndAuditTest.class, folder.resolve(day));
        }
    }

    @AfterAll
    static void stop() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    @Tag(KeptExports.NEEDS_CLUSTER)
    void sealsTheRightTotalDespiteTheMiscounts() {
        JsonNode period = period(LONG_DAY);
        assertThat(figures(period, "clicks", "cost_micros")).isEqualTo(list(303, 303 * COST));
        for (String day : List.of(LONG_DAY, NEXT_DAY, EMPTY_DAY)) {
            assertThat(period(day).get("seal_hash").asString())
                    .isEqualTo(Hashing.of(folder.resolve(day + "/seal.json")));
        }
        JsonNode recount = period.get("recount");
        long attempts = archived(LONG_DAY, "true");
        long invalid = archived(LONG_DAY, "click_id = 'old'");
        assertThat(figures(recount, "attempts", "invalid", "duplicates", "conflicts", "voided", "adjustments"))
                .isEqualTo(list(attempts, invalid, attempts - invalid - 304, archived(LONG_DAY, CONFLICT), 1, 4));
        assertThat(figures(client.get("/v1/periods/" + LONG_DAY + "/invoices/77"), "clicks", "cost_micros"))
                .isEqualTo(list(3, 3 * COST));
    }

    @Test
    @Tag(KeptExports.NEEDS_CLUSTER)
    void leavesATraceOfEachCorrection() {
        assertThat(client.list("/v1/advertisers/77/ledger", "entries")
                        .map(entry -> client.get("/v1/advertisers/77/ledger/"
                                + entry.get("entry_id").asString())))
                .anyMatch(miscounted -> !miscounted.get("complete").asBoolean())
                .anyMatch(corrected -> corrected.hasNonNull("evidence")
                        && corrected.get("causes").isEmpty());
        assertThat(client.list("/v1/advertisers/77/ledger", "entries")
                        .filter(entry -> entry.get("reason").asString().equals("recount"))
                        .map(entry -> figures(entry, "ad_id", "revision", "clicks_delta", "clicks")))
                .containsExactly(
                        list(DOUBLED_AD, 2, -1, 1),
                        list(LOST_AD, 1, 1, 1),
                        list(SHIFTED_AD, 1, 1, 1),
                        list(SHIFTED_AD, 2, -1, 0));
        assertThat(sql(LONG_DAY, "SELECT evidence FROM '*/adjustments-*.parquet' WHERE ad_id = " + DOUBLED_AD))
                .singleElement()
                .asString()
                .startsWith("the archive bills 1 clicks, 0 voided, 12345 micros; the ledger billed 2 clicks");
    }

    @Test
    @Tag(KeptExports.NEEDS_CLUSTER)
    void billsChangesAfterTheCutAsPriorPeriodLines() {
        JsonNode recount = period(NEXT_DAY).get("recount");
        long attempts = archived(NEXT_DAY, "click_id IN ('after-the-cut', 'next-day')") - 1;
        assertThat(figures(recount, "clicks", "attempts", "prior_period_clicks", "unmatched_verdicts", "adjustments"))
                .isEqualTo(list(2, attempts, 1, 1, 0));
    }

    @Test
    @Tag(KeptExports.NEEDS_CLUSTER)
    void listsConflictsAndUnmatchedVerdicts() {
        assertThat(client.list("/v1/periods/" + LONG_DAY + "/conflicts?limit=1", "conflicts")
                        .map(conflict -> figures(conflict, "cost_micros", "click_cost_micros")))
                .hasSize((int) archived(LONG_DAY, CONFLICT))
                .containsOnly(list(COST + 1, COST));
        assertThat(client.list("/v1/periods/" + NEXT_DAY + "/unmatched", "verdicts")
                        .map(verdict -> verdict.get("click_id").asString()))
                .containsExactly("nobody");
        assertThat(client.list("/v1/periods/" + LONG_DAY + "/unmatched", "verdicts"))
                .isEmpty();
    }

    @Test
    void verifiesTheChainOfExports() {
        Command verify = clickledger(
                        "verify",
                        folder.resolve(LONG_DAY),
                        folder.resolve(NEXT_DAY),
                        folder.resolve(EMPTY_DAY),
                        "--seal-hash",
                        Hashing.of(folder.resolve(EMPTY_DAY + "/seal.json")))
                .succeeded();
        assertThat(verify.out()).contains(LONG_DAY + " verified", "303 clicks", "21 invoices, 4 adjustments");
        assertFails("seal.json of 2027-11-09 doesn't follow", folder.resolve(LONG_DAY), folder.resolve(EMPTY_DAY));
        assertFails("seal.json has the hash", folder.resolve(EMPTY_DAY), "--seal-hash", "00");
    }

    @Test
    @Tag(KeptExports.NEEDS_CLUSTER)
    void exportsThatShareAFolderFetchEachFileOnce(@TempDir Path shared) throws IOException {
        long fetchedBytes = exportInto(shared, NEXT_DAY) + exportInto(shared, LONG_DAY);
        Map<Path, Long> sizes = new HashMap<>();
        List<Path> archived = ForgedExport.files(shared).stream()
                .filter(file -> file.getParent().getFileName().toString().startsWith("click-"))
                .toList();
        for (Path file : archived) {
            sizes.put(file.getFileName(), Files.size(file));
        }
        assertThat(archived.stream().map(Path::getFileName).distinct()).hasSizeLessThan(archived.size());
        assertThat(fetchedBytes)
                .isEqualTo(sizes.values().stream().mapToLong(size -> size).sum());

        Path damaged = archived.getLast();
        Files.delete(damaged);
        Files.writeString(damaged, "half a fi");
        assertFails("lists (in " + shared.resolve(NEXT_DAY) + ")", shared);
        assertThat(exportInto(shared, NEXT_DAY)).isLessThanOrEqualTo(Files.size(damaged));
        assertThat(clickledger("verify", shared).succeeded().out())
                .containsSubsequence(LONG_DAY + " verified", NEXT_DAY + " verified");
    }

    @Test
    void namesAnyFileThatIsChangedOrMissing() throws IOException {
        Path export = folder.resolve(LONG_DAY);
        for (Path file : ForgedExport.files(export)) {
            byte[] original = Files.readAllBytes(file);
            byte[] changed = original.clone();
            changed[changed.length / 2] ^= 1;
            String name = export.relativize(file).toString();
            try {
                Files.write(file, changed);
                assertFails(name, export);
                Files.delete(file);
                assertFails(name + " is missing", export);
            } finally {
                Files.write(file, original);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            2 | lines-       | UPDATE t SET clicks = clicks + 1                       | lines-*.parquet differs from a fresh recount
            2 | entries-     | UPDATE t SET window_start_ms = window_start_ms - 60000 | entries-*.parquet differs from a fresh recount
            2 | entries-     | UPDATE t SET window_start_ms = window_start_ms + 1     | starts on no minute
            2 | entries-     | UPDATE t SET voided_delta = nullif(voided_delta, 0)    | has a null in voided_delta
            2 | publishes-   | UPDATE t SET watermark_ms = watermark_ms + 1           | breaks the hash chain
            2 | publishes-   | UPDATE t SET publish = publish + 1                     | has other entries than its publishes
            2 | publishes-   | INSERT INTO t VALUES (9999999, 1, 1, 1, 'invented')    | doesn't lead to the chain head
            2 | invoices-    | UPDATE t SET rounding_micros = rounding_micros + 1     | is rounded wrongly
            2 | invoices-    | UPDATE t SET salt = 'short'                            | or a strange salt
            2 | invoices-    | UPDATE t SET cost_micros = cost_micros + 10000         | is not the sum of its lines
            2 | invoices-    | UPDATE t SET clicks = clicks + 1                       | is not the sum of its lines
            2 | invoices-    | UPDATE t SET voided = voided + 1                       | is not the sum of its lines
            2 | invoices-    | DELETE FROM t WHERE advertiser_id = 77                 | advertiser 77 is not the sum
            2 | invoices-    | ALTER TABLE t DROP salt; ALTER TABLE t DROP series     | has other columns than its table
            2 | publishes-   | DELETE FROM t                                          | has other entries than its publishes
            2 | invoices-    | UPDATE t SET amount_due = amount_due + 1               | is rounded wrongly
            2 | invoices-    | UPDATE t SET number = number + 1                       | is numbered out of turn
            2 | invoices-    | UPDATE t SET earlier_cost_micros = 1000000             | doesn't lead to the invoices' root
            2 | invoices-    | ALTER TABLE t ADD discount BIGINT DEFAULT 50           | has other columns than its table
            2 | adjustments- | UPDATE t SET evidence = replace(evidence, '[', '[9, ') | is not the evidence that was sealed
            2 | attempts-    | UPDATE t SET cost_micros = 0                           | files that the seal names
            2 | attempts.    | INSERT INTO t (position, cost_micros) VALUES (1, 99)   | empty/attempts.parquet is not empty
            2 | verdicts.    | ALTER TABLE t ALTER position TYPE FLOAT                | has other columns than an archive file
            1 | adjustments- | UPDATE t SET evidence = replace(evidence, ' 2 ', ' 3 ') | doesn't follow from the entries
            1 | adjustments- | INSERT INTO t VALUES (1, 1, 1, 1, 0, 'invented')       | doesn't follow from the entries
            1 | lines-       | INSERT INTO t SELECT t.* REPLACE (0 AS clicks, 0 AS voided, sign AS cost_micros) \
                               FROM t, (VALUES (1), (-1)) signs (sign)                | has a repeated or empty line
            """)
    void catchesAForgeryWithMatchingChecksums(
            int format, String files, String change, String message, @TempDir Path temporary) throws IOException {
        ForgedExport forged = ForgedExport.copy(folder.resolve(LONG_DAY), temporary);
        assertFails(
                message,
                (format == 1 ? forged.asFormat1() : forged)
                        .change(files, change)
                        .verify());
    }

    /** As a cluster that errs would have sealed it. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            /clicks                        | 1   | differs from a fresh recount
            /cost_micros                   | 1   | differs from a fresh recount
            /recount/invalid               | 99  | differs from a fresh recount
            /click_shards/0/cut_position   | 999 | but its cut is at 999
            /ledger_shards/0/chain_head    | 0   | doesn't lead to the chain head
            /ledger_shards/0/invoices      | 99  | doesn't add up to the totals
            /ledger_shards/0/clicks        | 999 | doesn't add up to the totals
            /ledger_shards/0/cost_micros   | 1   | doesn't add up to the totals
            /cluster_id                    | 1   | has another series than its seal
            /format                        | 5   | has format 5
            /recount                       | 1   | is no seal
            """)
    void refusesASealThatItsFilesDoNotBearOut(String field, long value, String message, @TempDir Path temporary)
            throws IOException {
        JsonPointer pointer = JsonPointer.compile(field);
        ForgedExport forged = ForgedExport.copy(folder.resolve(LONG_DAY), temporary)
                .changeSeal(seal -> ((ObjectNode) seal.at(pointer.head()))
                        .put(pointer.last().getMatchingProperty(), value));

        assertFails(message, forged.verify());
    }

    /** A seal of format 1 has no root that would show these. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            0 | 0 | 1000000 | doesn't carry over the total of advertiser
            0 | 1 | 0       | has a gap in its invoice numbers
            1 | 1 | 0       | has a gap in its invoice numbers
            """)
    void refusesInvoicesThatDoNotFollowTheEarlierOnes(
            int fromShard, int skippedNumbers, long addedMicros, String message, @TempDir Path temporary)
            throws IOException {
        ForgedExport forged = ForgedExport.copy(folder.resolve(fromShard == 0 ? NEXT_DAY : LONG_DAY), temporary)
                .asFormat1();
        long first = JsonMapper.shared()
                .readTree(temporary.resolve("seal.json"))
                .requiredAt("/ledger_shards/" + fromShard + "/first_invoice_number")
                .asLong();
        forged.change(
                        "invoices-",
                        "UPDATE t SET number = number + %d, earlier_cost_micros = earlier_cost_micros + %d WHERE number >= %d"
                                .formatted(skippedNumbers, addedMicros, first))
                .changeSeal(seal -> seal.get("ledger_shards")
                        .valueStream()
                        .skip(fromShard)
                        .forEach(shard -> ((ObjectNode) shard)
                                .put(
                                        "first_invoice_number",
                                        shard.get("first_invoice_number").asLong() + skippedNumbers)));

        assertFails(message, fromShard == 0 ? forged.verify(folder.resolve(LONG_DAY)) : forged.verify());
    }

    @ParameterizedTest
    @CsvSource({
        "seal.json, seal.json is missing",
        "empty/verdicts.parquet, empty/verdicts.parquet is missing",
        "ledger-0/lines-00000.parquet, ledger-0/lines-*.parquet is missing"
    })
    void refusesAnExportThatNeitherHasNorListsAFile(String name, String message, @TempDir Path temporary)
            throws IOException {
        ForgedExport.copy(folder.resolve(LONG_DAY), temporary);
        Path list = temporary.resolve("SHA256SUMS");
        Files.delete(temporary.resolve(name));
        Files.write(
                list,
                Files.readAllLines(list).stream()
                        .filter(line -> !line.endsWith(name))
                        .toList());

        assertFails(message, temporary);
    }

    @Test
    void refusesTwoFilesForOneSegment(@TempDir Path temporary) throws IOException {
        ForgedExport forged = ForgedExport.copy(folder.resolve(LONG_DAY), temporary);
        Path file = forged.named("attempts-").getFirst();
        Files.copy(file, file.resolveSibling(file.getFileName().toString().replace(".parquet", "0.parquet")));

        assertFails(
                "is not named like a file of the archive",
                forged.resealArchive().verify());
    }

    @Test
    void passesAnHonestExportOfFormat1WithEvidence(@TempDir Path temporary) throws IOException {
        assertThat(ForgedExport.copy(folder.resolve(LONG_DAY), temporary)
                        .asFormat1()
                        .verify()
                        .succeeded()
                        .out())
                .contains("4 adjustments");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "click-3/attempts-1.parquet",
                "empty/attempts-1.parquet",
                "ledger-3/lines-00000.parquet",
                "README.txt"
            })
    void refusesAFileThatTheSealHasNoPlaceFor(String name, @TempDir Path temporary) throws IOException {
        ForgedExport forged = ForgedExport.copy(folder.resolve(LONG_DAY), temporary);
        Files.createDirectories(temporary.resolve(name).getParent());
        Files.copy(forged.named("attempts-").getFirst(), temporary.resolve(name));
        assertFails(name + " is not listed", temporary);
        assertFails(name + " is no part of the sealed period", forged.verify());
    }

    @Test
    void refusesASealOfNewerRules(@TempDir Path temporary) throws IOException {
        ForgedExport forged = ForgedExport.copy(folder.resolve(LONG_DAY), temporary);
        assertFails(
                "needs a newer release",
                forged.changeSeal(seal -> seal.put("rules_version", 99)).verify());
    }

    @Test
    void refusesALinkedFolder(@TempDir Path temporary) throws IOException {
        ForgedExport.copy(folder.resolve(LONG_DAY), temporary);
        Files.createSymbolicLink(temporary.resolve("click-3"), temporary.resolve("click-0"));
        assertFails("is not listed", temporary);
    }

    /** A query that filters by the column would skip these rows. */
    @ParameterizedTest
    @CsvSource({"max, -1", "min, 1"})
    void refusesFalseStatistics(String bound, int inwards, @TempDir Path temporary) throws IOException {
        ForgedExport forged = ForgedExport.copy(folder.resolve(LONG_DAY), temporary);
        Path file = forged.named("lines-").getFirst();
        byte[] bytes = Files.readAllBytes(file);
        ByteBuffer numbers = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        long stated = Long.parseLong(sql(LONG_DAY, "SELECT " + bound + "(advertiser_id) FROM '" + file + "'")
                .getFirst());
        for (int at = bytes.length - 8 - numbers.getInt(bytes.length - 8); at < bytes.length - 16; at++) {
            if (bytes[at - 1] == Long.BYTES && numbers.getLong(at) == stated) {
                numbers.putLong(at, stated + inwards);
            }
        }
        Files.write(file, bytes);
        assertFails("has false statistics for advertiser_id", forged.verify());
    }

    @ParameterizedTest
    @CsvSource({
        "lines-, rows, has another number of rows than its footer says",
        "attempts., rows, is not empty",
        "lines-, nulls, has false statistics for advertiser_id",
        "lines-, bloom, has a Bloom filter",
        "entries-, first text, has false statistics for reason",
        "entries-, last text, has false statistics for reason"
    })
    void refusesAFooterThatCouldMisleadAReader(String files, String lie, String message, @TempDir Path temporary)
            throws IOException {
        ForgedExport forged = ForgedExport.copy(folder.resolve(LONG_DAY), temporary);
        ForgedExport.changeFooter(forged.named(files).getFirst(), (footer, _) -> {
            switch (lie) {
                case "rows" -> footer.setNum_rows(footer.getNum_rows() + 1);
                case "nulls" -> column(footer, "advertiser_id").getStatistics().setNull_count(1);
                case "bloom" -> column(footer, "advertiser_id").setBloom_filter_offset(4);
                case "first text" -> column(footer, "reason").getStatistics().setMin_value("z".getBytes(UTF_8));
                default -> column(footer, "reason").getStatistics().setMax_value("a".getBytes(UTF_8));
            }
        });

        assertFails(message, forged.verify());
    }

    @Test
    void refusesLedgerShardsThatHaveChangedPlaces(@TempDir Path temporary) throws IOException {
        ForgedExport forged = ForgedExport.copy(folder.resolve(LONG_DAY), temporary);
        Files.move(temporary.resolve("ledger-0"), temporary.resolve("aside"));
        Files.move(temporary.resolve("ledger-1"), temporary.resolve("ledger-0"));
        Files.move(temporary.resolve("aside"), temporary.resolve("ledger-1"));
        forged.changeSeal(seal -> seal.withArray("ledger_shards")
                .insert(1, seal.withArray("ledger_shards").remove(0)));

        assertFails("belongs to another shard", forged.verify());
    }

    @Test
    void refusesAnEarlierExportThatTheSealsDoNotLeadBackTo(@TempDir Path temporary) throws IOException {
        ForgedExport.copy(folder.resolve(LONG_DAY), temporary)
                .changeSeal(seal -> seal.put("currency", "XTS"))
                .verify()
                .succeeded();

        assertFails(
                "of " + NEXT_DAY + " doesn't follow the seal of " + LONG_DAY,
                folder.resolve(EMPTY_DAY),
                "--earlier",
                folder.resolve(NEXT_DAY),
                "--earlier",
                temporary);
    }

    /** {@code sha256sum} would read the first of the two lines too. */
    @Test
    void refusesAListThatNamesAFileTwice(@TempDir Path temporary) throws IOException {
        ForgedExport.copy(folder.resolve(LONG_DAY), temporary);
        Path list = temporary.resolve("SHA256SUMS");
        Files.writeString(list, "0".repeat(64) + "  seal.json\n" + Files.readString(list));

        assertFails("is not a sorted list of hashes and names", temporary);
    }

    /** Readers other than DuckDB skip pages by the one index, and find them by the other. */
    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "2, false"})
    void refusesAPageIndex(int format, boolean ofValues, @TempDir Path temporary) throws IOException {
        ForgedExport forged = ForgedExport.copy(folder.resolve(LONG_DAY), temporary);
        Path file = (format == 1 ? forged.asFormat1() : forged).named("lines-").getFirst();
        ForgedExport.changeFooter(file, (footer, out) -> {
            ColumnChunk chunk = footer.getRow_groups().getLast().getColumns().getLast();
            int at = out.size();
            if (ofValues) {
                List<ByteBuffer> zero = List.of(ByteBuffer.allocate(16));
                Util.writeColumnIndex(new ColumnIndex(List.of(false), zero, zero, BoundaryOrder.UNORDERED), out);
                chunk.setColumn_index_offset(at).setColumn_index_length(out.size() - at);
            } else {
                Util.writeOffsetIndex(new OffsetIndex(List.of(new PageLocation(4, 1, 0))), out);
                chunk.setOffset_index_offset(at).setOffset_index_length(out.size() - at);
            }
        });

        assertFails(temporary.relativize(file) + " has a page index", forged.verify());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            UPDATE t SET source = 'pub-2' WHERE click_id = 'c9'   | doesn't hold the rows that the log had
            UPDATE t SET click_id = 'c0' WHERE click_id <> 'c0'   | whose click_id belongs to another shard
            """)
    void refusesAWrongArchiveEvenIfTheSealNamesItsFiles(String change, String message, @TempDir Path temporary)
            throws IOException {
        ForgedExport forged = ForgedExport.copy(folder.resolve(LONG_DAY), temporary);
        assertFails(message, forged.change("attempts-", change).resealArchive().verify());
    }

    @Test
    void refusesExportsWithDifferentCopiesOfASharedFile(@TempDir Path temporary) throws IOException {
        ForgedExport forged = ForgedExport.copy(folder.resolve(NEXT_DAY), temporary)
                .change("attempts-", "SELECT 1")
                .resealArchive();
        forged.verify().succeeded();
        assertFails(
                "differs from the same segment in the export of " + LONG_DAY, forged.verify(folder.resolve(LONG_DAY)));
    }

    @ParameterizedTest
    @CsvSource({LONG_DAY, NEXT_DAY, EMPTY_DAY})
    @Tag(KeptExports.NEEDS_CLUSTER)
    void theManualsSqlGivesTheSealedTotal(String day) throws IOException {
        assertThat(new ForgedExport(folder.resolve(day)).totalByTheManual())
                .isEqualTo(figures(period(day), "clicks", "cost_micros"));
    }

    private static Replica.Factory replicas(NodeConfig config, ShardId shard) {
        Replica.Factory real = Replicas.factory(config, shard);
        return shard.kind() == ShardId.Kind.LEDGER
                ? (context, checkpoint) -> new MiscountingLedger(real.open(context, checkpoint))
                : real;
    }

    /** Returns how many bytes of the archive it fetched. */
    private static long exportInto(Path shared, String day) {
        Command export =
                clickledger("export --json --period", day, "--dir", folder.resolve("cluster"), "--into", shared);
        return JsonMapper.shared()
                .readTree(export.succeeded().out())
                .required("fetched_bytes")
                .asLong();
    }

    private static ColumnMetaData column(FileMetaData footer, String name) {
        return footer.getRow_groups().getFirst().getColumns().stream()
                .map(ColumnChunk::getMeta_data)
                .filter(column -> column.getPath_in_schema().contains(name))
                .findFirst()
                .orElseThrow();
    }

    private static JsonNode period(String day) {
        return client.get("/v1/periods/" + day);
    }

    private static List<Long> figures(JsonNode object, String... names) {
        return Stream.of(names).map(name -> object.required(name).asLong()).toList();
    }

    private static List<Long> list(long... figures) {
        return LongStream.of(figures).boxed().toList();
    }

    /** How many such attempts were stored. On a slow machine a request is sent again, and stored twice. */
    private static long archived(String day, String condition) {
        long count = Long.parseLong(sql(day, "SELECT count(*) FROM 'click-*/attempts-*.parquet' WHERE " + condition)
                .getFirst());
        assertThat(count).isPositive();
        return count;
    }

    private static List<String> sql(String day, String script) {
        return new ForgedExport(folder.resolve(day)).sql(script);
    }

    private static void assertFails(String message, Object... arguments) {
        assertFails(message, clickledger("verify", arguments));
    }

    private static void assertFails(String message, Command verify) {
        assertThat(verify.out()).isEmpty();
        assertThat(verify.err()).contains(message).hasLineCount(1);
        assertThat(verify.exitCode()).isEqualTo(1);
    }
}
