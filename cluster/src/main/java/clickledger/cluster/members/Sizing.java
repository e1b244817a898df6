package clickledger.cluster.members;

import static clickledger.cluster.config.Tolerance.MAX_REPLICAS;
import static clickledger.cluster.config.Tolerance.replicasForAnyMinority;

import clickledger.cluster.config.Member;
import clickledger.cluster.config.Tolerance;
import clickledger.core.replica.Refusal;
import java.util.List;
import java.util.Optional;

/**
 * How the number of replicas follows the number of nodes, so that a cluster that survived any minority goes on doing so.
 *
 * @param chosen whether an operator has fixed the number
 * @param least the number from which growth has raised it, and to which it may go back
 * @param goal the number that the nodes call for. There are fewer while too many nodes are drained
 * @param asked whether an operator has asked for the goal since the nodes last changed. If their next change needs a choice, that is it
 */
public record Sizing(boolean chosen, int least, int goal, boolean asked) {
    static Sizing at(int replicas, boolean chosen) {
        return new Sizing(chosen, replicas, replicas, false);
    }

    /** One on each node is what growth would have given, and so is a raise to the advised number. Both undo an earlier choice. */
    Sizing set(int replicas, Roster before) {
        int nodes = Roster.staying(before.seats()).size();
        boolean raiseOrItsRepeat = replicas > before.replicas() || (asked && replicas == goal);
        return replicas == nodes || (replicas == replicasForAnyMinority(nodes) && raiseOrItsRepeat)
                ? new Sizing(false, replicas, replicas, true)
                : at(replicas, true);
    }

    /** Drained nodes count, and those that are leaving don't. Where creation would have the operator choose, so does a change. */
    Sizing resized(Roster before, List<Member> staying) {
        List<Member> stayed =
                Roster.staying(before.seats()).stream().map(Roster.Seat::member).toList();
        if (chosen || zonesOf(staying).equals(zonesOf(stayed))) {
            return this;
        }
        int next = follows(stayed.size()) ? Math.max(least, replicasForAnyMinority(staying.size())) : goal;
        Optional<String> dilemma = dilemma(stayed, staying, next);
        if (dilemma.isEmpty()) {
            return new Sizing(false, least, next, false);
        }
        if (asked) {
            return at(goal, true);
        }
        throw new Refusal(Refusal.Code.CONFLICT, dilemma.get());
    }

    /** A cluster that an earlier release has left with fewer may have no room for more. */
    boolean follows(int nodes) {
        return !chosen && goal >= replicasForAnyMinority(nodes);
    }

    /** A drain lowers nothing, since its node is to come back. */
    int replicas(int present, int activeNodes) {
        return Math.min(goal, Math.max(present, replicasForAnyMinority(activeNodes)));
    }

    /** A cluster that has given up zones already is free to change, so that they can be evened out. */
    private Optional<String> dilemma(List<Member> stayed, List<Member> staying, int next) {
        String keep = "to keep " + goal + " replicas, which survive any " + (goal - 1) / 2
                + " nodes, first run: clickledger nodes replicas " + goal;
        if (next > MAX_REPLICAS) {
            return Optional.of("no number of replicas survives any minority of " + staying.size() + " nodes; " + keep);
        }
        if (staying.size() < next || Tolerance.sacrificedZones(stayed, goal).isPresent()) {
            return Optional.empty();
        }
        return Tolerance.sacrificedZones(staying, next)
                .map(zones -> "with " + next + " replicas the cluster would not survive " + zones + ". With "
                        + Tolerance.replicasForAnyMinorityOfZones(staying)
                        + " it survives any minority of the zones, but fewer nodes. Even out the zones, or choose a number; "
                        + keep);
    }

    private static List<String> zonesOf(List<Member> members) {
        return members.stream().map(Member::zone).toList();
    }
}
