package clickledger.cluster.members;

import clickledger.cluster.config.Member;
import clickledger.cluster.members.Roster.Duty;
import clickledger.cluster.members.Roster.Seat;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.io.Tagged;
import clickledger.core.model.Partitions;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What an operator asks of the control shard's leader. Each is answered with the roster that results. */
public sealed interface RosterChange extends Request<Roster> {
    /** Gives the same roster if the change has been made already, or throws a {@link Refusal}. The targets are left to the {@link Planner}. */
    Roster applyTo(Roster roster);

    /** Changes nothing, and so reads the roster. */
    @Format("roster.read")
    record Read() implements RosterChange {
        @Override
        public Roster applyTo(Roster roster) {
            return roster;
        }
    }

    /**
     * A change that is made only to the version that its sender has read, since a try may arrive long after another was answered. It raises
     * that version even if nothing else changes, so that no earlier request can follow it.
     */
    @Format(value = "roster.at-version", since = 2)
    record AtVersion(long version, @Tagged Request<?> change) implements RosterChange {
        @Override
        public Roster applyTo(Roster roster) {
            Roster next = ((RosterChange) change).applyTo(roster);
            if (roster.version() == version) {
                return next.withVersion(version + 1);
            }
            if (next.version() != roster.version()) {
                throw overtaken();
            }
            return roster;
        }
    }

    /** Adds a node under the next id. A node with no zone is a zone of its own. */
    @Format("roster.add")
    record Add(
            String peerAddress,
            String url,
            @Nullable String zone,
            @Since(3) int afterId) implements RosterChange {
        public Add(String peerAddress, String url, @Nullable String zone) {
            this(peerAddress, url, zone, 0);
        }

        /** Its id is to be above this one, which a history that the control shard has lost may have given out. */
        public Add after(int id) {
            return new Add(peerAddress, url, zone, id);
        }

        @Override
        public Roster applyTo(Roster roster) {
            return new AddAll(List.of(this), null).applyTo(roster);
        }

        private Member member(int id) {
            return new Member(id, peerAddress, url, zone == null ? Member.ownZone(id) : zone);
        }
    }

    /**
     * Adds all these nodes, or none. Only the end is judged.
     *
     * @param clickShards to grow to in the same plan, or null
     */
    @Format(value = "roster.add-all", since = 3)
    record AddAll(List<Add> nodes, @Nullable Integer clickShards) implements RosterChange {
        public static final int MAX_NODES = 100;

        @Override
        public Roster applyTo(Roster roster) {
            List<Seat> seats = new ArrayList<>(roster.seats());
            int id = roster.lastId();
            for (Add node : nodes) {
                if (Roster.active(roster.seats()).stream()
                        .noneMatch(member -> member.equals(node.member(member.id())))) {
                    id = Math.max(id, node.afterId()) + 1;
                    seats.add(new Seat(node.member(id), Duty.ACTIVE));
                }
            }
            Roster grown = seats.equals(roster.seats()) ? roster : reseat(roster, seats);
            Roster next = clickShards == null ? grown : new WantClickShards(clickShards).applyTo(grown);
            return next.equals(roster) ? roster : next.withVersion(roster.version() + 1);
        }
    }

    /**
     * Gives a node another address. It keeps its id and replicas, and its zone unless one is given.
     *
     * @param generation that of the machine which takes its place, or null if the same machine stays
     */
    @Format("roster.readdress")
    record Readdress(
            int node,
            String peerAddress,
            String url,
            @Nullable String zone,
            @Nullable Integer generation) implements RosterChange {
        @Override
        public Roster applyTo(Roster roster) {
            return changeSeat(roster, node, seat -> new Seat(successorOf(seat.member()), seat.duty()));
        }

        private Member successorOf(Member old) {
            Member next = new Member(
                    node,
                    peerAddress,
                    url,
                    zone == null ? old.zone() : zone,
                    generation == null ? old.generation() : generation);
            if (generation != null && generation != old.generation() + 1 && !next.equals(old)) {
                throw new Refusal(
                        Refusal.Code.CONFLICT, "the next generation of node " + node + " is " + (old.generation() + 1));
            }
            return next;
        }
    }

