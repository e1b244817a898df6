package clickledger.storage.clicks;

import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.resend.ResendStories;
import clickledger.core.explain.Change;
import clickledger.core.explain.ChangeReads;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random stories of ids are cut at a random hour, and sent again at others. The shard that had them whole tells what each must count. */
@Tag("slow")
class ResentStoriesTest {
    private static final long HOUR_MS = 3_600_000;
    private static final int IDS = 300;
    private static final int HOURS = 80;

    private enum Kind {
        CLICK,
        BACKFILL,
        VOID,
        RETRACT,
        RETRACT_IF_FOUND
    }

    /** Only a void may lack its {@code eventHour}. */
    private record Step(int hour, Kind kind, Integer eventHour, String verdictId) {}

    private final LoneShard loser = LoneShard.onManualClock();
    private final LoneShard winner = LoneShard.onManualClock();
    private final Map<String, List<Step>> stories = new LinkedHashMap<>();

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("resend.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachIdCountsAsBeforeOrIsListed(int seed) {
        assertThat(loseAndResend(seed, ResentStoriesTest::anyStory, HOURS)).hasSizeLessThan(IDS / 2);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void alsoIfItsSendersWentOnAfterTheLoss(int seed) {
        assertThat(loseAndResend(seed, ResentStoriesTest::anyStory, HOURS - 30)).hasSizeLessThan(IDS / 2);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aClickWithItsRetriesAndItsVoidIsNeverListed(int seed) {
        assertThat(loseAndResend(seed, ResentStoriesTest::plainStory, HOURS)).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soItIsIfTheyGoOnAfterTheResend(int seed) {
        assertThat(resendAmid(seed, ResentStoriesTest::anyStory)).hasSizeLessThan(IDS / 2);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norIsAClickListedLaterWhoseRetriesAreUnchangedAndWhoseVoidHasItsTime(int seed) {
        assertThat(resendAmid(seed, ResentStoriesTest::carefulStory)).isEmpty();
    }

    private static List<Step> carefulStory(Random random) {
        List<Step> steps = plainStory(random);
        Integer time = steps.getFirst().eventHour();
        return steps.stream()
                .map(step ->
                        new Step(step.hour(), step.kind(), step.kind() == Kind.RETRACT ? null : time, step.verdictId()))
                .toList();
    }

    private static List<Step> anyStory(Random random) {
        List<Step> steps = new ArrayList<>();
        List<Integer> times = new ArrayList<>();
        int start = random.nextInt(HOURS / 2);
        for (int hour : random.ints(random.nextInt(2, 7), start, HOURS).sorted().toArray()) {
            int fresh = hour - List.of(0, 0, 6, 20, 23).get(random.nextInt(5));
            int time = times.isEmpty() || random.nextBoolean() ? fresh : times.get(random.nextInt(times.size()));
            String verdictId = random.nextInt(4) == 0 ? "w" : "v";
            Step step = switch (random.nextInt(14)) {
                case 0, 1 -> new Step(hour, Kind.BACKFILL, time - random.nextInt(3) * 28, null);
                case 2, 3 -> new Step(hour, Kind.VOID, null, verdictId);
                case 4, 5 -> new Step(hour, Kind.VOID, time, verdictId);
                case 6 -> new Step(hour, Kind.RETRACT, null, verdictId);
                case 7 -> new Step(hour, Kind.RETRACT_IF_FOUND, null, verdictId);
                default -> new Step(hour, Kind.CLICK, time, null);
            };
            steps.add(step);
            if (step.eventHour() != null) {
                times.add(step.eventHour());
            }
        }
        return steps;
    }

    private static List<Step> plainStory(Random random) {
        int hour = random.nextInt(HOURS / 2);
        int time = hour - random.nextInt(7);
        List<Step> steps = new ArrayList<>(List.of(new Step(hour, Kind.CLICK, time, null)));
        for (int retries = random.nextInt(3); retries > 0; retries--) {
            hour += random.nextInt(9);
            steps.add(new Step(hour, Kind.CLICK, random.nextBoolean() ? time : hour, null));
        }
        if (random.nextBoolean()) {
            steps.add(new Step(hour + random.nextInt(24), Kind.VOID, random.nextBoolean() ? time : null, "v"));
        }
        if (random.nextInt(4) == 0) {
            steps.add(new Step(HOURS - 1, Kind.RETRACT, null, "v"));
        }
        return steps;
    }

    /** Gives the ids that any resend listed. From the hour of the loss on, both shards get the rows. */
    private Set<String> loseAndResend(int seed, Function<Random, List<Step>> story, int lossHour) {
        Random random = new Random(seed);
        IntStream.range(0, IDS).forEach(id -> stories.put("c" + id, story.apply(random)));
        int cutHour = random.nextInt(lossHour);
        List<ResendStories.Row> rows = lose(cutHour, lossHour);
        play(winner, lossHour, HOURS, lossHour);
        Set<String> everListed = new HashSet<>();
        int hour = HOURS;
        for (int resends = 0; resends < 3; resends++) {
            hour += random.nextInt(30);
            winner.advanceTo(at(hour));
            Set<String> listed = listedBy(new ResendStories(rows));
            stories.forEach((id, steps) -> {
                if (!listed.contains(id)) {
                    // A sender's repeat after the loss may stand in for a click, with another time.
                    boolean wentOn = steps.getLast().hour() >= lossHour;
                    Function<LoneShard, Object> count =
                            shard -> wentOn ? billed(shard, id).size() : billed(shard, id);
                    assertThat(count.apply(winner))
                            .as("%s, cut at %s", steps, cutHour)
                            .isEqualTo(count.apply(loser));
                }
            });
            everListed.addAll(listed);
        }
        return everListed;
    }

    /** Gives the ids that the resend listed, or the comparison after all rows. A repeat of the resend must list the wrong ones too. */
    private Set<String> resendAmid(int seed, Function<Random, List<Step>> story) {
        Random random = new Random(seed);
        IntStream.range(0, IDS).forEach(id -> stories.put("c" + id, story.apply(random)));
        int cutHour = random.nextInt(30);
        int lossHour = cutHour + random.nextInt(1, 20);
        int resendHour = lossHour + random.nextInt(20);
        List<ResendStories.Row> rows = lose(cutHour, lossHour);
        play(winner, lossHour, resendHour, lossHour);
        winner.advanceTo(at(resendHour));
        Set<String> atOnce = listedBy(new ResendStories(rows));
        play(winner, resendHour, HOURS, lossHour);

        List<String> wrong = rows.stream()
                .map(row -> row.lost().clickId())
                .filter(id -> !atOnce.contains(id)
                        && billed(winner, id).size() != billed(loser, id).size())
                .toList();
        Set<String> listed = listedBy(new ResendStories(rows, true));
        Set<String> listedByARepeat = listedBy(new ResendStories(rows));
        assertThat(wrong)
                .filteredOn(id -> !listed.contains(id) || !listedByARepeat.contains(id))
                .map(stories::get)
                .as("lost from %s to %s, and resent at %s", cutHour, lossHour, resendHour)
                .isEmpty();
        listed.addAll(atOnce);
        return listed;
    }

    /** Gives the lost rows. The loser plays the stories to their end. */
    private List<ResendStories.Row> lose(int cutHour, int lossHour) {
        // The winner's ledgers begin empty, so the shared log must not call any batch delivered.
        loser.ledgers.forEach(ledger -> ledger.away = true);
        play(loser, 0, cutHour, lossHour);
        winner.log.addAll(loser.log);
        winner.rebuild();
        int sharedEntries = loser.log.size();
        play(loser, cutHour, lossHour, lossHour);
        List<ResendStories.Row> rows = loser.resendFrom(sharedEntries).rows();
        play(loser, lossHour, HOURS, lossHour);
        return rows;
    }

    private Set<String> listedBy(ResendStories request) {
        List<ItemStatus> statuses = LoneShard.statuses(winner.call(request));
        return IntStream.range(0, statuses.size())
                .filter(place -> statuses.get(place) == ItemStatus.AMBIGUOUS)
                .mapToObj(place -> request.rows().get(place).lost().clickId())
                .collect(Collectors.toCollection(HashSet::new));
    }

    private void play(LoneShard shard, int fromHour, int endHour, int lossHour) {
        for (int hour = fromHour; hour < endHour; hour++) {
            shard.advanceTo(at(hour));
            for (Map.Entry<String, List<Step>> story : stories.entrySet()) {
                for (Step step : story.getValue()) {
                    // After the loss, what such a retraction does depends on rows and notes that the winner lacks.
                    if (step.hour() == hour && (hour < lossHour || step.kind() != Kind.RETRACT_IF_FOUND)) {
                        store(shard, story.getKey(), step);
                    }
                }
            }
        }
    }

    private static void store(LoneShard shard, String id, Step step) {
        Long timeMs = step.eventHour() == null ? null : at(step.eventHour());
        FraudVerdict.Action action = step.kind() == Kind.VOID ? FraudVerdict.Action.VOID : FraudVerdict.Action.RETRACT;
        FraudVerdict verdict = new FraudVerdict(step.verdictId(), id, action, null, timeMs, "ann");
        switch (step.kind()) {
            case CLICK -> shard.store(new Attempt(id, 1, 1, timeMs, 5, null));
            case BACKFILL -> shard.store(new Attempt(id, 1, 1, timeMs, 5, null, "old"));
            case VOID, RETRACT -> shard.store(verdict);
            case RETRACT_IF_FOUND -> shard.call(new StoreVerdicts(List.of(verdict), List.of(0)));
        }
    }

    /** The event times of its clicks that are not void. A click's changes alternate between billing it and voiding it. */
    private Set<Long> billed(LoneShard shard, String id) {
        return stories.get(id).stream()
                .filter(step -> step.verdictId() == null)
                .map(step -> changesNear(shard, id, at(step.eventHour())))
                .filter(changes -> changes.size() % 2 == 1)
                .map(changes -> changes.getFirst().click().eventTimeMs())
                .collect(Collectors.toSet());
    }

    private static List<Change> changesNear(LoneShard shard, String id, long timeMs) {
        try {
            return shard.call(new ChangeReads.ReadChanges(id, timeMs)).changes();
        } catch (Refusal refusal) {
            // It is no click's own time, and none or two are nearest.
            assertThat(refusal.code()).isIn(Refusal.Code.NOT_FOUND, Refusal.Code.CONFLICT);
            return List.of();
        }
    }

    private static long at(int hour) {
        return START_MS + hour * HOUR_MS;
    }
}
