package clickledger.bench.traffic;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import clickledger.bench.check.ClickTotals;
import clickledger.bench.check.Expected;
import clickledger.client.Batch;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Judges the traffic by the JSON that it puts on the wire. */
class TrafficTest {
    private static final JsonMapper JSON = new JsonMapper();
    private static final long START_MS = Instant.parse("2027-01-05T00:00:00Z").toEpochMilli();
    private static final long HOUR_MS = 3_600_000;
    private static final Duration DAY = Duration.ofDays(1);

    private record Attempt(long dueMs, String id, long advertiser, long ad, long eventTimeMs, long costMicros) {}

    @Test
    void aHistoryFillsEachOfTheLast23HoursAndNothingIsTooOld() {
        Schedule schedule = new Schedule(Scenario.history(23_000, 1000, 1, Mix.LANTERNFIELD));
        Traffic traffic = new Traffic(1, START_MS, Population.atScale(0.1, 1, Numbering.DENSE), schedule, List.of(0L));

        Map<Long, Long> byAgeInHours = attempts(traffic, TrafficFormat.DEFAULT).stream()
                .collect(groupingBy(attempt -> Math.max(0, START_MS - attempt.eventTimeMs) / HOUR_MS, counting()));

        assertThat(byAgeInHours).hasSize(23).containsKeys(0L, 22L);
        assertThat(byAgeInHours.values()).allMatch(count -> count > 900 && count < 1200);
    }

    @Test
    void sharesAreTheStatedOnes() {
        Traffic traffic = traffic(1, Scenario.STEADY, 5, DAY, Mix.LANTERNFIELD);
        List<Attempt> attempts = attempts(traffic, TrafficFormat.DEFAULT);
        Map<String, Attempt> clicks = firstAttempts(attempts);
        double all = clicks.size();

        List<Long> retryAgesMs = attempts.stream()
                .map(attempt -> attempt.dueMs - clicks.get(attempt.id).dueMs)
                .filter(ageMs -> ageMs > 0)
                .toList();
        double retries = retryAgesMs.size();
        assertThat(retries / attempts.size()).isCloseTo(0.03, withinPercentage(3));
        assertThat(retryAgesMs.stream().filter(ageMs -> ageMs <= 6_000).count() / retries)
                .isCloseTo(0.9, withinPercentage(2));
        assertThat(retryAgesMs).anyMatch(ageMs -> ageMs > 10 * HOUR_MS).allMatch(ageMs -> ageMs < 13 * HOUR_MS);

        List<Long> latenessMs = clicks.values().stream()
                .map(click -> START_MS + click.dueMs - click.eventTimeMs)
                .toList();
        assertThat(latenessMs.stream().filter(ms -> ms >= 120_000).count() / all)
                .isCloseTo(0.05, withinPercentage(3));
        assertThat(latenessMs).allMatch(ms -> ms >= 0 && ms <= 6 * HOUR_MS).anyMatch(ms -> ms > 5.9 * HOUR_MS);

        Map<Long, Long> byAd = clicks.values().stream().collect(groupingBy(Attempt::ad, counting()));
        assertThat(byAd.get(300_001L) / all).isCloseTo(0.40, withinPercentage(1));
        double topShare = 0.6 / harmonic(300_000);
        assertThat(byAd.get(1L) / all).isCloseTo(topShare, withinPercentage(3));
        assertThat(byAd.get(10L) / all).isCloseTo(topShare / 10, withinPercentage(8));
        assertThat(clicks.values().stream().filter(click -> click.ad <= 30_000).count() / all)
                .isCloseTo(topShare * harmonic(30_000), withinPercentage(1));
        Map<Long, Long> byAdvertiser = clicks.values().stream().collect(groupingBy(Attempt::advertiser, counting()));
        assertThat((double) byAdvertiser.get(1L) / byAdvertiser.get(4L)).isCloseTo(4, withinPercentage(6));
        assertThat(byAdvertiser.keySet()).allMatch(id -> id >= 1 && id <= 40_000);

        // Voids that would be due after the end are never sent.
        assertThat(verdictIds(traffic, "void").size() / all).isBetween(0.0092, 0.0103);
    }

    @Test
    void theDailyCurveAveragesATenthOfItsPeakAndIsViralOnlyAroundIt() {
        List<Stretch> day = Scenario.DAY.stretches(250_000, DAY, Mix.LANTERNFIELD, () -> 3);
        assertThat(new Schedule(day).attempts()).isCloseTo(25_000L * 86_400, withinPercentage(0.001));
        assertThat(day.stream().mapToDouble(Stretch::attemptsPerSecond).max()).hasValue(250_000);
        assertThat(day)
                .allMatch(stretch -> stretch.mix().viral() == (stretch.attemptsPerSecond() >= 100_000 ? 0.4 : 0));
    }

