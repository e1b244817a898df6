package clickledger.storage.credits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.control.ControlReplica;
import clickledger.core.control.ControlSnapshot;
import clickledger.core.credits.CreditEntry;
import clickledger.core.credits.CreditKeeper;
import clickledger.core.credits.CreditRequests;
import clickledger.core.credits.CreditRequests.Entries;
import clickledger.core.credits.CreditRequests.ListEntries;
import clickledger.core.credits.CreditRequests.Store;
import clickledger.core.credits.GivenCredit;
import clickledger.core.io.FileRef;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.time.ClusterClock;
import clickledger.testkit.CreditModel;
import clickledger.testkit.CreditModel.Answer;
import clickledger.testkit.LoneControl;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The control shard's ledger of credits, against the model and through its files. */
@Tag("slow")
class CreditLedgerTest {
    private static final long CREATED_MS = Instant.parse("2027-11-05T12:00:00Z").toEpochMilli();
    private static final ClusterSpec SPEC = new ClusterSpec(
            "credits",
            CREATED_MS,
            false,
            BillingCalendar.of(ZoneId.of("America/New_York"), 22_500_000, CREATED_MS),
            "USD",
            2,
            1,
            2,
            ClusterSpec.Salting.HOT,
            7,
            16);
    private static final int DAY = SPEC.firstPeriod();
    private static final long CUT_MS = SPEC.calendar().cutMs(DAY);

    /** So many of {@link #plain} fill five volumes, so that four runs merge. */
    private static final int FIVE_VOLUMES = 70_000;

    private long nowMs = CREATED_MS;
    private boolean diskIsLow;
    private final LoneControl control = new LoneControl(SPEC) {
        @Override
        public OptionalLong trustedNowMs() {
            return OptionalLong.of(CreditLedgerTest.this.nowMs);
        }

        @Override
        public boolean diskLow() {
            return diskIsLow;
        }
    };

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void answersAndListsFollowTheModelThroughRestarts(long seed) {
        Random random = new Random(seed);
        CreditModel model = new CreditModel(SPEC.calendar());
        List<GivenCredit> sent = new ArrayList<>();
        for (int step = 0; step < 60; step++) {
            long nextCutMs = SPEC.calendar().cutMs(SPEC.calendar().firstUncutPeriod(nowMs));
            nowMs = random.nextInt(5) == 0 ? nextCutMs - random.nextInt(2) : nowMs + random.nextInt(2);
            List<GivenCredit> batch = Stream.generate(() -> draw(random, sent))
                    .limit(random.nextInt(random.nextBoolean() ? 4 : 1200))
                    .toList();
            String author = "author-" + random.nextInt(2);
            List<Answer> expected = batch.stream()
                    .map(credit -> model.add(credit, author, nowMs))
                    .toList();
            for (boolean preview : List.of(true, false)) {
                assertThat(CreditModel.answersOf(ask(Store.of(author, batch, preview)), batch.size()))
                        .isEqualTo(expected);
            }
            if (random.nextInt(6) == 0) {
                control.restart();
            }
            Long advertiser = random.nextBoolean() ? null : advertiserOf(random);
            Integer period = random.nextBoolean() ? null : DAY - 1 + random.nextInt(8);
            long after = random.nextBoolean() ? 0 : random.nextInt(sent.size() + 1);
            assertThat(list(advertiser, period, after, 100 + random.nextInt(5000)))
                    .isEqualTo((period == null ? model.entries() : model.billedTo(period))
                            .stream()
                                    .filter(entry -> entry.number() > after
                                            && (advertiser == null
                                                    || advertiser
                                                            == entry.credit().advertiserId()))
                                    .toList());
        }
        assertThat(control.checkpoint().files())
                .as("runs have merged")
                .anyMatch(file -> file.name().matches("credit-index-0-(3|15).run"));
    }

    @Test
    void checkpointsAreTheSameWheneverTheyAreTakenAndLeaveNoOtherFile() {
        store(plain(0, FIVE_VOLUMES));
        Checkpoint atOnce = control.checkpoint();

        CreditLedgerTest other = new CreditLedgerTest();
        for (int from = 0; from < FIVE_VOLUMES; from += 10_000) {
            other.store(plain(from, from + 10_000));
            other.control.restart();
        }
        Checkpoint inSteps = other.control.checkpoint();

        assertThat(inSteps.state()).isEqualTo(atOnce.state());
        assertThat(inSteps.files()).isEqualTo(atOnce.files());
        assertThat(other.control.files().list())
                .containsExactlyInAnyOrderElementsOf(
                        atOnce.files().stream().map(FileRef::name).toList());
    }

