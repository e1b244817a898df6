package clickledger.contract;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.rows;
import static clickledger.contract.Api.verdict;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.Sha256;
import clickledger.support.Command;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** {@code clickledger void} does what its user meant, or fails and says why. Each test has advertisers of its own. */
class VoidFilesTest {
    private static final String BEYOND_BACKFILLS = "2026-12-23T12:00:00Z";
    private static final String FIRST = "2027-01-05T12:00:00Z";
    private static final String RETRIED = "2027-01-05T13:00:00Z";
    private static final String SECOND = "2027-01-06T18:00:00Z";
    private static final String NOW = "2027-01-07T15:00:00Z";
    private static final List<String> MANY =
            IntStream.range(0, 1000).mapToObj(n -> "many-" + n).toList();

    @TempDir
    static Path folder;

    private static ManualCluster cluster;

    @BeforeAll
    static void storeThreeDays() throws IOException {
        cluster = new ManualCluster(folder.resolve("cluster"), BEYOND_BACKFILLS, Map.of());
        run("void", file("expired.csv", "click_id", "never-came"));
        storeAt(FIRST, 1, "reused");
        storeAt(FIRST, 3, "old");
        storeAt(FIRST, 43, "numbered-old");
        storeAt(FIRST, 46, "numbered-anew", "cut-to-its-id");
        storeAt(FIRST, 4, "twice");
        storeAt(FIRST, 5, "retried");
        storeAt(FIRST, 14, "daily");
        storeAt(FIRST, 114, "weekly");
        run("void", file("weekly.csv", "click_id", "weekly")).succeeded();
        run("void", file("daily.csv", "click_id", "daily")).succeeded();
        run("void", file("suspects.csv", "click_id", "suspect"));
        storeAt(FIRST, 214, "refused");
        run("void", file("refused.csv", "click_id", "refused")).succeeded();
        storeAt(FIRST, 16, "listed");
        run("void", file("list.csv", "click_id", "listed")).succeeded();
        storeAt(RETRIED, 5, "retried");
        storeAt(SECOND, 2, "reused");
        storeAt(SECOND, 4, "twice");
        storeAt(NOW, 6, "shared");
        storeAt(NOW, 7, "shared", "own");
        storeAt(NOW, 8, "a", "both", "b");
        storeAt(NOW, 9, "again");
        storeAt(NOW, 10, "former");
        storeAt(NOW, 29, "former-timed");
        storeAt(NOW, 11, "api");
        storeAt(NOW, 12, "kept");
        storeAt(NOW, 13, "mended");
        storeAt(NOW, 17, "rotated");
        storeAt(NOW, 18, "handed-over");
        storeAt(NOW, 50, "of-both", "of-one");
        storeAt(NOW, 52, MANY.toArray(String[]::new));
        storeAt(NOW, 20, "second-look");
        storeAt(NOW, 21, "=odd,id", "plain");
        storeAt(NOW, 22, "copied");
        storeAt(NOW, 23, "overlap");
        storeAt(NOW, 47, "crowded");
        storeAt(NOW, 1099, "busy-99");
        storeAt(NOW, 1200, "busy-200");
        storeAt(NOW, 24, "turned");
        storeAt(NOW, 41, "numbered");
        storeAt(NOW, 42, "numbered-later");
        storeAt(NOW, 44, "renamed");
        storeAt(NOW, 45, "renumbered");
        storeAt(NOW, 25, "states");
        storeAt(NOW, 28, "flagged");
        storeAt(NOW, 190, "cut-down", "far-above");
        storeAt(NOW, 19, "undone", "undone-by-id", "gone");
        storeAt(NOW, 15, "daily");
        storeAt(NOW, 215, "refused");
        storeAt(NOW, 116, "suspect");
        storeAt(NOW, 115, "weekly");
        storeAt(NOW, 16, "listed", "once");
    }

    /** The recount must find nothing to mend in any of it. */
    @AfterAll
    static void seal() {
        try (ManualCluster ending = cluster) {
            ending.setClock(Instant.parse("2027-01-09T07:00:00Z"));
            for (String period : List.of("2027-01-07", "2027-01-08")) {
                assertThat(ending.awaitSeal(period).at("/recount/adjustments").asInt(-1))
                        .isZero();
            }
        }
    }