    @Format("roster.assign")
    record Assign(int node, Duty duty) implements RosterChange {
        @Override
        public Roster applyTo(Roster roster) {
            return duty == Duty.LEAVING
                    ? new Remove(List.of(node)).applyTo(roster)
                    : changeSeat(roster, node, seat -> new Seat(seat.member(), duty));
        }
    }

    /** Makes all these nodes leave, or none. Only the end is judged. An id that has left already is passed over. */
    @Format(value = "roster.remove", since = 2)
    record Remove(List<Integer> nodes) implements RosterChange {
        @Override
        public Roster applyTo(Roster roster) {
            List<Seat> seats = new ArrayList<>(roster.seats());
            for (int node : nodes) {
                if (node > roster.lastId() || roster.find(node).isPresent()) {
                    Seat seat = roster.seat(node);
                    seats.set(roster.seats().indexOf(seat), new Seat(seat.member(), Duty.LEAVING));
                }
            }
            return seats.equals(roster.seats()) ? roster : reseat(roster, seats);
        }
    }

    @Format("roster.set-replicas")
    record SetReplicas(int replicas) implements RosterChange {
        @Override
        public Roster applyTo(Roster roster) {
            Sizing sizing = roster.sizing();
            return next(roster, replicas, roster.seats(), sizing == null ? null : sizing.set(replicas, roster));
        }
    }

    /** Has the click shards grow to so many, one hand-over at a time. They never shrink, so a lower number only ends the growth. */
    @Format(value = "roster.want-click-shards", since = 3)
    record WantClickShards(int shards) implements RosterChange {
        @Override
        public Roster applyTo(Roster roster) {
            Growth growth = roster.growthOrNone();
            return shards == growth.wantedShards()
                    ? roster
                    : roster.with(growth.wanting(Math.min(shards, Partitions.COUNT)));
        }
    }

    /** Drops the leaving nodes. Asked only once every shard has reached its target of that version. */
    @Format("roster.dismiss")
    record Dismiss(long settledVersion) implements RosterChange {
        @Override
        public Roster applyTo(Roster roster) {
            return roster.version() == settledVersion ? reseat(roster, Roster.staying(roster.seats())) : roster;
        }
    }

    /** Lets all nodes write a newer format version, which those of the checked roster all speak. */
    @Format("roster.raise-format")
    record RaiseFormat(int formatVersion, long checkedVersion) implements RosterChange {
        @Override
        public Roster applyTo(Roster roster) {
            if (formatVersion <= roster.formatVersion()) {
                return roster;
            }
            if (roster.version() != checkedVersion) {
                throw overtaken();
            }
            return new Roster(
                    roster.version() + 1,
                    roster.replicas(),
                    roster.lastId(),
                    roster.seats(),
                    roster.targets(),
                    formatVersion,
                    roster.sizing(),
                    roster.growth());
        }
    }

    private static Refusal overtaken() {
        return new Refusal(Refusal.Code.CONFLICT, "the nodes have just changed; try again");
    }

    private static Roster changeSeat(Roster roster, int node, UnaryOperator<Seat> change) {
        List<Seat> seats = new ArrayList<>(roster.seats());
        Seat seat = roster.seat(node);
        seats.set(seats.indexOf(seat), change.apply(seat));
        return reseat(roster, seats);
    }

    private static Roster reseat(Roster roster, List<Seat> seats) {
        if (roster.sizing() == null) {
            return next(roster, roster.replicas(), seats, null);
        }
        Sizing sizing = roster.sizing()
                .resized(
                        roster, Roster.staying(seats).stream().map(Seat::member).toList());
        return next(
                roster, sizing.replicas(roster.replicas(), Roster.active(seats).size()), seats, sizing);
    }

    private static Roster next(Roster roster, int replicas, List<Seat> seats, @Nullable Sizing sizing) {
        if (replicas == roster.replicas() && seats.equals(roster.seats()) && Objects.equals(sizing, roster.sizing())) {
            return roster;
        }
        if (seats.stream().map(seat -> seat.member().peerAddress()).distinct().count() < seats.size()) {
            throw new Refusal(Refusal.Code.CONFLICT, "another node has that address");
        }
        Holders.requireEnough(roster, seats, replicas);
        int lastId = Math.max(roster.lastId(), seats.getLast().member().id());
        return new Roster(
                roster.version() + 1,
                replicas,
                lastId,
                seats,
                roster.targets(),
                roster.formatVersion(),
                sizing,
                roster.growth());
    }
}
