package clickledger.faults;

import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.rig.Trial;
import clickledger.faults.rig.TrialCluster;
import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Each fault strikes while replicas or click ids are moving. */
@Tag("faults")
@Execution(ExecutionMode.CONCURRENT)
class MembershipUnderFaultsTest {
    @Test
    void aClusterGrowsToFiveReplicasThroughCrashes() throws Exception {
        new TrialCluster("grow", 901).check(trial -> {
            trial.clients.awaitSealed(trial.cut());
            int fourth = add(trial);
            soon(trial);
            trial.machines.kill(1);
            soon(trial);
            trial.machines.destroy(fourth);
            trial.machines.start(1, fourth);
            awaitSettled(trial, 2);

            add(trial);
            trial.changeNodes(2, "/v1/replicas", "{\"replicas\": 5}");
            trial.cut();
            soon(trial);
            trial.machines.kill(trial.machines.all());
            trial.machines.start(trial.machines.all());
            awaitSettled(trial, 2);

            trial.machines.destroy(1, 2);
            trial.expectService(3, 4, 5);
            trial.recover(1, 2);
        });
    }

    @Test
    void aLiveAndADeadNodeAreReplacedThroughPartitions() throws Exception {
        new TrialCluster("replace", 902).check(trial -> {
            int fourth = add(trial);
            trial.machines.awaitReady(fourth);
            trial.changeNodes(2, "/v1/nodes/1/duty", "{\"duty\": \"leaving\"}");
            trial.clients.detach(1);
            soon(trial);
            trial.machines.isolate(2);
            trial.cut();
            RecoveryWait.hold(4000);
            trial.machines.heal();
            awaitSettled(trial, 2);
            trial.machines.retire(1);
            trial.recover();

            trial.machines.destroy(2);
            trial.clients.detach(2);
            trial.machines.retire(2);
            add(trial);
            trial.changeNodes(3, "/v1/nodes/2/duty", "{\"duty\": \"leaving\"}");
            soon(trial);
            trial.machines.pause(3);
            RecoveryWait.hold(4000);
            trial.machines.resume(3);
            awaitSettled(trial, 3);
        });
    }

    @Test
    void aClusterGrowsInNodesAndShardsThroughFaultsAndACut() throws Exception {
        new TrialCluster("grow-shards", 903).set("shards", "2").check(trial -> {
            int fourth = add(trial);
            add(trial);
            trial.changeNodes(2, "/v1/shards", "{\"click_shards\": 6}");

            awaitClickShards(trial, 3);
            trial.machines.kill(1);
            soon(trial);
            trial.machines.start(1);

            awaitClickShards(trial, 4);
            trial.machines.isolate(3);
            trial.cut();
            RecoveryWait.hold(3000);
            trial.machines.heal();

            awaitClickShards(trial, 5);
            trial.machines.pause(1);
            RecoveryWait.hold(3000);
            trial.machines.resume(1);

            awaitClickShards(trial, 6);
            trial.changeNodes(2, "/v1/shards", "{\"click_shards\": 7}");
            soon(trial);
            trial.machines.destroy(fourth);
            trial.machines.start(fourth);
            awaitClickShards(trial, 7);
            awaitSettled(trial, 2);
        });
    }

    /** Returns at some step of the next hand-over, if one is wanted. */
    private static void awaitClickShards(Trial trial, int count) {
        RecoveryWait.until(
                "there are " + count + " click shards",
                () -> trial.endpoint(2)
                                .get("/v1/nodes")
                                .required("click_shards")
                                .asInt()
                        >= count);
        trial.note(count + " click shards");
        soon(trial);
    }

    /** Returns once the new node answers, which is when it starts to copy. */
    private static int add(Trial trial) throws IOException {
        int node = trial.machines.add(body -> trial.changeNodes(3, "/v1/nodes", body));
        trial.machines.start(node);
        trial.clients.attach(trial.endpoint(node));
        trial.shards(node);
        return node;
    }

    private static void soon(Trial trial) {
        RecoveryWait.hold(trial.random.nextInt(1500));
    }

    private static void awaitSettled(Trial trial, int node) {
        RecoveryWait.until(
                "every replica is in its place",
                () -> trial.endpoint(node).get("/v1/nodes").required("settled").asBoolean());
        trial.note("settled");
    }
}