    @Test
    void aTimeThatIsASecondOffCreditsTheFirstAdvertiser() throws IOException {
        run("void", file("off.csv", "click_id,event_time", "reused,2027-01-05T12:00:01Z"))
                .succeeded();
        assertThat(List.of(clicksOf(1), clicksOf(2))).containsExactly(0L, 1L);
    }

    @Test
    void aListingWithAConflictingDuplicateLeavesTheOtherAdvertiser() throws IOException {
        String listing = listing(7);
        assertThat(run("void", listing).succeeded().out()).contains("1 accepted, 1 duplicate");
        Command named = run("void", file("named.csv", "click_id,advertiser_id", "shared,7"));
        assertThat(named.err()).contains("no click of advertiser 7");
        assertThat(named.exitCode()).isOne();
        assertThat(List.of(clicksOf(6), clicksOf(7))).containsExactly(1L, 0L);

        run("void", "--retract", listing).succeeded();
        assertThat(clicksOf(7)).isOne();
    }

    @Test
    void aRetractionWithdrawsWhatTheRowGaveBeforeItsTimeWasMended() throws IOException {
        String other = file("other/mended.csv", "click_id,event_time", "mended,2027-01-07T15:00:00.456Z");
        run("void", other).succeeded();
        run("void", file("mended.csv", "click_id,event_time", "mended,2027-01-07T15:00:00.123Z"))
                .succeeded();
        String file = file("mended.csv", "click_id,event_time", "mended," + NOW);
        run("void", file).succeeded();

        run("void", "--retract", "--leave-others", file).succeeded();
        assertThat(clicksOf(13)).as("the other file's void stands").isZero();
        run("void", "--retract", other).succeeded();
        assertThat(clicksOf(13)).isOne();
    }

    @Test
    void aRetractionLeavesWhatTheFileGaveAnEarlierClickWithItsId() throws IOException {
        run("void", file("daily.csv", "click_id,event_time", "daily," + NOW)).succeeded();
        String file = file("daily.csv", "click_id,advertiser_id,event_time", "daily,15," + NOW);
        run("void", file).succeeded();
        assertThat(List.of(clicksOf(14), clicksOf(15))).containsExactly(0L, 0L);

        run("void", "--retract", "--leave-others", file).succeeded();
        assertThat(List.of(clicksOf(14), clicksOf(15))).containsExactly(0L, 1L);
    }

    @Test
    void aRepeatOfAnEarlierClicksVoidIsNotTakenForOneOfTheLatest() throws IOException {
        assertThat(run("void", file("refused.csv", "click_id", "refused")).err())
                .contains("give its event_time");
        String file = file("refused.csv", "click_id,event_time", "refused," + NOW);
        run("void", file).succeeded();

        run("void", "--retract", "--leave-others", file).succeeded();

        assertThat(List.of(clicksOf(214), clicksOf(215))).containsExactly(0L, 1L);
    }

    @Test
    void aListThatRepeatsTheVoidOfAnEarlierClickFails() throws IOException {
        String file = file("list.csv", "click_id", "once", "once", "listed");
        Command repeated = run("void", file);
        assertThat(repeated.err()).contains("list.csv:4", "an earlier click").doesNotContain("list.csv:3");
        assertThat(repeated.exitCode()).isOne();
        assertThat(clicksOf(16)).isOne();

        run("void", "--verdict-id=wednesday", file).succeeded();
        assertThat(clicksOf(16)).isZero();
        run("void", file).succeeded();
    }

    @Test
    void aRetractionWithNoTimeLeavesWhatTheFileGaveALaterClickWithItsId() throws IOException {
        run("void", file("weekly.csv", "click_id,event_time", "weekly," + NOW)).succeeded();

        run("void", "--retract", "--leave-others", file("weekly.csv", "click_id", "weekly"))
                .succeeded();

        assertThat(List.of(clicksOf(114), clicksOf(115))).containsExactly(1L, 0L);
    }

    @Test
    void aRowWhoseOwnVoidFoundNoClickRetractsWhatTheFileGaveTheLatest() throws IOException {
        run("void", file("suspects.csv", "click_id,event_time", "suspect," + NOW))
                .succeeded();
        assertThat(clicksOf(116)).isZero();

        run("void", "--retract", file("suspects.csv", "click_id", "suspect")).succeeded();

        assertThat(clicksOf(116)).isOne();
    }