    @Test
    void aLostIndexIsMadeAgainFromTheVolumes() {
        store(plain(0, FIVE_VOLUMES));
        Checkpoint checkpoint = control.checkpoint();
        List<FileRef> runs = checkpoint.files().stream()
                .filter(file -> file.name().endsWith(".run"))
                .toList();
        runs.forEach(run -> control.files().delete(run.name()));
        assertThatThrownBy(() -> store(plain(0, 1)))
                .as("it takes no id for new without its index")
                .isInstanceOf(Refusal.class);

        ControlReplica.factory(Map.of()).restore(SPEC, control.files(), checkpoint, runs);

        assertThat(runs).hasSize(2).allMatch(control.files()::holds);
        assertThat(store(plain(0, FIVE_VOLUMES))).containsOnly(Answer.DUPLICATE);
    }

    @Test
    void aLeaderWhoseClockIsBehindBillsNothingToAPeriodThatIsCut() {
        nowMs = CUT_MS;
        control.loop().run(1000);
        nowMs = CUT_MS - 1500;
        control.restart();

        store(plain(0, 1));

        assertThat(list(null, DAY, 0, 10)).isEmpty();
        assertThat(list(null, DAY + 1, 0, 10)).extracting(CreditEntry::stampMs).containsExactly(CUT_MS);
    }

    @Test
    void aLowDiskTakesNoCredits() {
        diskIsLow = true;
        assertThatThrownBy(() -> store(plain(0, 1))).hasMessageContaining("nearly full");
        assertThat(list(null, null, 0, 10)).isEmpty();
    }

    @Test
    void theRecountNamesAnIdThatALeaderEnteredTwice() {
        enterOneTwice();

        assertThat(ask(new CreditRequests.Recount(DAY, 1)).totals().values().stream()
                        .mapToLong(total -> total.sum().count())
                        .sum())
                .isEqualTo(FIVE_VOLUMES);
        assertThat(ask(new CreditRequests.Recount(DAY + 1, FIVE_VOLUMES + 1)).repeats())
                .containsExactly(70_001L);
    }

    @Test
    void aRepeatIsReversedOnceAndNeitherIsBilled() {

        enterOneTwice();
        CreditRequests.Recount recount = new CreditRequests.Recount(DAY + 1, FIVE_VOLUMES + 1);
        assertThat(ask(recount).repeats()).containsExactly(FIVE_VOLUMES + 1L);

        for (int time = 0; time < 2; time++) {
            reverse(FIVE_VOLUMES + 1);
            assertThat(ask(recount).repeats()).isNull();
            control.restart();
        }

        assertThat(amounts(list(null, null, FIVE_VOLUMES, 10))).containsExactly(100L, 100L, -100L);
        assertThat(amounts(list(null, DAY + 1, 0, 10))).containsExactly(0L);
        assertThat(amounts(list(7L, DAY + 2, 0, 10))).containsExactly(0L);
        assertThat(amounts(ask(new ListEntries("reader", 7L, null, FIVE_VOLUMES, 10, true))
                        .unpack()))
                .containsExactly(0L, 0L);
        assertThat(ask(new CreditRequests.Find("reader", "c5")).unpack())
                .extracting(CreditEntry::number)
                .containsExactly(6L);
        assertThat(store(plain(5, 6))).containsExactly(Answer.DUPLICATE);
    }

    @Test
    void theRecountRefusesTheReversalOfWhatIsNoRepeat() {

        enterOneTwice();

        reverse(6);

        assertThatThrownBy(() -> ask(new CreditRequests.Recount(DAY, 1)))
                .hasMessage("credit entry 6 is no repeat, but is not billed");
    }

    /** As the sealer would. */
    private void reverse(long number) {
        List<CreditKeeper> keeper = new ArrayList<>();
        ControlReplica.edit(
                control.checkpoint(),
                concerns -> keeper.add(new CreditKeeper(
                        new ControlContext(CreditKeeper.NAME, control),
                        concerns.get(CreditKeeper.NAME),
                        new ClusterClock(new ControlContext("clock", control), concerns.get("clock")))));
        var _ = keeper.getFirst().reverse(List.of(number));
        control.loop().run(0);
    }

