package clickledger.cluster.members;

import clickledger.cluster.config.Member;
import clickledger.cluster.members.Roster.Target;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Works out new targets from the old with few moves. In order of importance: a shard's replicas lie in as many zones as possible, a
 * replica goes to a node that has room for it, each kind of shard is even over the nodes, a new click shard lies with its parent or
 * siblings, whose files it shares, and all kinds together are even. Each move improves zones or evenness and harms nothing earlier, so
 * the search ends. When nodes are resumed, only they take replicas for the sake of the last, since a drain is mostly called off because
 * the others lack room.
 */
final class Rebalancing {
    private static final int KINDS = ShardId.Kind.values().length;

    private final Map<Integer, Load> loads = new LinkedHashMap<>();

    private final Set<Integer> resumed;
    private final Room room;
    private final Map<ShardId, ShardId> families = new HashMap<>();

    private static final class Load {
        final Member member;
        final int[] byKind = new int[KINDS];
        final Map<ShardId, Integer> byFamily = new HashMap<>();
        int total;
        long freeBytes;

        Load(Member member, long capacityBytes) {
            this.member = member;
            freeBytes = capacityBytes;
        }
    }

    Rebalancing(List<Member> active, Set<Integer> resumed, Room room, List<Growth.Plan> forecast) {
        this.resumed = resumed;
        this.room = room;
        active.forEach(member -> loads.put(member.id(), new Load(member, room.capacityBytes(member.id()))));
        forecast.forEach(plan -> families.put(plan.child(), familyOf(plan.parent())));
    }

    List<Target> plan(List<Target> old, int replicas) {
        List<Group> groups = old.stream().map(this::keep).toList();
        groups.forEach(group -> group.resize(replicas));
        for (int leastGap = loads.size(); leastGap > 0; leastGap /= 2) {
            // The widest gaps close first, so that no replica is moved twice.
            int gap = leastGap;
            while (groups.stream().filter(group -> group.improve(gap)).count() > 0) {
                // Until a whole pass finds no move.
            }
        }
        return groups.stream().map(Group::target).toList();
    }

    /** See {@link Planner#lose}. */
    List<Target> replace(Member lost, List<Target> old, Function<ShardId, List<Integer>> votersByLeader) {
        List<Group> groups = old.stream().map(this::keep).toList();
        for (int i = 0; i < old.size(); i++) {
            if (old.get(i).nodes().contains(lost.id())) {
                groups.get(i).replace(lost, votersByLeader.apply(old.get(i).shard()));
            }
        }
        return groups.stream().map(Group::target).toList();
    }

    /** The shard whose files it has, or will have. */
    private ShardId familyOf(ShardId shard) {
        return families.getOrDefault(shard, shard);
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
        private final ShardId family;
        private final long bytes;
        private final List<Load> held = new ArrayList<>();
        private final Comparator<Load> byStrain = Comparator.comparingLong(this::othersInZone)
                .thenComparingInt(this::ofKind)
                .thenComparingInt(load -> load.total);

        Group(ShardId shard) {
            this.shard = shard;
            family = familyOf(shard);
            bytes = room.bytesOf(family);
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
                        && (othersInZone(to) < othersInZone(from) || !lacksRoom(to))
                        && (othersInZone(to) < othersInZone(from)
                                || ofKind(to) < ofKind(from)
                                || hasKin(to)
                                || !hasKin(from))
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

        /** A voter that was about to leave comes first, since it needs no copy. */
        void replace(Member lost, List<Integer> voters) {
            long besideLost = held.stream()
                    .filter(load -> load.member.zone().equals(lost.zone()))
                    .count();
            List<Load> apart = others().filter(load -> room.byNode().containsKey(load.member.id()))
                    .filter(load -> othersInZone(load) <= besideLost)
                    .toList();
            add(apart.stream()
                    .filter(load -> !lacksRoom(load))
                    .min(Comparator.comparing((Load load) -> !voters.contains(load.member.id()))
                            .thenComparing(byPreference()))
                    .orElseThrow(() -> new Refusal(
                            Refusal.Code.CONFLICT,
                            apart.isEmpty()
                                    ? "no node that is up can take " + shard + " and keep its spread over the zones"
                                    : "no node that could take " + shard + " has room for it")));
        }

        void add(Load load) {
            held.add(load);
            load.freeBytes -= hasKin(load) ? 0 : bytes;
            load.byFamily.merge(family, 1, Integer::sum);
            load.byKind[kind()]++;
            load.total++;
        }

        Target target() {
            return new Target(
                    shard, held.stream().map(load -> load.member.id()).sorted().toList());
        }

        private void remove(Load load) {
            held.remove(load);
            load.byFamily.merge(family, -1, Integer::sum);
            load.freeBytes += hasKin(load) ? 0 : bytes;
            load.byKind[kind()]--;
            load.total--;
        }

        private Load leastStrained() {
            return others().min(byPreference()).orElseThrow();
        }

        private Stream<Load> others() {
            return loads.values().stream().filter(load -> !held.contains(load));
        }

        private Comparator<Load> byPreference() {
            return Comparator.comparingLong(this::othersInZone)
                    .thenComparing(this::lacksRoom)
                    .thenComparingInt(this::ofKind)
                    .thenComparing(load -> !hasKin(load))
                    .thenComparing(load -> !isResumed(load))
                    .thenComparing(byStrain);
        }

        private boolean hasKin(Load load) {
            return load.byFamily.getOrDefault(family, 0) > 0;
        }

        private boolean lacksRoom(Load load) {
            return load.freeBytes < (hasKin(load) ? 0 : bytes);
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
