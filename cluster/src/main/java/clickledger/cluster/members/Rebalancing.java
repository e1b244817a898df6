package clickledger.cluster.members;

import clickledger.cluster.config.Member;
import clickledger.cluster.members.Roster.Target;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Works out new targets from the old with few moves. In order of importance: a shard's replicas lie in as many zones
 * as possible, each kind of shard is even over the nodes, and so are all together. Each move improves one of these and
 * harms no earlier one, so the search ends. When nodes are resumed, only they take replicas for the sake of the last, since a drain
 * is mostly called off because the others lack room.
 */
final class Rebalancing {
    private static final int KINDS = ShardId.Kind.values().length;

    private final Map<Integer, Load> loads = new LinkedHashMap<>();

    private final Set<Integer> resumed;

    private static final class Load {
        final Member member;
        final int[] byKind = new int[KINDS];
        int total;

        Load(Member member) {
            this.member = member;
        }
    }

    private Rebalancing(List<Member> active, Set<Integer> resumed) {
        this.resumed = resumed;
        active.forEach(member -> loads.put(member.id(), new Load(member)));
    }

    static List<Target> plan(List<Target> old, List<Member> active, int replicas, Set<Integer> resumed) {
        Rebalancing plan = new Rebalancing(active, resumed);
        List<Group> groups = old.stream().map(plan::keep).toList();
        groups.forEach(group -> group.resize(replicas));
        for (int leastGap = active.size(); leastGap > 0; leastGap /= 2) {
            // The widest gaps close first, so that no replica is moved twice.
            int gap = leastGap;
            while (groups.stream().filter(group -> group.improve(gap)).count() > 0) {
                // Until a whole pass finds no move.
            }
        }
        return groups.stream().map(Group::target).toList();
    }

    private boolean isResumed(Load load) {
        return resumed.contains(load.member.id());
    }

    private Group keep(Target target) {
        Group group = new Group(target.shard());
        loads.values().stream()
                .filter(load -> target.nodes().contains(load.member.id()))
                .forEach(group::add);
        return group;
    }

    private final class Group {
        private final ShardId shard;
        private final List<Load> held = new ArrayList<>();
        private final Comparator<Load> byStrain = Comparator.comparingLong(this::othersInZone)
                .thenComparingInt(this::ofKind)
                .thenComparingInt(load -> load.total);

        Group(ShardId shard) {
            this.shard = shard;
        }

        void resize(int replicas) {
            while (held.size() > replicas) {
                remove(held.stream().max(byStrain).orElseThrow());
            }
            while (held.size() < replicas) {
                add(leastStrained());
            }
        }

        /** Takes each replica out in turn, and puts it elsewhere if that is better by {@code gap} or more. */
        boolean improve(int gap) {
            for (Load from : held.stream().sorted(byStrain.reversed()).toList()) {
                remove(from);
                Load to = leastStrained();
                boolean better = byStrain.compare(to, from) < 0
                        && ((gap == 1 && (resumed.isEmpty() || isResumed(to)))
                                || othersInZone(to) < othersInZone(from)
                                || ofKind(from) - ofKind(to) >= gap);
                add(better ? to : from);
                if (better) {
                    return true;
                }
            }
            return false;
        }

        void add(Load load) {
            held.add(load);
            load.byKind[kind()]++;
            load.total++;
        }

        Target target() {
            return new Target(
                    shard, held.stream().map(load -> load.member.id()).sorted().toList());
        }

        private void remove(Load load) {
            held.remove(load);
            load.byKind[kind()]--;
            load.total--;
        }

        private Load leastStrained() {
            return loads.values().stream()
                    .filter(load -> !held.contains(load))
                    .min(Comparator.comparingLong(this::othersInZone)
                            .thenComparingInt(this::ofKind)
                            .thenComparing(load -> !isResumed(load))
                            .thenComparing(byStrain))
                    .orElseThrow();
        }

        private long othersInZone(Load load) {
            return held.stream()
                    .filter(other -> other != load && other.member.zone().equals(load.member.zone()))
                    .count();
        }

        private int ofKind(Load load) {
            return load.byKind[kind()];
        }

        @SuppressWarnings("EnumOrdinal") // An index into a local array.
        private int kind() {
            return shard.kind().ordinal();
        }
    }
}
