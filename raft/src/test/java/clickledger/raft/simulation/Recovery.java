package clickledger.raft.simulation;

import clickledger.raft.Log;
import clickledger.raft.MemberId;
import clickledger.raft.Raft;
import clickledger.raft.RaftLeader;
import clickledger.raft.Voters;
import clickledger.raft.rig.ModelLog;
import clickledger.raft.rig.Safety;
import clickledger.raft.simulation.Simulation.Host;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Liveness. The storm ends, but as many members as the group can spare may stay down for good. The rest must serve again,
 * keep their leader through what should not unseat it, and replace it when it should go.
 */
final class Recovery {
    private static final int PATIENCE_TIMEOUTS = 100;
    private static final int NEVER = Integer.MAX_VALUE;

    private final Simulation world;
    private final int electionTicks;
    private final int syncTicks;
    private final List<Host> alive;
    private Host leader;

    Recovery(Simulation world) {
        this.world = world;
        electionTicks = world.weather.tuning().electionTicks();
        // Some disks stay so slow that a vote takes longer to store than an election lasts.
        syncTicks = world.random.nextInt(4) == 0 ? world.random.nextInt(3 * electionTicks) : 1;
        alive = new ArrayList<>(world.hosts);
    }

    void check() {
        calmDown();
        awaitService();
        switch (world.random.nextInt(5)) {
            case 0 -> theLeaderOutlastsOneFollowersTrouble();
            case 1 -> theLeadIsHandedOver();
            case 2 -> aLeaderThatHearsNobodyIsReplaced();
            case 3 -> aChangeOfVotersEndsAndStrandsNoRead();
            default -> aStalledDiskOfTheLeaderStopsNoCommit();
        }
    }

    private void calmDown() {
        world.note("the storm ends");
        world.faults.end();
        world.network.reset();
        for (Host host : world.hosts) {
            host.downUntil = 0;
            host.pausedUntil = 0;
            host.stalledUntil = 0;
            host.syncTicks = world.random.nextInt(syncTicks / 2, syncTicks + 1);
        }
        if (world.images.haveBeenUsed()) {
            // A leader sends nothing twice that was acknowledged. A real host swaps a follower that its leader knows to
            // be old.
            world.hosts.forEach(host -> host.machine.call(Raft::stepDown));
        }
        if (world.hosts.stream().anyMatch(host -> !host.machine.disk().hasBootMark())) {
            return;
        }
        List<Host> doomed = new ArrayList<>(world.hosts);
        Collections.shuffle(doomed, world.random);
        for (Host host : doomed.subList(0, world.random.nextInt(doomed.size() + 1))) {
            if (canSpare(host)) {
                world.note(host.id() + " is lost for good");
                alive.remove(host);
                host.machine.crash();
                host.downUntil = NEVER;
            }
        }
    }

    /** Whether the others are a quorum of the committed voters, and of any later ones that a log may still bring in. */
    private boolean canSpare(Host spared) {
        ModelLog committed = world.safety.committed();
        List<Voters> possible = new ArrayList<>(List.of(committed.voters()));
        for (Host host : alive) {
            ModelLog disk = host.machine.disk().history();
            for (long index = committed.lastIndex() + 1; index <= disk.lastIndex(); index++) {
                possible.add(disk.votersAt(index));
            }
            Log log = host.machine.isUp() ? host.machine.log() : null;
            for (long index = committed.lastIndex() + 1; log != null && index <= log.lastIndex(); index++) {
                possible.add(log.baseAt(index).voters());
            }
        }
        List<MemberId> others =
                alive.stream().filter(host -> host != spared).map(Host::id).toList();
        return possible.stream().allMatch(voters -> ModelLog.isQuorum(voters, others));
    }

    /** Leaves all that are alive with the same log, those that don't vote as learners. */
    private void awaitService() {
        await("nobody is elected", () -> findLeader(_ -> true));
        await("a read is never answered", () -> !leader.machine.leads() || world.clients.openReads(leader) == 0);
        List<MemberId> everyone = alive.stream().map(Host::id).toList();
        await("a member doesn't catch up", () -> {
            if (!findLeader(_ -> true)) {
                return false;
            }
            leader.machine.tell(lead -> lead.setLearners(everyone));
            return isQuiet();
        });
        require(leader.machine.leads() && world.clients.propose(leader), "a quiet leader takes no proposal");
        require(world.clients.read(leader), "a quiet leader takes no read");
        await("a proposal is never committed", this::isQuiet);
        require(world.clients.openReads(leader) == 0, "a read is never answered");
    }

