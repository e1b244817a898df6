package clickledger.faults;

import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.history.HistoryEvent;
import clickledger.faults.rig.Trial;
import clickledger.faults.rig.TrialCluster;
import java.io.IOException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

@Tag("faults")
@Execution(ExecutionMode.CONCURRENT)
class SealUnderFaultsTest {
    @Test
    void crashesDuringAndJustAfterASeal() throws Exception {
        new TrialCluster("seal-crashes", 601).check(trial -> {
            int leader = leaderOfControl(trial);
            LocalDate period = beginSeal(trial);
            trial.machines.kill(leader);
            trial.clients.awaitSealed(period);
            trial.recover(leader);

            period = beginSeal(trial);
            trial.machines.kill(1, 2, 3);
            trial.machines.start(1, 2, 3);
            trial.clients.awaitSealed(period);
            trial.machines.kill(1, 2, 3);
            trial.recover(1, 2, 3);

            leader = leaderOfControl(trial);
            period = beginSeal(trial);
            trial.machines.destroy(leader);
            trial.machines.start(leader);
            trial.clients.awaitSealed(period);
        });
    }

    /** The old leader wakes in the middle of a seal that another has finished. */
    @Test
    void pausesAndPartitionsDuringASeal() throws Exception {
        new TrialCluster("seal-partitions", 602).check(trial -> {
            for (int round = 0; round < 2; round++) {
                int leader = leaderOfControl(trial);
                LocalDate period = beginSeal(trial);
                trial.machines.pause(leader);
                trial.clients.awaitSealed(period);
                trial.machines.resume(leader);
                trial.recover();

                leader = leaderOfControl(trial);
                period = beginSeal(trial);
                trial.machines.isolate(leader);
                trial.clients.awaitSealed(period);
                trial.recover();
            }
        });
    }

    /** With three replicas on five nodes, one click shard can lose its majority while the control shard keeps its own. */
    @Test
    void aBlockedShardIsNotTakenForIdle() throws Exception {
        new TrialCluster("seal-stalled", 603).nodes(5).set("replicas", "3").check(trial -> {
            List<JsonNode> shards = trial.shards(1);
            List<Integer> control = voters(shards.getLast());
            int[] stalled = shards.stream()
                    .filter(shard -> shard.get("shard").asString().startsWith("click"))
                    .map(shard -> voters(shard).stream()
                            .filter(node -> !control.contains(node))
                            .toList())
                    .filter(outside -> outside.size() == 2)
                    .findFirst()
                    .orElseThrow()
                    .stream()
                    .mapToInt(node -> node)
                    .toArray();
            trial.machines.isolate(stalled);
            long fromNs = System.nanoTime();
            LocalDate period = trial.cut();
            awaitClosing(trial, control.getFirst(), period);
            RecoveryWait.hold(14_000);
            trial.clients.readPeriods(trial.endpoint(control.getFirst()));
            expectEachSideToServeOnlyItsShards(trial, shards, stalled, fromNs);
            trial.clients.add(new HistoryEvent.Stall(System.nanoTime(), period));
            trial.recover();
            trial.clients.awaitSealed(period);
        });
    }

    /** The two are a majority of some shards, and may go on serving those, as the three may the others. */
    private static void expectEachSideToServeOnlyItsShards(Trial trial, List<JsonNode> shards, int[] two, long fromNs) {
        Set<Integer> few = Arrays.stream(two).boxed().collect(Collectors.toSet());
        Set<Integer> many = Arrays.stream(trial.machines.allBut(two)).boxed().collect(Collectors.toSet());
        for (JsonNode shard : shards) {
            String[] name = shard.get("shard").asString().split("-", 2);
            if (name[0].equals("click")) {
                Set<Integer> refusing = voters(shard).containsAll(few) ? many : few;
                trial.clients.add(new HistoryEvent.ShardOutage(
                        Integer.parseInt(name[1]),
                        new HistoryEvent.Outage(fromNs, System.nanoTime(), refusing, false)));
            }
        }
    }

    /** Returns at a random moment soon after the cut, when a small seal is still under way. */
    private static LocalDate beginSeal(Trial trial) throws IOException {
        LocalDate period = trial.cut();
        awaitClosing(trial, 1, period);
        RecoveryWait.hold(trial.random.nextInt(1500));
        trial.note(trial.endpoint(1).get("/v1/status").path("next_seal").toString());
        return period;
    }

    private static void awaitClosing(Trial trial, int node, LocalDate period) {
        RecoveryWait.until(
                period + " is cut",
                () -> !trial.endpoint(node)
                        .get("/v1/periods/" + period)
                        .required("state")
                        .asString()
                        .equals("open"));
    }

    private static int leaderOfControl(Trial trial) {
        return RecoveryWait.answer("a leader of the control shard", () -> {
            JsonNode control = trial.shards(1).getLast();
            if (!control.hasNonNull("leader")) {
                throw new IOException("an election is under way");
            }
            return control.get("leader").asInt();
        });
    }

    private static List<Integer> voters(JsonNode shard) {
        return shard.required("voters").valueStream().map(JsonNode::asInt).toList();
    }
}
