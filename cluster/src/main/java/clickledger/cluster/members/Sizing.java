package clickledger.cluster.members;

import static clickledger.cluster.config.Tolerance.MAX_REPLICAS;
import static clickledger.cluster.config.Tolerance.replicasForAnyMinority;

import clickledger.cluster.config.Member;
import clickledger.cluster.config.Tolerance;
import clickledger.core.replica.Refusal;
import java.util.List;
import java.util.function.IntFunction;

/**
 * How the number of replicas follows the number of nodes, so that a cluster that survived any minority goes on doing so.
 *
 * @param chosen whether an operator has fixed the number
 * @param least the number from which growth has raised it, and to which it may go back
 * @param goal the number that the nodes call for. There are fewer while too many nodes are drained
 */
public record Sizing(boolean chosen, int least, int goal) {
    static Sizing at(int replicas, boolean chosen) {
        return new Sizing(chosen, replicas, replicas);
    }

    /** Drained nodes count, and those that are leaving don't. */
    Sizing resized(Roster before, List<Member> staying) {
        if (!follows(Roster.staying(before.seats()).size())) {
            return this;
        }
        int safe = replicasForAnyMinority(staying.size());
        if (safe > goal) {
            requireNoChoice(before, staying, safe);
        }
        return new Sizing(false, least, Math.max(least, safe));
    }

    /** A cluster that an earlier release has left with fewer may have no room for more. */
    boolean follows(int nodes) {
        return !chosen && goal >= replicasForAnyMinority(nodes);
    }

    /** A drain lowers nothing, since its node is to come back. */
    int replicas(int present, int activeNodes) {
        return Math.min(goal, Math.max(present, replicasForAnyMinority(activeNodes)));
    }

    /** Where creation would have the operator choose, so does growth. */
    private void requireNoChoice(Roster before, List<Member> staying, int safe) {
        String keep = "to keep " + goal + " replicas, which survive any " + (goal - 1) / 2
                + " nodes, first run: clickledger nodes replicas " + goal;
        if (safe > MAX_REPLICAS) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "no number of replicas survives any minority of " + staying.size() + " nodes; " + keep);
        }
        IntFunction<Tolerance> planned = replicas -> Tolerance.of(
                Rebalancing.plan(before.targets(), staying, replicas).stream()
                        .map(Roster.Target::nodes)
                        .toList(),
                staying);
        Tolerance.sacrificedZone(safe, planned).ifPresent(zone -> {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "with the " + safe + " replicas that survive any minority, the cluster would not survive zone "
                            + zone + ". Even out the zones, or " + keep);
        });
    }
}