    @Test
    void theSameSeedGivesTheSameBytesInEveryRelease() {
        Batch.Builder batch = new Batch.Builder(Batch.Kind.CLICKS);
        new TrafficWriter(traffic(1, Scenario.STEADY, 5, DAY, Mix.LANTERNFIELD), TrafficFormat.DEFAULT)
                .addAttempt(1000, batch::addJson);
        assertThat(batch.build().toString().strip()).isEqualTo("""
                {"click_id":"f2624d5f-efca-425e-8b06-7e9f178cdab8","advertiser_id":38806,"ad_id":158806,\
                "event_time":1799107399417,"cost_micros":484448,"source":"pub-416"}""");
    }

    @Test
    void anotherSeedSharesNoIdsAndNoAdvertisers() {
        List<Attempt> first = attempts(minute(1, Mix.LANTERNFIELD), TrafficFormat.DEFAULT);
        List<Attempt> second = attempts(minute(2, Mix.LANTERNFIELD), TrafficFormat.DEFAULT);
        Set<String> ids = firstAttempts(first).keySet();
        assertThat(second).noneMatch(attempt -> ids.contains(attempt.id) || attempt.advertiser <= 1_000_000);
        assertThat(ids).allMatch(id -> UUID.fromString(id).toString().equals(id));
    }

    @ParameterizedTest
    @EnumSource
    void expectedTotalsMatchAPlainCountOfWhatIsSent(TrafficFormat.Ids ids) {
        Mix heavy = new Mix(0.2, 0.5, 0.3, Mix.LANTERNFIELD.late(), new Mix.Retries(0.5, 0.5), Idle.partition(7));
        Traffic traffic = minute(3, heavy);
        Map<String, Attempt> clicks = firstAttempts(
                attempts(traffic, new TrafficFormat(ids, TrafficFormat.Times.RFC3339, TrafficFormat.Sources.SHORT)));
        Set<String> voided = new HashSet<>(verdictIds(
                traffic, new TrafficFormat(ids, TrafficFormat.Times.EPOCH, TrafficFormat.Sources.SHORT), "void"));
        List<String> retracted = verdictIds(
                traffic, new TrafficFormat(ids, TrafficFormat.Times.EPOCH, TrafficFormat.Sources.SHORT), "retract");
        assertThat(retracted).isNotEmpty().allMatch(voided::remove);
        int voids = voided.size();
        voided.removeIf(id -> clicks.remove(id) == null);
        assertThat(voids - voided.size()).as("voids that wait").isCloseTo(voids / 2, withinPercentage(5));

        long costMicros =
                clicks.values().stream().mapToLong(Attempt::costMicros).sum();
        Sent all = new Sent(traffic.schedule().attempts(), traffic.schedule().durationMs());
        assertThat(Expected.of(traffic, all, null).total())
                .isEqualTo(new ClickTotals(clicks.size(), voided.size(), costMicros));
        assertThat(clicks.values().stream()
                        .filter(click -> click.advertiser == 2_040_001)
                        .count())
                .isCloseTo(clicks.size() / 2L, withinPercentage(3));
    }

    @Test
    void randomIdsArePositiveUseAllBitsAndLeadBackToTheirNumbers() {
        long[] ids =
                LongStream.rangeClosed(1, 10_000).map(Numbering.RANDOM::idOf).toArray();
        assertThat(LongStream.of(ids).map(Numbering.RANDOM::numberOf).toArray())
                .isEqualTo(LongStream.rangeClosed(1, 10_000).toArray());
        assertThat(LongStream.of(ids)).allMatch(id -> id > 0);
        assertThat(LongStream.of(ids).filter(id -> id >= 1L << 62).count()).isCloseTo(5_000L, withinPercentage(5));
    }

    @Test
    void longSourcesHave64CharactersAndRarelyRepeat() {
        TrafficFormat format =
                new TrafficFormat(TrafficFormat.Ids.LONG, TrafficFormat.Times.RFC3339, TrafficFormat.Sources.LONG);
        TrafficWriter writer = new TrafficWriter(minute(1, Mix.LANTERNFIELD), format);
        Batch.Builder batch = new Batch.Builder(Batch.Kind.CLICKS);
        Set<String> sources = new HashSet<>();
        for (int index = 0; index < 5_000; index++) {
            writer.addAttempt(index, batch::addJson);
            sources.add(JSON.readTree(batch.build().toString()).get("source").asString());
        }
        assertThat(sources).hasSizeGreaterThan(4_500).allMatch(source -> source.length() == 64);
    }

    @Test
    void bothTimeFormatsNameTheSameInstants() {
        Traffic traffic = minute(1, Mix.LANTERNFIELD);
        assertThat(attempts(
                        traffic,
                        new TrafficFormat(
                                TrafficFormat.Ids.UUID, TrafficFormat.Times.RFC3339, TrafficFormat.Sources.SHORT)))
                .isEqualTo(attempts(traffic, TrafficFormat.DEFAULT));
    }