    private static List<Long> amounts(List<CreditEntry> entries) {
        return entries.stream().map(entry -> entry.credit().amountMicros()).toList();
    }

    /** The entry 70,001, of the second day, repeats entry 6. */
    private void enterOneTwice() {
        List<byte[]> logged = new ArrayList<>();
        LoneControl wrong = new LoneControl(SPEC) {
            @Override
            public OptionalLong trustedNowMs() {
                return OptionalLong.of(CUT_MS + 1);
            }

            @Override
            public CompletableFuture<Object> propose(byte[] entry) {
                logged.add(entry);
                return super.propose(entry);
            }
        };
        for (List<GivenCredit> credits : List.of(plain(FIVE_VOLUMES, 2 * FIVE_VOLUMES), plain(5, 6))) {
            var _ = wrong.send(Store.of("author", credits, false));
            wrong.loop().run(0);
        }
        store(plain(0, FIVE_VOLUMES));
        var _ = control.propose(logged.getLast());
        nowMs = SPEC.calendar().cutMs(DAY + 1);
        store(plain(-1, 0));
    }

    @Test
    void aBackupTellsAHistoryThatLacksItsCredits() {
        store(plain(0, 3));
        ControlSnapshot.Extent extent = ControlSnapshot.Extent.of(control.checkpoint());
        store(plain(3, 20_000));
        assertThat(extent.lackedBy(control.checkpoint(), _ -> control.files())).isEmpty();

        for (int end : List.of(1, 4, 20_000)) {
            CreditLedgerTest other = new CreditLedgerTest();
            other.store(plain(1, end));
            assertThat(extent.lackedBy(other.control.checkpoint(), _ -> other.control.files()))
                    .contains("it lacks a credit");
        }
    }

    private static List<GivenCredit> plain(int from, int end) {
        return IntStream.range(from, end)
                .mapToObj(i ->
                        new GivenCredit("c" + i, 2 + i % 1000, 100, GivenCredit.Kind.GOODWILL, "why", null, null, null))
                .toList();
    }

    private static long advertiserOf(Random random) {
        return List.of(1L, 1L, 1L, 2L, 17L, Long.MAX_VALUE, 100L + random.nextInt(200))
                .get(random.nextInt(7));
    }

    private GivenCredit draw(Random random, List<GivenCredit> sent) {
        sent.add(
                !sent.isEmpty() && random.nextInt(5) == 0
                        ? sent.get(random.nextBoolean() ? sent.size() - 1 : random.nextInt(sent.size()))
                        : new GivenCredit(
                                "id-" + random.nextInt(30_000),
                                advertiserOf(random),
                                random.nextLong(-GivenCredit.MAX_AMOUNT_MICROS, GivenCredit.MAX_AMOUNT_MICROS),
                                List.of(GivenCredit.Kind.values()).get(random.nextInt(4)),
                                "ü😀,\n".repeat(1 + random.nextInt(200)),
                                random.nextBoolean() ? null : "sorry",
                                random.nextBoolean() ? null : random.nextLong(1, Long.MAX_VALUE),
                                random.nextBoolean() ? null : SPEC.calendar().periodOf(nowMs) + 1 - random.nextInt(9)));
        return sent.getLast();
    }

    private List<Answer> store(List<GivenCredit> credits) {
        return CreditModel.answersOf(ask(Store.of("author", credits, false)), credits.size());
    }

    private List<CreditEntry> list(Long advertiser, Integer period, long after, int limit) {
        List<CreditEntry> all = new ArrayList<>();
        for (boolean more = true; more; ) {
            Entries page = ask(new ListEntries(
                    "reader",
                    advertiser,
                    period,
                    all.isEmpty() ? after : all.getLast().number(),
                    limit));
            assertThat(page.unpack()).hasSizeLessThanOrEqualTo(limit);
            all.addAll(page.unpack());
            more = page.more();
        }
        return all;
    }

    private <R> R ask(Request<R> request) {
        CompletableFuture<R> answer = control.send(request);
        control.loop().run(0);
        if (answer.isCompletedExceptionally()) {
            throw Refusal.of(answer.exceptionNow());
        }
        return answer.resultNow();
    }
}