    /** No click that had happened can have been meant by that time. */
    @Test
    void aRetractionTakesTheVoidFromBeforeATimeInTheFutureWasCorrected() throws IOException {
        storeAt(NOW, 9116, "misdated");
        run("void", file("misdated.csv", "click_id,event_time", "misdated,2027-01-09T15:00:00Z"));
        String corrected = file("misdated.csv", "click_id,event_time", "misdated," + NOW);
        run("void", corrected).succeeded();

        run("void", "--retract", corrected).succeeded();

        assertThat(clicksOf(9116)).isOne();
    }

    /** No backfill reaches that far, so the void has expired at once. */
    @Test
    void nothingIsLeftIfThatTimeWasAMonthBack() throws IOException {
        assertThat(retractAfterCorrecting(9117, "2026-12-07T15:00:00Z").exitCode())
                .isZero();
        assertThat(clicksOf(9117)).isOne();
    }

    /** A backfill may still bring a click of that time. Only the same reason in both rows suggests that they meant one click. */
    @Test
    @KnownIssue(failsWith = "the exit code of the corrected file's retraction")
    void norIfItWasTwoDaysBack() throws IOException {
        assertThat(retractAfterCorrecting(9118, FIRST).exitCode())
                .as("the exit code of the corrected file's retraction")
                .isZero();
    }

    private static Command retractAfterCorrecting(long advertiser, String wrongTime) throws IOException {
        String id = "misdated-" + advertiser;
        String header = "click_id,reason,event_time";
        storeAt(NOW, advertiser, id);
        run("void", file(id + ".csv", header, id + ",case 4711," + wrongTime));
        String corrected = file(id + ".csv", header, id + ",case 4711," + NOW);
        run("void", corrected).succeeded();
        return run("void", "--retract", corrected);
    }

    @Test
    void anOldClickWithNoTimeFailsEachTimeUntilTheFileIsMended() throws IOException {
        for (int time = 0; time < 2; time++) {
            Command voided = run("void", file("old.csv", "click_id", "old"));
            assertThat(voided.err()).contains("old.csv:2: no click", "needs its event_time");
            assertThat(voided.exitCode()).isOne();
        }
        run("void", file("old.csv", "click_id,event_time", "old," + FIRST)).succeeded();
        assertThat(clicksOf(3)).isZero();
    }

    @Test
    void bothClicksOfOneIdAreVoidedAndOneIsRetracted() throws IOException {
        Path listing = Path.of(listing(4));
        run("void", listing.toString()).succeeded();
        assertThat(clicksOf(4)).isZero();

        Files.write(listing, Files.readAllLines(listing).subList(0, 2));
        run("void", "--retract", "--leave-others", listing.toString()).succeeded();
        assertThat(clicksOf(4)).isOne();
    }

    @Test
    void theTimeOfARetryFindsItsClickTwoDaysLater() throws IOException {
        run("void", file("retry.csv", "click_id,event_time", "retried," + RETRIED))
                .succeeded();
        assertThat(clicksOf(5)).isZero();
    }

    @Test
    void filesWithOneNameAreRetractedApart() throws IOException {
        run("void", file("a/suspects.csv", "click_id", "a", "both")).succeeded();
        String other = file("b/suspects.csv", "click_id", "both", "b");
        Command early = run("void", "--retract", other);
        assertThat(early.err()).contains("no void that your token gave");
        assertThat(early.exitCode()).isOne();

        run("void", other).succeeded();
        assertThat(clicksOf(8)).isZero();
        run("void", "--retract", "--leave-others", other).succeeded();
        assertThat(clicksOf(8)).isOne();
    }

    @Test
    void oneRetractionUndoesAFileThatWasSentAgainUnderANewToken() throws IOException {
        String file = file("rotated.csv", "click_id", "rotated");
        run("void", file, newToken("old")).succeeded();
        run("token", "revoke", "old").succeeded();
        String successor = newToken("new");
        run("void", file, successor).succeeded();
        assertThat(clicksOf(17)).isZero();

        Command refused = run("void", "--retract", file, successor);
        assertThat(refused.exitCode()).isOne();
        Command retracted = run("void", "--retract", advisedStem(refused), file, successor);

        assertThat(clicksOf(17))
                .as("the clicks that are billed after the retraction")
                .isOne();
        retracted.succeeded();
    }

