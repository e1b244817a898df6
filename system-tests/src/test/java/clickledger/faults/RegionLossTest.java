package clickledger.faults;

import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.rig.Trial;
import clickledger.faults.rig.TrialCluster;
import clickledger.support.StartsFirst;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** Five nodes stand in three regions: two in a, two in b, and one far away in c. */
@Tag("faults")
@StartsFirst
@Execution(ExecutionMode.CONCURRENT)
class RegionLossTest {
    private static final int[] A = {1, 2};
    private static final int[] B = {3, 4};
    private static final int[] C = {5};

    @Test
    void leadsStayNearAndAnyRegionMayBeLost() throws Exception {
        inRegions("regions", 1301).set("replicas", "3").check(trial -> {
            awaitLeadsOn(trial, 1, 2, 3, 4);
            for (int[] region : List.of(A, B, C)) {
                trial.machines.isolate(region);
                trial.expectService(trial.machines.allBut(region));
                trial.clients.awaitEntriesInEveryShard(
                        trial.endpoint(trial.machines.allBut(region)[0]));
                trial.recover();
            }
            awaitLeadsOn(trial, 1, 2, 3, 4);
        });
    }

    @Test
    void aRegionReturnsAfterFourteenAndAHalfHoursAndItsSendersCatchUp() throws Exception {
        inRegions("long-outage", 1302).check(trial -> {
            trial.machines.isolate(A);
            trial.machines.kill(1);
            for (int halfHour = 0; halfHour < 29; halfHour++) {
                trial.clients.spool(10);
                trial.time.moveTo(trial.time.latestMs() + Duration.ofMinutes(30).toMillis());
                trial.clients.awaitConfirmations(3);
            }
            trial.clients.awaitSealed(LocalDate.parse("2027-01-05"));

            trial.clients.sendSpool();
            trial.recover(1);
            awaitLeadsOn(trial, 1, 2, 3, 4);

            trial.machines.kill(B);
            trial.expectService(1, 2, 5);
            trial.recover(B);
        });
    }

    private static TrialCluster inRegions(String name, long seed) {
        List<Integer> regionOfNode = List.of(0, 0, 1, 1, 2);
        int[][] roundTripsMs = {{0, 10, 60}, {10, 0, 70}, {60, 70, 0}};
        return new TrialCluster(name, seed)
                .inZones(
                        List.of("a", "a", "b", "b", "c"),
                        (one, other) -> roundTripsMs[regionOfNode.get(one - 1)][regionOfNode.get(other - 1)]);
    }

    /** On a busy machine a node may well be avoided for its pauses, but never for its distance. */
    private static void awaitLeadsOn(Trial trial, int... nodes) {
        List<Integer> wanted = Arrays.stream(nodes).boxed().toList();
        RecoveryWait.until("just " + wanted + " lead, and no node is avoided for a delay", () -> {
            JsonNode status = trial.endpoint(5).get("/v1/status");
            return wanted.equals(status.required("shards")
                            .valueStream()
                            .map(shard -> shard.path("leader").asInt(0))
                            .distinct()
                            .sorted()
                            .toList())
                    && !status.required("nodes").toString().contains("has a delay");
        });
        trial.note("the leads are on " + wanted);
    }
}
