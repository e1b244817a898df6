package clickledger.issues;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.rows;
import static clickledger.contract.Api.verdict;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalCluster;
import clickledger.contract.ManualCluster;
import clickledger.support.Ports;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NettedVerdictsTest {
    private static final Instant NOON = Instant.parse("2027-02-01T12:00:00Z");

    @Test
    @KnownIssue(failsWith = "four changes gave the entries [on_time, fraud, reinstated]")
    void aReinstatementAndAVoidInOnePublishAreTwoEntries(@TempDir Path folder) throws IOException {
        LocalCluster.Shape shape = new LocalCluster.Shape(1, NOON, Map.of("memory.heap", "256m"));
        try (ManualCluster cluster = new ManualCluster(LocalCluster.create(folder, Ports.free(), shape), NOON)) {
            cluster.store("/v1/clicks", List.of(click("c", 17, 1, NOON, 250_000)));
            cluster.store("/v1/verdicts", List.of(verdict("first", "c", "void")));
            cluster.publish();

            cluster.store("/v1/verdicts", List.of(verdict("first", "c", "retract"), verdict("second", "c", "void")));
            cluster.publish();

            List<String> reasons =
                    rows(cluster.node(1).read("/v1/advertisers/17/ledger").required("entries"), "reason");
            assertThat(reasons)
                    .withFailMessage("four changes gave the entries %s", reasons)
                    .containsExactly("on_time", "fraud", "reinstated", "fraud");
        }
    }
}
