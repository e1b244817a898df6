package clickledger.console;

import static clickledger.console.ConsoleDays.with;
import static clickledger.contract.Api.click;
import static clickledger.contract.Api.verdict;

import clickledger.contract.ManualCluster;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** Three days in New York that begin with the hour which comes twice, and in which ids are used again. */
final class TangledHistory {
    /** The first 01:30 of that night. */
    static final String START = "2027-11-07T05:30:00Z";

    static final String NOON = "2027-11-07T17:00:00Z";

    private TangledHistory() {}

    static void play(ManualCluster cluster) {
        cluster.store("/v1/clicks", List.of(click("first", 31, 1, START, 10_000)));
        cluster.setClock(Instant.parse(NOON));
        cluster.store(
                "/v1/clicks",
                List.of(
                        click("second", 31, 1, "2027-11-07T06:30:00Z", 20_000),
                        click("before", 32, 1, "2027-11-07T14:10:00Z", 10_000),
                        click("within", 32, 1, "2027-11-07T14:40:00Z", 20_000),
                        click("after", 32, 1, "2027-11-07T16:40:00Z", 40_000),
                        click("m3", 17, 1, NOON, 100_000),
                        click("m4", 17, 1, NOON, 100_000),
                        click("k1", 33, 1, "2027-11-07T05:00:00Z", 100_000),
                        click("k1", 33, 1, "2027-11-07T05:00:00Z", 900_000),
                        click("x", 35, 1, NOON, 500_000),
                        click("y", 35, 1, NOON, 500_000),
                        click("z", 36, 1, NOON, 500_000)));
        cluster.publish();
        cluster.setClock(Instant.parse("2027-11-07T17:02:00Z"));
        cluster.publish();
        cluster.store(
                "/v1/verdicts",
                List.of(
                        verdict("old-void", "m3", "void"),
                        verdict("old-void", "m4", "void"),
                        verdict("vx", "x", "void")));
        cluster.publish();

        cluster.setClock(Instant.parse("2027-11-08T18:00:00Z"));
        cluster.awaitSeal("2027-11-07");
        // Its event time is nearer to when the conflict was received than the conflict's own click's is.
        cluster.store(
                "/v1/clicks",
                List.of(
                        click("k1", 34, 1, "2027-11-07T19:00:00Z", 100_000),
                        click("own-day", 35, 2, cluster.now(), 70_000)));
        cluster.store("/v1/verdicts", List.of(verdict("vx", "x", "retract"), voidAt("vy", "y", NOON)));
        cluster.publish();

        cluster.setClock(Instant.parse("2027-11-09T17:00:00Z"));
        cluster.awaitSeal("2027-11-08");
        cluster.store(
                "/v1/clicks",
                List.of(click("m3", 18, 1, cluster.now(), 200_000), click("m4", 17, 1, cluster.now(), 200_000)));
        cluster.publish();
    }

    static Map<String, Object> voidAt(String id, String clickId, Object eventTime) {
        return with(verdict(id, clickId, "void"), "event_time", eventTime.toString());
    }
}
