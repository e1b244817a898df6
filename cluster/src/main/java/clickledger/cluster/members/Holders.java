package clickledger.cluster.members;

import clickledger.cluster.config.Member;
import clickledger.cluster.members.Roster.Duty;
import clickledger.cluster.members.Roster.Seat;
import clickledger.core.replica.Refusal;
import java.util.Comparator;
import java.util.List;

/** Chooses the nodes that hold replicas: the active ones, and drained ones for as long as no other can take their place. */
final class Holders {
    private Holders() {}

    /** Throws a {@link Refusal} if too few nodes would be active in the roster that follows this one. */
    static void requireEnough(Roster roster, List<Seat> seats, int replicas) {
        long active = count(seats, Duty.ACTIVE);
        long lacking = Math.max(0, replicas - active);
        boolean isDrain = active < count(roster.seats(), Duty.ACTIVE)
                && count(seats, Duty.DRAINED) > count(roster.seats(), Duty.DRAINED);
        long lackedBefore = Math.max(0, roster.replicas() - count(roster.seats(), Duty.ACTIVE));
        if (lacking > count(seats, Duty.DRAINED) || (lacking > lackedBefore && !isDrain)) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    replicas + " replicas need as many active nodes, but there would be " + active);
        }
        if (2 * lacking >= replicas && lacking > 0) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "a majority of the " + replicas + " replicas must be on active nodes, but there would be " + active
                            + "; first add or resume a node");
        }
    }

    /** Those of the roster that follows this one. */
    static List<Member> after(Roster roster, List<Seat> seats, int replicas) {
        List<Seat> keeping = seats.stream()
                .filter(seat -> seat.duty() == Duty.DRAINED)
                .sorted(Comparator.comparingLong(seat -> -replicasOn(seat, roster)))
                .limit(Math.max(0, replicas - count(seats, Duty.ACTIVE)))
                .toList();
        return seats.stream()
                .filter(seat -> seat.duty() == Duty.ACTIVE || keeping.contains(seat))
                .map(Seat::member)
                .toList();
    }

    private static long replicasOn(Seat seat, Roster roster) {
        return roster.targets().stream()
                .filter(target -> target.nodes().contains(seat.member().id()))
                .count();
    }

    private static long count(List<Seat> seats, Duty duty) {
        return seats.stream().filter(seat -> seat.duty() == duty).count();
    }
}