    private void theLeaderOutlastsOneFollowersTrouble() {
        Host follower = world.any(alive);
        if (follower == leader || !canSpare(follower)) {
            return;
        }
        long term = leader.machine.raft().term();
        int until = world.now + 5 * electionTicks;
        if (world.random.nextBoolean()) {
            world.network.isolate(follower, until);
        } else {
            world.network.cut(leader, follower, until);
        }
        await("time stands still", () -> world.now > until + electionTicks);
        require(leader.machine.leads() && leader.machine.raft().term() == term, "one follower unseats a sound leader");
    }

    private void theLeadIsHandedOver() {
        Host heir = world.any(world.hosts);
        world.clients.propose(leader);
        if (leader.machine.ask(lead -> lead.transfer(heir.id()))) {
            await("a transfer never ends", () -> findLeader(_ -> true));
            require(leader == heir || syncTicks > 1 || !alive.contains(heir), "a transfer fails");
            awaitService();
        }
    }

    private void aLeaderThatHearsNobodyIsReplaced() {
        Host deaf = leader;
        if (canSpare(deaf)) {
            world.hosts.forEach(host -> world.network.cut(host, deaf, NEVER));
            await("a leader that hears nobody stays", () -> findLeader(host -> host != deaf));
        }
    }

    private void aChangeOfVotersEndsAndStrandsNoRead() {
        List<MemberId> next = alive.stream()
                .filter(host -> host == leader || world.random.nextBoolean())
                .map(Host::id)
                .toList();
        leader.machine.tell(lead -> lead.setLearners(List.of()));
        require(leader.machine.ask(lead -> lead.changeVoters(next)), "a quiet leader takes no change");
        for (int ticks = world.random.nextInt(4); ticks > 0; ticks--) {
            world.tick(world.clients::read);
        }
        awaitService();
        require(leader.machine.log().voters().equals(Voters.of(next)), "a change of voters is undone");
    }

    private void aStalledDiskOfTheLeaderStopsNoCommit() {
        if (canSpare(leader)) {
            leader.stalledUntil = NEVER;
            world.clients.propose(leader);
            Log log = leader.machine.log();
            await("a majority doesn't commit without the leader's disk", () -> log.commitIndex() == log.lastIndex());
        }
    }

    /** Finds the leader of the latest term, if it serves and is changing nothing. */
    private boolean findLeader(Predicate<Host> eligible) {
        List<Host> up = alive.stream().filter(host -> host.machine.isUp()).toList();
        for (Host host : up) {
            RaftLeader lead = host.machine.raft().leader();
            Log log = host.machine.log();
            if (lead != null
                    && eligible.test(host)
                    && lead.isReady()
                    && !lead.isTransferring()
                    && log.hasSettledVoters()
                    && log.voters().contains(host.id())
                    && up.stream()
                            .filter(other -> log.voters().contains(other.id()))
                            .allMatch(other -> other.machine.raft().term() <= lead.term())) {
                leader = host;
                return true;
            }
        }
        return false;
    }

    private boolean isQuiet() {
        long last = leader.machine.log().lastIndex();
        long term = leader.machine.raft().term();
        return alive.stream()
                .map(host -> host.machine)
                .allMatch(machine -> machine.log().commitIndex() == last
                        && machine.raft().term() == term
                        && machine.disk().unsyncedWrites() == 0);
    }

    private void await(String otherwise, BooleanSupplier condition) {
        // With the smallest window, each entry of a backlog takes a sync of its own.
        long entries = alive.stream()
                .mapToLong(host -> host.machine.disk().history().lastIndex()
                        + host.machine.disk().unsyncedWrites())
                .max()
                .orElseThrow();
        long deadline = world.now + PATIENCE_TIMEOUTS * electionTicks + 2 * entries * (syncTicks + 1);
        do {
            require(world.now < deadline, otherwise);
            world.tick(_ -> {});
        } while (!condition.getAsBoolean());
    }

    private void require(boolean holds, String otherwise) {
        Safety.require(holds, otherwise, world.now);
    }
}
