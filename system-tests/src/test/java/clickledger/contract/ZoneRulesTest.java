package clickledger.contract;

import static clickledger.contract.Api.click;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cluster.config.ClusterDefinition;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.support.Command;
import clickledger.support.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster keeps the zone's rules of its creation, whatever the JDK's say later. */
class ZoneRulesTest {
    private static final Instant NOW = Instant.parse("2027-01-05T23:30:00Z");

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSoundExportVerifiesAfterAChangeOfLaw(boolean clocksGoBack) throws IOException {
        Path directory = folder.resolve("cluster");
        LocalCluster local = LocalCluster.create(
                directory,
                Ports.free(),
                new LocalCluster.Shape(1, NOW, Map.of("memory.heap", "512m", "memory.ids", "64m")));
        keepAnHourAhead(local.node(1), clocksGoBack);
        Path export = folder.resolve("export");
        try (ManualCluster cluster = new ManualCluster(local, NOW)) {
            // By the cluster's rules it is on the 6th, and by the JDK's on the 5th.
            cluster.store("/v1/clicks", List.of(click("c", 1, 1, NOW, 1000)));
            cluster.setClock(Instant.parse("2027-01-07T12:00:00Z"));
            cluster.store(
                    "/v1/verdicts",
                    List.of(Map.of(
                            "verdict_id", "v", "click_id", "c", "action", "void", "event_time", NOW.toString())));
            cluster.setClock(Instant.parse("2027-01-08T12:00:00Z"));
            assertThat(cluster.awaitSeal("2027-01-07")
                            .at("/recount/adjustments")
                            .asInt(-1))
                    .isZero();
            Command.run(directory, "export", "--period=2027-01-07", "--out=" + export)
                    .succeeded();
        }

        Command.clickledger("verify", export).succeeded();
    }

    /** As if the zone had been an hour ahead of UTC by the rules that were known at creation. */
    private static void keepAnHourAhead(LocalNode node, boolean clocksGoBack) throws IOException {
        ClusterDefinition given = ClusterDefinition.read(node.configDir());
        ClusterSpec spec = given.spec();
        BillingCalendar.Offset ahead = new BillingCalendar.Offset(0, 3_600_000);
        BillingCalendar.Offset back =
                new BillingCalendar.Offset(Instant.parse("2027-01-06T10:00:00Z").toEpochMilli(), 0);
        BillingCalendar calendar = new BillingCalendar(
                spec.calendar().zone(),
                spec.calendar().graceMs(),
                clocksGoBack ? List.of(ahead, back) : List.of(ahead));
        new ClusterDefinition(
                        new ClusterSpec(
                                spec.clusterId(),
                                spec.createdAtMs(),
                                spec.manualClock(),
                                calendar,
                                spec.currency(),
                                spec.currencyDigits(),
                                spec.clickShards(),
                                spec.ledgerShards(),
                                spec.salting(),
                                spec.hashKey(),
                                spec.segmentRows()),
                        given.replicas(),
                        given.founders(),
                        given.adminTokenSha256(),
                        given.local(),
                        given.settings(),
                        given.origin(),
                        given.formatVersion())
                .write(node.configDir());
    }
}