    @Test
    void ofTwoPeopleWhoSendFromOnePathNeitherUndoesTheOthersVoid() throws IOException {
        String first = newToken("day-shift");
        run("void", file("scratch.csv", "click_id", "of-both"), first).succeeded();
        String file = file("scratch.csv", "click_id", "of-both", "of-one");
        run("void", file, newToken("night-shift")).succeeded();

        Command refused = run("void", "--retract", "--leave-others", file, first);

        assertThat(clicksOf(50)).isZero();
        assertThat(refused.exitCode()).isOne();
        assertThat(refused.err())
                .contains(
                        ":2: its void stays, since it was sent by day-shift and by night-shift",
                        ":3: no void that your token");
        run("void", "--retract", advisedStem(refused), file, first).succeeded();
        assertThat(clicksOf(50)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {99, 200})
    void norIfTheIdHasTooManyVerdictsToShowWhoSentIt(int earlier) throws IOException {
        String id = "busy-" + earlier;
        cluster.store(
                "/v1/verdicts",
                IntStream.range(0, earlier)
                        .mapToObj(n -> verdict("v" + n / 2, id, n % 2 == 0 && n + 1 < earlier ? "void" : "retract"))
                        .toList());
        String file = file(id + ".csv", "click_id", id);
        run("void", file).succeeded();
        run("void", file, newToken("colleague-" + earlier)).succeeded();

        Command refused = run("void", "--retract", "--leave-others", file);

        assertThat(clicksOf(1000 + earlier)).isZero();
        assertThat(refused.exitCode()).isOne();
        assertThat(refused.err()).contains("its void stays, since other tokens may have sent it too");
        run("void", "--retract", advisedStem(refused), file).succeeded();
        assertThat(clicksOf(1000 + earlier)).isOne();
    }

    private static String advisedStem(Command refused) {
        return refused.err().replaceFirst("(?s).*add --verdict-id (\\S+).*", "--verdict-id=$1");
    }

    @Test
    void aFileThatRelease030SentIsWithdrawnAndVoidsNothingAnew() throws IOException {
        String file = file("handed-over.csv", "click_id,event_time", "handed-over," + NOW, "still-to-come,");
        String token = newToken("first");
        String hash = Sha256.hex(List.of(("first\n" + file).getBytes(UTF_8))).substring(0, 12);
        run("void", "--verdict-id=handed-over.csv-" + hash, file, token);
        assertThat(run("void", file, token).out()).contains("0 accepted, 1 duplicate");

        run("void", "--retract", file, token).succeeded();
        Command again = run("void", file, token);
        storeAt(NOW, 18, "still-to-come");

        assertThat(clicksOf(18)).isEqualTo(2);
        assertThat(again.err()).contains("was retracted", "2 of 2 rows are bad");
    }

    @Test
    void manyRowsAreRetractedThoughSomeAreBadAndSomeFillTheirAnswer() throws IOException {
        List<String> crowded = MANY.subList(0, 200);
        for (int repeat = 0; repeat < 20; repeat++) {
            cluster.store(
                    "/v1/verdicts",
                    crowded.stream().map(id -> verdict("v", id, "void")).toList());
        }
        JsonNode part = cluster.node(1)
                .post("/v1/verdicts/lookup", Map.of("click_ids", crowded))
                .json();
        assertThat(part.get("unread").size())
                .isPositive()
                .isEqualTo(200 - part.get("lists").size());
        assertThat(rows(part.get("lists"), "standing_voids", "waiting_voids")).containsOnly("1 0");
        String file = file("many.csv", "click_id", String.join("\n", MANY), "x".repeat(129));

        assertThat(run("void", file).out()).contains("1,000 accepted, 0 duplicate, 1 bad");
        assertThat(clicksOf(52)).isZero();
        assertThat(run("void", "--retract", file).err())
                .contains("1,000 accepted, 0 duplicate, 1 bad", "200 voids still stand");
        assertThat(clicksOf(52)).isEqualTo(800);
    }

    @Test
    void theVoidsThatAreLeftArePrintedAsAFileThatRetractsThem() throws IOException {
        List<String> ids = List.of("NULL", "=1+1", " a,\"b\"", "two\nlines", "click_id", "Zürich");
        cluster.store(
                "/v1/verdicts",
                ids.stream().map(id -> verdict(id, "=odd,id", "void")).toList());
        String file = file("left.ndjson", "{\"click_id\": \"=odd,id\"}\n".repeat(2) + "{\"click_id\": \"plain\"}");
        run("void", file).succeeded();

        Command retracted = run("void", "--retract", file);

        assertThat(retracted.exitCode()).isOne();
        assertThat(retracted.err()).contains("3 rows", "6 voids still stand", "--all", "--leave-others");
        assertThat(rows(
                        run("void", "--retract", "--json", file)
                                .lastLineAsJson()
                                .get("left_voids"),
                        "verdict_id"))
                .isEqualTo(ids);
        assertThat(clicksOf(21)).isOne();
        assertThat(run("void", "--retract", file("left.csv", retracted.out()))
                        .succeeded()
                        .out())
                .startsWith("6 rows: 6 accepted");
        assertThat(clicksOf(21)).isEqualTo(2);
    }

    @Test
    void voidsPastTheListedVerdictsAreWithdrawnOrCounted() throws IOException {
        cluster.store(
                "/v1/verdicts",
                IntStream.rangeClosed(0, 200)
                        .mapToObj(n -> verdict("v" + n, "crowded", "void"))
                        .toList());
        String file = file("crowded.csv", "click_id", "crowded");
        run("void", file).succeeded();
        String stem = advisedStem(run("void", "--retract", file));

        for (String option : List.of("--leave-others", "--all")) {
            Command retracted = run("void", "--retract", option, stem, file);
            assertThat(retracted.exitCode()).isOne();
            assertThat(retracted.err()).contains("crowded stays void by 1 voids that aren't listed");
        }

        run("void", "--retract", file("last.csv", "click_id,verdict_id", "crowded,v200"))
                .succeeded();
        run("void", "--retract", file).succeeded();
        assertThat(clicksOf(47)).isOne();
    }

    @Test
    void theApiTellsTheStateOfEachVoid() {
        Map<String, Object> elsewhere = new HashMap<>(verdict("c", "states", "void"));
        elsewhere.put("advertiser_id", 999);
        cluster.store(
                "/v1/verdicts",
                List.of(
                        verdict("a", "states", "void"),
                        verdict("a", "states", "void"),
                        verdict("b", "states", "void"),
                        verdict("b", "states", "retract"),
                        elsewhere,
                        verdict("d", "states", "retract"),
                        verdict("d", "states", "void")));

        JsonNode listed = cluster.node(2).read("/v1/verdicts?click_id=states");

        assertThat(rows(
                        listed.get("verdicts")
                                .valueStream()
                                .filter(row -> row.hasNonNull("state"))
                                .toList(),
                        "verdict_id",
                        "action",
                        "state"))
                .containsExactly("a void standing", "b void withdrawn", "c void waiting", "d void withdrawn");
        assertThat(Api.row(listed, "standing_voids", "waiting_voids")).isEqualTo("1 1");
        assertThat(cluster.node(2)
                        .read("/v1/verdicts?click_id=never-came")
                        .at("/verdicts/0/state")
                        .asString())
                .isEqualTo("expired");
    }

    @Test
    void aRetractionFailsWhileTheVoidThatFollowedItStands() throws IOException {
        String file = file("second-look.csv", "click_id,event_time", "second-look," + NOW);
        run("void", file).succeeded();
        run("void", "--retract", file).succeeded();
        run("void", "--verdict-id=look-202701071500", file).succeeded();

        assertLeft(file, "second-look,look-202701071500-");
        assertLeft(file("second-look.csv", "click_id", "second-look"), "second-look,look-202701071500-");

        run("void", "--retract", "--verdict-id=look-202701071500", file).succeeded();
        assertThat(clicksOf(20)).isOne();
        run("void", "--retract", file).succeeded();
    }

    @Test
    void filesOfTwoFoldersAreRetractedInOneCommand() throws IOException {
        String monday = file("monday/flagged.csv", "click_id", "flagged");
        String tuesday = file("tuesday/flagged.csv", "click_id", "flagged");
        run("void", monday).succeeded();
        run("void", tuesday).succeeded();

        run("void", "--retract", monday, tuesday).succeeded();

        assertThat(clicksOf(28)).isOne();
    }

    @Test
    void aRetractionFailsWhileACopyHasVoidedTheClickAgain() throws IOException {
        String file = file("copied.csv", "click_id", "copied");
        run("void", file).succeeded();
        run("void", "--retract", file).succeeded();
        run("void", file("copy.csv", "click_id", "copied"), newToken("copier")).succeeded();

        assertLeft(file, ",copier");
    }

    @Test
    void theVoidsOfAnotherFileOrSenderAreLeftOrWithdrawnOnlyOnRequest() throws IOException {
        String file = file("overlap.csv", "click_id", "overlap");
        run("void", file).succeeded();
        String other = file("vendor.csv", "click_id,advertiser_id,event_time", "overlap,23," + NOW);
        run("void", other).succeeded();
        run("void", "--verdict-id=model-7", other, newToken("detector")).succeeded();

        assertLeft(file, "overlap,model-7-a23-");
        run("void", "--retract", "--leave-others", file).succeeded();
        assertThat(clicksOf(23)).isZero();

        run("void", "--retract", "--all", file).succeeded();
        run("void", "--retract", "--all", file).succeeded();
        assertThat(clicksOf(23)).isOne();
    }

    @Test
    void aFileThatVoidsAClickAgainByAnIdOfItsOwnIsRetractedWhole() throws IOException {
        String file = file(
                "turned.csv",
                "click_id,action,verdict_id,status,received_at,advertiser_id,event_time",
                "turned,void,s,,,,",
                "turned,retract,s,,,,",
                ("other,void,,duplicate," + NOW + ",1," + NOW + "\n").repeat(200) + "turned,void,t,,,,");
        run("void", file).succeeded();
        run("void", file).succeeded();
        assertThat(clicksOf(24)).isZero();

        run("void", "--retract", file).succeeded();

        assertThat(clicksOf(24)).isOne();
    }

    @Test
    void aRetractionFailsWhileTheVoidFromBeforeItsRowHadAnIdStands() throws IOException {
        run("void", file("numbered.csv", "click_id", "numbered")).succeeded();
        String file = file("numbered.csv", "click_id,verdict_id", "numbered,FRAUD-4711");
        run("void", file).succeeded();

        assertLeft(file, ",file-");
        assertThat(clicksOf(41)).isZero();

        run("void", "--retract", file("numbered.csv", "click_id,verdict_id", "numbered,FRAUD-4711", "numbered,"))
                .succeeded();
        assertThat(clicksOf(41)).isOne();
    }

    @Test
    void alsoIfThatVoidStillWaitsOrIsAnotherTokens() throws IOException {
        run("void", file("waiting.csv", "click_id", "numbered-early"));
        run("void", file("inherited.csv", "click_id", "numbered-later"), newToken("leaver"))
                .succeeded();

        for (String file : List.of(
                file("waiting.csv", "click_id,verdict_id", "numbered-early,FRAUD-4711"),
                file("inherited.csv", "click_id,verdict_id", "numbered-later,FRAUD-4711"))) {
            run("void", file);
            assertLeft(file, ",file-");
        }
    }

    @Test
    void orWaitsForAnIdThatHadAClickBefore() throws IOException {
        retryStale("numbered-anew");
        run("void", file("anew.csv", "click_id", "numbered-anew"));
        String file = file("anew.csv", "click_id,verdict_id", "numbered-anew,FRAUD-4711");
        run("void", file);

        assertLeft(file, ",file-");
    }

    @Test
    void butNotIfThatVoidHasExpired() throws IOException {
        String file = file("expired.csv", "click_id,verdict_id", "never-came,FRAUD-4711");
        run("void", file);

        run("void", "--retract", file).succeeded();
    }

    @Test
    void aRowThatHasLostItsTimeWithdrawsItsWaitingVoid() throws IOException {
        retryStale("cut-to-its-id");
        run("void", file("cut.csv", "click_id,event_time", "cut-to-its-id," + NOW));
        String file = file("cut.csv", "click_id", "cut-to-its-id");
        run("void", file);
        assertLeft(file, ",waiting,");
        run("void", "--retract", "--all", file).succeeded();

        storeAt(NOW, 48, "cut-to-its-id");

        assertThat(clicksOf(48)).as("the clicks after the file's retraction").isOne();
    }

    /** That brings the first day's click into the story of its id. */
    private static void retryStale(String clickId) {
        ManualCluster.eventually()
                .until(() -> cluster.node(1)
                                .post("/v1/clicks", click(clickId, 46, 7, FIRST, 1000))
                                .status()
                        == 422);
    }

    @Test
    void orHasMissedTheClickAndWaitsForTheNext() throws IOException {
        run("void", file("missed.csv", "click_id", "numbered-old"));
        String file = file("missed.csv", "click_id,event_time,verdict_id", "numbered-old," + FIRST + ",FRAUD-4711");
        run("void", file).succeeded();

        assertLeft(file, ",waiting,");

        assertThat(clicksOf(43)).isOne();
    }

    @Test
    void aRetractionDoesNotPassOverWhatTheFileGaveUnderAnEarlierStem() throws IOException {
        String file = file("renamed.csv", "click_id", "renamed");
        run("void", "--verdict-id=first-look", file).succeeded();

        assertNoSilentVoidIsLeft(file, 44);
    }

    @Test
    void norWhatTheRowGaveUnderAnEarlierId() throws IOException {
        run("void", file("renumbered.csv", "click_id,verdict_id", "renumbered,FRAUD-1"))
                .succeeded();

        assertNoSilentVoidIsLeft(file("renumbered.csv", "click_id,verdict_id", "renumbered,FRAUD-2"), 45);
    }

    private static void assertNoSilentVoidIsLeft(String file, long advertiser) {
        run("void", file).succeeded();
        assertThat(clicksOf(advertiser)).isZero();

        Command retracted = run("void", "--retract", file);

        assertThat(retracted.exitCode() == 0 && clicksOf(advertiser) == 0)
                .as("the retraction succeeds, and the click stays void")
                .isFalse();
    }

    private static void assertLeft(String file, String printed) {
        Command retracted = run("void", "--retract", file);
        assertThat(retracted.exitCode())
                .as("the exit code while a void is left")
                .isOne();
        assertThat(retracted.out()).contains(printed);
    }

    @Test
    void aFileThatWasCutDownToItsIdsCanBeRetractedAgain() throws IOException {
        run("void", file("cut-down.csv", "click_id,event_time", "cut-down," + NOW))
                .succeeded();
        String file = file("cut-down.csv", "click_id", "cut-down");
        run("void", "--retract", file).succeeded();

        assertThat(run("void", "--retract", file).succeeded().out()).contains("0 accepted, 1 duplicate, 0 bad");
    }

    /** The rows between are a listing's duplicates, which aren't sent. */
    @Test
    void aFileThatRetractsAVoidFromFarAboveCanBeSentAgain() throws IOException {
        String file = file(
                "far.csv",
                "click_id,action,status,received_at,advertiser_id,event_time,verdict_id",
                "far-above,void,,,,,f",
                ("other,void,duplicate," + NOW + ",1," + NOW + ",\n").repeat(60_000) + "far-above,retract,,,,,f");
        run("void", file).succeeded();

        assertThat(run("void", file).succeeded().out()).contains("0 accepted, 60,002 duplicate, 0 bad");
    }

    /** The cluster gets the same requests when an answer is lost. */
    @Test
    void aFileThatRetractsItsOwnVoidsCanBeSentAgain() throws IOException {
        String header = "click_id,action,verdict_id";
        String file = file(
                "undone.csv",
                header,
                "undone,void,v",
                "undone-by-id,void,u",
                "undone,retract,v",
                "undone-by-id,retract,u");
        run("void", file).succeeded();

        assertThat(run("void", file).succeeded().out()).contains("0 accepted, 4 duplicate, 0 bad");

        Command late = run("void", file("late.csv", header, "gone,void,g", "gone,retract,g", "gone,void,g"));
        assertThat(late.err()).contains("late.csv:4", "was retracted").doesNotContain("late.csv:2");
        assertThat(clicksOf(19)).isEqualTo(3);
    }

    @Test
    void aRetractedFileIsVoidedAgainOnlyUnderANewId() throws IOException {
        String file = file("again.csv", "click_id", "again");
        run("void", file).succeeded();
        run("void", "--retract", file).succeeded();
        Command again = run("void", file);
        assertThat(again.err()).contains("was retracted", "--verdict-id");
        assertThat(again.exitCode()).isOne();

        run("void", "--verdict-id=second-look", file).succeeded();
        assertThat(clicksOf(9)).isZero();
    }

    @Test
    void aVoidUnderTheBareNameIsRetractedOnlyByThatName() throws IOException {
        cluster.store("/v1/verdicts", List.of(verdict("former.csv", "former", "void")));
        String file = file("vendor-b/former.csv", "click_id,event_time", "former," + NOW);
        Command guess = run("void", "--retract", file);
        assertThat(guess.err()).contains("--verdict-id");
        assertThat(guess.out()).contains("former,former.csv,standing");
        assertThat(guess.exitCode()).isOne();
        run("void", file).succeeded();
        assertLeft(file, "former,former.csv,standing");
        assertThat(clicksOf(10)).isZero();

        run("void", "--retract", "--verdict-id=former.csv", file).succeeded();
        assertThat(clicksOf(10)).isOne();
    }

    @Test
    void alsoIfThatVoidHasATime() throws IOException {
        Map<String, Object> timed = new HashMap<>(verdict("timed.csv", "former-timed", "void"));
        timed.put("event_time", NOW);
        cluster.store("/v1/verdicts", List.of(timed));
        String file = file("timed.csv", "click_id,advertiser_id,event_time", "former-timed,29," + NOW);

        run("void", "--retract", "--verdict-id=timed.csv", file).succeeded();

        assertThat(clicksOf(29)).isOne();
        run("void", "--retract", "--verdict-id=timed.csv", file).succeeded();
    }

    @Test
    void theApiSaysWhyAVoidDidNothing() {
        Map<String, Object> mended = new HashMap<>(verdict("v", "api", "void"));
        mended.put("event_time", NOW);
        Api.Answer answer = cluster.node(1)
                .post("/v1/verdicts", List.of(verdict("v", "api", "retract"), verdict("v", "api", "void"), mended));

        assertThat(answer.status()).isEqualTo(422);
        assertThat(answer.json().get("results").valueStream().skip(1).toList())
                .satisfies(results -> assertThat(rows(List.copyOf(results), "status", "code"))
                        .containsExactly("duplicate retracted", "rejected conflict"));
        assertThat(answer.text()).contains("differs in its event_time");
        assertThat(clicksOf(11)).isOne();
    }

    @Test
    void aVoidOutlivesTheLossOfItsHistoryOnEveryNode() throws IOException {
        String file = file("kept.csv", "click_id", "kept");
        run("void", file).succeeded();
        run("backup", "--out", folder.resolve("backup").toString()).succeeded();
        cluster.local().kill();
        try (Stream<Path> paths = Files.walk(cluster.local().directory())) {
            List<Path> runs = paths.filter(path -> path.getFileName().toString().startsWith("histories-"))
                    .toList();
            assertThat(runs).isNotEmpty();
            for (Path lost : runs) {
                Files.delete(lost);
            }
        }
        cluster.startAll();

        assertThat(clicksOf(12)).isZero();
        run("void", "--retract", file).succeeded();
        assertThat(clicksOf(12)).isOne();
    }

    private static void storeAt(String time, long advertiser, String... clickIds) {
        if (cluster.now().isBefore(Instant.parse(time))) {
            cluster.setClock(Instant.parse(time));
        }
        cluster.store(
                "/v1/clicks",
                Stream.of(clickIds)
                        .map(id -> click(id, advertiser, 7, time, 1000))
                        .toList());
    }

    /** Gives the option that presents it. */
    private static String newToken(String name) throws IOException {
        String secret =
                run("token", "create", name, "--role=operator").succeeded().out();
        return "--token-file=" + file(name + ".token", secret);
    }

    private static String listing(long advertiser) throws IOException {
        Command listed = run(
                "clicks", Long.toString(advertiser), "7", "--from=2027-01-05T00:00:00Z", "--to=2027-01-08T00:00:00Z");
        return file("listing-" + advertiser + ".csv", listed.succeeded().out());
    }

    private static String file(String name, String... lines) throws IOException {
        Files.createDirectories(folder.resolve(name).getParent());
        return Files.write(folder.resolve(name), List.of(lines)).toString();
    }

    private static long clicksOf(long advertiser) {
        cluster.publish();
        return cluster.node(1).clicksOf(advertiser);
    }

    private static Command run(String... arguments) {
        return Command.run(cluster.local().directory(), arguments);
    }
}
