package clickledger.faults;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.rig.Trial;
import clickledger.faults.rig.TrialCluster;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** No operator acts. */
@Tag("faults")
class HealingUnderLoadTest {
    @Test
    void aDeadNodesReplicasMoveSoThatASecondMayDieAndTheFirstIsResumedWhenItReturns() throws Exception {
        new TrialCluster("heal", 911).nodes(4).set("heal.after", "10s").check(trial -> {
            trial.clients.awaitSealed(trial.cut());
            trial.machines.kill(1);

            RecoveryWait.until("all is well without node 1", () -> {
                JsonNode health = trial.endpoint(2).get("/v1/health");
                return health.required("healthy").asBoolean()
                        && health.at("/healing/0").asString("").contains("node 1 is lost, and its replicas are on");
            });
            assertThat(dutyOfFirst(trial)).isEqualTo("lost");
            assertThat(logs(trial)).containsOnlyOnce("audit - healing: node 1 is lost");

            trial.machines.destroy(2);
            trial.expectService(3, 4);
            trial.machines.start(1, 2);

            RecoveryWait.until(
                    "node 1 has replicas again",
                    () -> dutyOfFirst(trial).equals("active")
                            && trial.endpoint(3)
                                    .get("/v1/nodes")
                                    .required("settled")
                                    .asBoolean());
            assertThat(trial.shards(3))
                    .anyMatch(shard -> shard.required("voters").valueStream().anyMatch(id -> id.asInt() == 1));
            assertThat(logs(trial)).contains("audit - healing: node 1 is back");
        });
    }

    private static String dutyOfFirst(Trial trial) {
        return RecoveryWait.answer("the nodes", () -> trial.endpoint(3).get("/v1/nodes"))
                .at("/nodes/0/duty")
                .stringValue();
    }

    private static String logs(Trial trial) throws IOException {
        StringBuilder all = new StringBuilder();
        for (int node : trial.machines.all()) {
            all.append(Files.readString(trial.machines.node(node).logFile()));
        }
        return all.toString();
    }
}