    @Test
    void anIdleShardGetsNoClickRetryOrVerdictAndAllOtherPartitionsDo() {
        Traffic traffic =
                traffic(1, Scenario.IDLE_AND_STORM, 1000, Duration.ofMinutes(1), Mix.LANTERNFIELD.withVoided(0.2));
        Set<Long> partitions = new HashSet<>();
        attempts(traffic, TrafficFormat.DEFAULT).stream()
                .filter(attempt -> attempt.dueMs >= 15_000 && attempt.dueMs < 30_000)
                .forEach(attempt -> partitions.add(partition(attempt.id)));
        verdicts(traffic, TrafficFormat.DEFAULT, 15_000, 30_000)
                .forEach(verdict ->
                        partitions.add(partition(verdict.get("click_id").asString())));
        assertThat(partitions)
                .isEqualTo(new HashSet<>(LongStream.range(0, 512)
                        .filter(partition -> partition * 3 / 512 != 0)
                        .boxed()
                        .toList()));
    }

    @Test
    void weekOldVoidsNameTheirClicksEventTime() {
        Traffic traffic = traffic(1, Scenario.OLD_VERDICTS, 100, Duration.ofMinutes(1), Mix.LANTERNFIELD);
        Map<String, Attempt> clicks = firstAttempts(attempts(traffic, TrafficFormat.DEFAULT));
        long weekMs = 7 * 24 * HOUR_MS;
        assertThat(verdicts(traffic, TrafficFormat.DEFAULT, 0, weekMs)).isEmpty();
        assertThat(verdicts(
                        traffic,
                        TrafficFormat.DEFAULT,
                        weekMs,
                        traffic.schedule().durationMs()))
                .filteredOn(
                        verdict -> clicks.containsKey(verdict.get("click_id").asString()))
                .hasSizeBetween(2_700, 3_100)
                .allMatch(verdict -> verdict.get("event_time").asLong()
                        == clicks.get(verdict.get("click_id").asString()).eventTimeMs);
    }

    private static Traffic minute(long seed, Mix mix) {
        return traffic(seed, Scenario.STEADY, 500, Duration.ofMinutes(1), mix);
    }

    private static Traffic traffic(long seed, Scenario scenario, double rate, Duration duration, Mix mix) {
        Schedule schedule = new Schedule(scenario.stretches(rate, duration, mix, () -> 3));
        return new Traffic(
                seed, START_MS, Population.atScale(0.1, 1, Numbering.DENSE), schedule, scenario.voidDelaysMs(duration));
    }

    private static List<Attempt> attempts(Traffic traffic, TrafficFormat format) {
        TrafficWriter writer = new TrafficWriter(traffic, format);
        Batch.Builder batch = new Batch.Builder(Batch.Kind.CLICKS);
        List<Attempt> attempts = new ArrayList<>();
        for (long index = 0; index < traffic.schedule().attempts(); index++) {
            writer.addAttempt(index, batch::addJson);
            JsonNode json = JSON.readTree(batch.build().toString());
            JsonNode time = json.get("event_time");
            attempts.add(new Attempt(
                    traffic.schedule().dueMs(index),
                    json.get("click_id").asString(),
                    json.get("advertiser_id").asLong(),
                    json.get("ad_id").asLong(),
                    time.isString() ? Instant.parse(time.asString()).toEpochMilli() : time.asLong(),
                    json.get("cost_micros").asLong()));
        }
        return attempts;
    }

    /** Also checks that every retry is unchanged. */
    private static Map<String, Attempt> firstAttempts(List<Attempt> attempts) {
        Map<String, Attempt> clicks = new LinkedHashMap<>();
        for (Attempt attempt : attempts) {
            Attempt first = clicks.putIfAbsent(attempt.id, attempt);
            if (first != null) {
                assertThat(attempt)
                        .isEqualTo(new Attempt(
                                attempt.dueMs,
                                first.id,
                                first.advertiser,
                                first.ad,
                                first.eventTimeMs,
                                first.costMicros));
            }
        }
        return clicks;
    }

    private static List<String> verdictIds(Traffic traffic, String action) {
        return verdictIds(traffic, TrafficFormat.DEFAULT, action);
    }

    private static List<String> verdictIds(Traffic traffic, TrafficFormat format, String action) {
        return verdicts(traffic, format, 0, traffic.schedule().durationMs()).stream()
                .filter(verdict -> verdict.get("action").asString().equals(action))
                .map(verdict -> verdict.get("click_id").asString())
                .toList();
    }

    private static List<JsonNode> verdicts(Traffic traffic, TrafficFormat format, long fromMs, long toMs) {
        TrafficWriter writer = new TrafficWriter(traffic, format);
        Batch.Builder batch = new Batch.Builder(Batch.Kind.VERDICTS);
        List<JsonNode> verdicts = new ArrayList<>();
        traffic.fraud().forEachDue(fromMs, toMs, (index, fraud, retraction) -> {
            writer.addVerdict(index, fraud, retraction, batch::addJson);
            verdicts.add(JSON.readTree(batch.build().toString()));
        });
        return verdicts;
    }

    private static long partition(String id) {
        CRC32C crc = new CRC32C();
        crc.update(id.getBytes(US_ASCII));
        return crc.getValue() % 512;
    }

    private static double harmonic(int terms) {
        return IntStream.rangeClosed(1, terms).mapToDouble(k -> 1.0 / k).sum();
    }
}
