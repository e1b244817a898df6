package clickledger.faults;

import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.rig.Trial;
import clickledger.faults.rig.TrialCluster;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

@Tag("faults")
@Execution(ExecutionMode.CONCURRENT)
class BadLinkTest {
    @Test
    void everyNodeServesAndTheDaySealsWhileALinkIsCut() throws Exception {
        new TrialCluster("cut-link", 211).check(trial -> {
            trial.machines.cutLink(1, 2);
            trial.machines.cutLink(2, 1);
            awaitHealthWith(trial, 1, "1 to 2 through 3", "2 to 1 through 3");
            trial.expectService(1, 2, 3);
            trial.clients.awaitSealed(trial.cut());

            // It gets all that it had, and half of that through the third.
            trial.machines.destroy(2);
            trial.machines.start(2);
            trial.machines.awaitReady(2);
            awaitHealthWith(trial, 2, "1 to 2 through 3", "2 to 1 through 3");

            trial.machines.heal();
            awaitHealthWith(trial, 3);
        });
    }

    /** The second cut breaks the detour of the first, whose link has healed by then. */
    @Test
    void routesFollowAOneWayCutThatMoves() throws Exception {
        new TrialCluster("moving-cut", 212).check(trial -> {
            trial.machines.cutLink(1, 2);
            awaitHealthWith(trial, 3, "1 to 2 through 3", "2 to 1 through 3");
            trial.expectService(1, 2, 3);

            trial.machines.heal();
            trial.machines.cutLink(3, 1);
            awaitHealthWith(trial, 1, "1 to 3 through 2", "3 to 1 through 2");
            trial.expectService(1, 2, 3);

            trial.machines.kill(3);
            RecoveryWait.until(
                    "the node behind the relay is down",
                    () -> health(trial, 1).at("/nodes/2/state").stringValue().equals("down"));
            trial.expectService(1, 2);
            trial.recover(3);
        });
    }

    private static void awaitHealthWith(Trial trial, int node, String... badLinks) {
        RecoveryWait.until("all is well, but for the links " + List.of(badLinks), () -> {
            JsonNode health = health(trial, node);
            return health.get("healthy").booleanValue()
                    && health.get("nodes").valueStream().noneMatch(any -> any.hasNonNull("avoided"))
                    && health.get("bad_links")
                            .valueStream()
                            .map(link -> link.get("from") + " to " + link.get("to") + " through " + link.get("via"))
                            .toList()
                            .equals(List.of(badLinks));
        });
    }

    private static JsonNode health(Trial trial, int node) {
        return RecoveryWait.answer("the health", () -> trial.endpoint(node).get("/v1/health"));
    }
}
