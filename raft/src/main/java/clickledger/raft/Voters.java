package clickledger.raft;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The members whose votes and copies count.
 *
 * @param outgoing the voters before a change that is under way, and otherwise empty. Until it ends, every decision
 *     needs a majority of both lists (joint consensus).
 */
public record Voters(List<MemberId> current, List<MemberId> outgoing) {
    /** What a member with an empty log knows. No set of members is a quorum of it. */
    public static final Voters UNKNOWN = of(List.of());

    public Voters {
        current = List.copyOf(current);
        outgoing = List.copyOf(outgoing);
    }

    public static Voters of(List<MemberId> members) {
        return new Voters(members, List.of());
    }

    public boolean isJoint() {
        return !outgoing.isEmpty();
    }

    public boolean contains(MemberId member) {
        return current.contains(member) || outgoing.contains(member);
    }

    public List<MemberId> all() {
        return Stream.concat(current.stream(), outgoing.stream()).distinct().toList();
    }

    public boolean isQuorum(Predicate<MemberId> agrees) {
        return isMajority(current, agrees) && (!isJoint() || isMajority(outgoing, agrees));
    }

    /** The highest value that a quorum has reached. The voters must be known. */
    long reachedByQuorum(ToLongFunction<MemberId> value) {
        long reached = reachedByMajority(current, value);
        return isJoint() ? Math.min(reached, reachedByMajority(outgoing, value)) : reached;
    }

    private static boolean isMajority(List<MemberId> members, Predicate<MemberId> agrees) {
        int agreeing = 0;
        for (MemberId member : members) {
            agreeing += agrees.test(member) ? 1 : 0;
        }
        return agreeing > members.size() / 2;
    }

    private static long reachedByMajority(List<MemberId> members, ToLongFunction<MemberId> value) {
        long[] values = new long[members.size()];
        Arrays.setAll(values, i -> value.applyAsLong(members.get(i)));
        Arrays.sort(values);
        return values[(values.length - 1) / 2];
    }
}
