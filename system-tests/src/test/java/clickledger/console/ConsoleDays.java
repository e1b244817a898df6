package clickledger.console;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.verdict;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.ManualCluster;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Two sealed days and the noon of a third, in New York, so that a page which forgets the billing zone shows it. */
final class ConsoleDays {
    static final String START = "2027-01-04T17:00:00Z";
    static final Map<String, String> SETTINGS = Map.of("billing.zone", "America/New_York");

    static final long ACME = 17;
    static final long GIANT = Long.MAX_VALUE;
    /** The first whole number that floating point can't hold. */
    static final long GIANT_AD = (1L << 53) + 1;

    static final String HOSTILE_SOURCE = "<img src=x onerror=\"document.title='owned'\">";
    static final String HOSTILE_REASON = "</td><script>document.title='owned'</script>";

    private ConsoleDays() {}

    static void play(ManualCluster cluster) {
        firstDay(cluster);
        cluster.setClock(Instant.parse("2027-01-05T17:00:00Z"));
        cluster.awaitSeal("2027-01-04");
        Map<String, Object> credit = with(verdict("v2", "a1", "void"), "event_time", "2027-01-04T17:00:01Z");
        cluster.store(
                "/v1/verdicts", List.of(with(with(credit, "reason", HOSTILE_REASON), "public_reason", HOSTILE_REASON)));
        cluster.setClock(Instant.parse("2027-01-06T17:00:30Z"));
        cluster.awaitSeal("2027-01-05");
        cluster.publish();
    }

    static Map<String, Object> with(Map<String, Object> item, String field, Object value) {
        Map<String, Object> more = new HashMap<>(item);
        more.put(field, value);
        return more;
    }

    private static void firstDay(ManualCluster cluster) {
        cluster.store(
                "/v1/clicks",
                List.of(
                        with(click("a1", ACME, 1, "2027-01-04T17:00:01Z", 1_250_000), "source", HOSTILE_SOURCE),
                        click("a2", ACME, 1, "2027-01-04T17:00:02Z", 2_000_001),
                        click("a3", ACME, 2, "2027-01-04T17:00:03Z", 500_000),
                        click("a4", ACME, 2, "2027-01-04T17:00:04Z", 700_000),
                        click("a4", ACME, 2, "2027-01-04T17:00:04Z", 900_000),
                        click("odd", GIANT, GIANT_AD, START, 1)));
        cluster.store(
                "/v1/clicks",
                IntStream.range(0, 10_000)
                        .mapToObj(i -> click("g" + i, GIANT, GIANT_AD, START, 999_999_999_999L))
                        .toList());
        Map<String, Object> tooOld = click("old", ACME, 1, "2027-01-01T00:00:00Z", 1);
        assertThat(cluster.node(1).post("/v1/clicks", tooOld).status()).isEqualTo(422);
        cluster.publish();
        cluster.setClock(Instant.parse("2027-01-04T17:10:00Z"));
        // Or what follows may be published under the earlier watermark, at which a test looks back.
        cluster.publish();
        cluster.store("/v1/clicks", List.of(click("a5", ACME, 1, "2027-01-04T17:00:05Z", 100_000)));
        cluster.store("/v1/verdicts", List.of(verdict("v1", "a3", "void"), verdict("lonely", "never", "void")));
        cluster.publish();
    }
}
