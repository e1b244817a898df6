package clickledger.contract;

import static clickledger.contract.Api.click;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.support.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code void --retract} on day 70, when the clicks of day 0 have no story. Each test has advertisers of its own. */
class OldVoidFilesTest {
    private static final Instant START = Instant.parse("2027-01-05T12:00:00Z");

    @TempDir
    static Path folder;

    private static ManualCluster cluster;
    private static Command spamSentAgain;

    @BeforeAll
    static void voidOverSeventyDays() throws IOException {
        cluster = new ManualCluster(folder.resolve("cluster"), START.toString(), Map.of());
        store("mended", 1, day(0));
        store("shared", 2, day(0));
        store("forgotten", 3, day(0));
        store("reused", 4, day(0));
        send("forgotten", day(0).plusSeconds(1)).succeeded();
        store("resent", 7, day(0));
        send("resent", null).succeeded();
        cluster.setClock(day(2));
        store("reused", 5, day(2));
        // On day 70 this void is over 62 days old, and its click is not.
        Instant waitedFor = day(8).plus(Duration.ofHours(12));
        cluster.setClock(waitedFor.minus(Duration.ofHours(23)));
        assertThat(send("waited", null).exitCode()).isOne();
        cluster.setClock(waitedFor);
        store("waited", 8, waitedFor);
        cluster.setClock(day(9));
        send("resent", null).succeeded();
        store("expired", 6, day(9));
        send("expired", day(9).plusSeconds(1)).succeeded();

        cluster.setClock(day(40));
        send("mended", day(0).plusSeconds(1)).succeeded();
        for (String clickId : List.of("mended", "shared", "forgotten", "reused", "resent")) {
            send(clickId, day(0)).succeeded();
        }
        send("waited", waitedFor.plusSeconds(1)).succeeded();
        send("waited", waitedFor).succeeded();
        send("reused", day(2)).succeeded();
        send("expired", day(9)).succeeded();
        String secret = Command.run(cluster.local().directory(), "token", "create", "second", "--role=fraud")
                .succeeded()
                .out();
        send("shared", day(0), "--token-file=" + Files.writeString(folder.resolve("token"), secret))
                .succeeded();
        for (int half = 0; half < 2; half++) {
            cluster.store("/v1/clicks", Collections.nCopies(10_000, click("spam", 9, 7, day(40).toString(), 1000)));
        }
        send("spam", null).succeeded();
        cluster.publish();
        cluster.setClock(day(42));
        spamSentAgain = send("spam", null);
        cluster.setClock(day(70));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void whatTheRowGaveBeforeItWasMendedIsWithdrawn() throws IOException {
        send("mended", day(0), "--retract").succeeded();
        assertThat(clicksOf(1)).isOne();
        send("mended", day(0), "--retract").succeeded();
    }

    @Test
    void anotherClickWithTheIdStaysVoid() throws IOException {
        send("reused", day(0), "--retract", "--leave-others").succeeded();
        assertThat(List.of(clicksOf(4), clicksOf(5))).containsExactly(1L, 0L);
    }

    @Test
    void aVoidThatAnotherTokenSentTooIsWithdrawnOnlyOnRequest() throws IOException {
        assertThat(send("shared", day(0), "--retract").exitCode()).isOne();
        assertThat(clicksOf(2)).isZero();
        send("shared", day(0), "--retract", "--all").succeeded();
        assertThat(clicksOf(2)).isOne();
    }

    @Test
    void aFormerVoidThatIsTooOldToRetractFailsIt() throws IOException {
        assertStaysVoid("expired", day(9), 6, "over 60 days old");
    }

    @Test
    void aVoidThatIsTooOldToBeListedFailsIt() throws IOException {
        assertStaysVoid("forgotten", day(0), 3, "over 60 days old");
    }

    @Test
    void anUnlistedVoidFailsItThoughTheClickStillHasAStory() throws IOException {
        assertStaysVoid("waited", day(8).plus(Duration.ofHours(12)), 8, "over 60 days old");
    }

    @Test
    void aRepeatOfAnUnlistedVoidHidesNoOtherVoidOfTheFile() throws IOException {
        assertStaysVoid("resent", null, 7, "over 60 days old");
        assertThat(send("resent", null, "--retract").out()).contains(day(0).toEpochMilli() + ",standing,");
        assertThat(send("resent", null, "--retract", "--all").exitCode()).isOne();
        assertThat(cluster.node(1).get("/v1/verdicts?click_id=resent").json().get("verdicts"))
                .anyMatch(verdict -> verdict.get("action").asString().equals("retract")
                        && verdict.get("status").asString().equals("accepted"));
    }

    @Test
    void anIdWithTooManyAttemptsForAStoryIsRetracted() throws IOException {
        send("spam", null, "--retract").succeeded();
        assertThat(clicksOf(9)).isOne();
        send("spam", null, "--retract").succeeded();
    }

    @Test
    void aRepeatThatCanNeverBeCheckedIsBadAndNotUnconfirmed() {
        assertThat(spamSentAgain.out()).contains("1 bad, 0 unconfirmed");
        assertThat(spamSentAgain.err()).contains("too many attempts", "event_time");
    }

    @Test
    void aVoidThatIsTooOldForItsClickIsRejectedEachTime() throws IOException {
        for (int run = 0; run < 2; run++) {
            // After a try with no answer, a rejection is not certain, and the command asks for the file again.
            Command late = ManualCluster.eventually()
                    .until(
                            () -> send("too-late", day(9)),
                            sent -> !sent.err().contains("an earlier try may be stored"));
            assertThat(late.out()).contains("1 bad");
            assertThat(late.err()).contains("event_time is over 60 days old");
        }
        assertThat(send("too-late", day(9), "--retract").exitCode()).isOne();
    }

    @Test
    void countsAsOfAnEarlierDayEndOnThatDay() {
        cluster.publish();

        Command counts =
                Command.run(cluster.local().directory(), "counts", "9", "--csv", "--as-of=" + day(40).plusSeconds(60));

        assertThat(counts.succeeded().out()).contains(day(40).toString().substring(0, 10));
    }

    private static void assertStaysVoid(String clickId, @Nullable Instant time, long advertiser, String why)
            throws IOException {
        for (int run = 0; run < 2; run++) {
            Command retracted = send(clickId, time, "--retract");
            assertThat(retracted.exitCode()).isOne();
            assertThat(retracted.err()).contains("stays void", why);
        }
        assertThat(clicksOf(advertiser)).isZero();
    }

    private static Instant day(int number) {
        return START.plus(Duration.ofDays(number));
    }

    private static void store(String clickId, long advertiser, Instant time) {
        cluster.store("/v1/clicks", List.of(click(clickId, advertiser, 7, time.toString(), 1000)));
    }

    private static Command send(String clickId, @Nullable Instant time, String... options) throws IOException {
        Path file = Files.write(
                folder.resolve(clickId + ".csv"),
                List.of("click_id,event_time", clickId + "," + (time == null ? "" : time)));
        return Command.run(
                cluster.local().directory(),
                Stream.concat(Stream.of("void", file.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }

    private static long clicksOf(long advertiser) {
        cluster.publish();
        return cluster.node(1).clicksOf(advertiser);
    }
}
