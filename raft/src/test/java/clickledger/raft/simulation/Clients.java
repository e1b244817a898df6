package clickledger.raft.simulation;

import clickledger.raft.Log;
import clickledger.raft.MemberId;
import clickledger.raft.RaftLeader;
import clickledger.raft.rig.MemberHost;
import clickledger.raft.rig.TextCommand;
import clickledger.raft.simulation.Simulation.Host;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** All that a host may ask of its member, with none of a real host's caution. */
final class Clients {
    private final Simulation world;
    private final Map<RaftLeader, Integer> openReads = new HashMap<>();
    private int commands;
    private int answeredReads;

    Clients(Simulation world) {
        this.world = world;
    }

    void work(Host host) {
        Weather weather = world.weather;
        MemberHost machine = host.machine;
        while (world.chance(weather.proposals() * 0.6)) {
            propose(host);
        }
        if (world.chance(weather.reads())) {
            read(host);
        }
        if (world.chance(weather.changes())) {
            List<MemberId> learners = someMembers(0);
            machine.tell(leader -> leader.setLearners(learners));
        }
        if (world.chance(weather.changes())) {
            changeVoters(host);
        }
        if (world.chance(weather.proposals() / 4)) {
            List<MemberId> late = someMembers(0);
            machine.tell(leader -> leader.setLate(late));
        }
        if (world.chance(weather.transfers())) {
            machine.ask(leader -> leader.transfer(world.any(world.hosts).id()));
        }
        if (world.chance(weather.trims())) {
            Log log = machine.log();
            machine.trim(world.random.nextLong(log.baseIndex(), log.commitIndex() + 1));
        }
        // A damaged file is mended from a peer's checkpoint, whatever the member is doing.
        if (world.chance(weather.restores())) {
            world.copyCheckpoint(world.any(world.hosts), host);
        }
    }

    boolean propose(Host host) {
        TextCommand command =
                new TextCommand("c" + commands++, world.random.nextInt(4) == 0 ? world.random.nextInt(3000) : 0);
        return host.machine.ask(leader -> leader.propose(command));
    }

    boolean read(Host host) {
        return host.machine.ask(leader -> {
            boolean accepted = leader.read(world.safety.beginRead(_ -> {
                openReads.merge(leader, -1, Integer::sum);
                answeredReads++;
            }));
            openReads.merge(leader, accepted ? 1 : 0, Integer::sum);
            return accepted;
        });
    }

    int openReads(Host leader) {
        return openReads.getOrDefault(leader.machine.raft().leader(), 0);
    }

    int answeredReads() {
        return answeredReads;
    }

    /** Half of the changes swap one voter, as real hosts do. The others may be to any members at all. */
    private void changeVoters(Host host) {
        List<MemberId> next = new ArrayList<>(host.machine.log().voters().current());
        MemberId newcomer = world.any(world.hosts).id();
        if (next.isEmpty() || next.contains(newcomer) || world.random.nextBoolean()) {
            next = someMembers(world.putsBack ? 2 : 1);
        } else {
            next.set(world.random.nextInt(next.size()), newcomer);
        }
        List<MemberId> voters = next;
        if (host.machine.ask(leader -> leader.changeVoters(voters))) {
            world.note(host.id() + " changes the voters to " + voters);
        }
    }

    private List<MemberId> someMembers(int least) {
        List<MemberId> all = new ArrayList<>(world.hosts.stream().map(Host::id).toList());
        Collections.shuffle(all, world.random);
        return all.subList(0, world.random.nextInt(least, Math.min(5, all.size()) + 1));
    }
}
