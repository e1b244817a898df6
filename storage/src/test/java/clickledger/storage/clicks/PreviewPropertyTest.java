package clickledger.storage.clicks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.backfill.PreviewBackfill;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.explain.LookUpClicks;
import clickledger.core.explain.ReadStory;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.testkit.BorderTraffic;
import clickledger.testkit.CountingModel;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a click shard previews, looks up or tells is what sending then does, on traffic that lands on the borders of the rules. */
@Tag("slow")
class PreviewPropertyTest {
    private static final int STEPS = 400;

    private LoneShard shard;
    private CountingModel model;
    private long nowMs = LoneShard.START_MS;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 30));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyPreviewIsWhatSendingThenDoes(int seed) {
        Random random = new Random(seed);
        ClusterSpec spec = LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 4 + random.nextInt(60));
        shard = new LoneShard(spec);
        model = new CountingModel(spec.calendar());
        BorderTraffic traffic = new BorderTraffic(random, spec.calendar(), 3 + random.nextInt(10));

        for (int step = 0; step < STEPS; step++) {
            int count = 1 + random.nextInt(4);
            switch (random.nextInt(seed % 3 == 0 ? 4 : 5)) {
                case 0 -> {
                    nowMs = traffic.nextTimeMs(nowMs);
                    shard.advanceTo(nowMs);
                }
                case 1 ->
                    store(Stream.generate(() -> traffic.attempt(nowMs))
                            .limit(count)
                            .toList());
                case 2, 3 -> lookUpAndVoid(asNewVoid("v" + step, traffic.verdict()));
                default ->
                    previewAndBackfill(Stream.generate(() -> traffic.backfilled(nowMs))
                            .limit(count)
                            .toList());
            }
        }
    }

    private void previewAndBackfill(List<Attempt> rows) {
        List<ItemStatus> previewed = LoneShard.statuses(shard.call(new PreviewBackfill(AttemptRows.pack(rows))));

        assertThat(store(rows)).as("%s", rows).isEqualTo(previewed);
    }

    private void lookUpAndVoid(FraudVerdict verdict) {
        LookUpClicks.Name name =
                new LookUpClicks.Name(verdict.clickId(), verdict.eventTimeMs(), verdict.advertiserId());
        List<LookUpClicks.Named> read =
                shard.call(new LookUpClicks(List.of(name))).named();
        LookUpClicks.Click click = read.isEmpty() ? null : read.getFirst().click();
        if (verdict.advertiserId() == null && verdict.eventTimeMs() == null) {
            ReadStory story = new ReadStory(verdict.clickId(), null);
            if (read.isEmpty()) {
                assertThatThrownBy(() -> shard.call(story)).hasMessageContaining("give the event_time of one");
            } else if (click != null) {
                assertThat(Charge.of(shard.call(story).click().attempt())).isEqualTo(click.charge());
            }
        }

        int changesBefore = model.changes().size();
        ItemStatus status = shard.store(verdict).getFirst();

        assertThat(status).isEqualTo(model.add(verdict, nowMs));
        assertThat(read.isEmpty())
                .as("a tie for %s, which is %s", verdict, status)
                .isEqualTo(status == ItemStatus.AMBIGUOUS);
        assertThat(click != null)
                .as("a click for %s, which is %s", verdict, status)
                .isEqualTo(status == ItemStatus.ACCEPTED);
        assertThat(model.changes().stream().skip(changesBefore).map(change -> Charge.of(change.click())))
                .as("credited by %s", verdict)
                .isEqualTo(click == null || click.isVoid() ? List.of() : List.of(click.charge()));
    }

    private List<ItemStatus> store(List<Attempt> attempts) {
        attempts.forEach(attempt -> model.add(attempt, nowMs));
        return shard.store(attempts.toArray(Attempt[]::new));
    }

    private static FraudVerdict asNewVoid(String verdictId, FraudVerdict like) {
        return new FraudVerdict(
                verdictId,
                like.clickId(),
                FraudVerdict.Action.VOID,
                null,
                like.eventTimeMs(),
                like.author(),
                like.advertiserId(),
                null,
                ClickRules.VERSION);
    }
}
