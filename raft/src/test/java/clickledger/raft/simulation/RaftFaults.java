package clickledger.raft.simulation;

import clickledger.raft.Entry;
import clickledger.raft.Message;
import clickledger.raft.Raft;
import clickledger.raft.Write;
import clickledger.raft.simulation.Simulation.Host;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Strikes machines and links: at random times, and in ambush right after a step at which a fault would hurt most. */
final class RaftFaults {
    private enum Kind {
        CRASH,
        RESTART,
        CRASH_ALL,
        PAUSE,
        STALL_DISK,
        ISOLATE,
        SPLIT,
        CUT_LINKS,
        ECHO,
        STEP_DOWN
    }

    private enum Moment {
        ASKED_FOR_VOTES,
        VOTED,
        LOGGED_VOTERS,
        ACKNOWLEDGED,
        COMMITTED,
        RESET_LOG
    }

    private final Simulation world;
    private final List<Kind> kinds;
    private final List<Moment> moments;
    private final int longestTicks;
    private boolean stormy = true;
    private Host ambushed;

    RaftFaults(Simulation world) {
        this.world = world;
        kinds = someOf(Kind.values());
        if (world.putsBack) {
            kinds.add(Kind.RESTART);
        }
        moments = someOf(Moment.values());
        longestTicks = world.any(List.of(10, 30, 60, 120));
    }

    boolean isStormy() {
        return stormy;
    }

    void end() {
        stormy = false;
        ambushed = null;
    }

    void strike() {
        for (Host host : world.hosts) {
            if (!host.machine.leads() && world.chance(world.weather.haste())) {
                for (int ticks = world.weather.tuning().electionTicks(); ticks > 0; ticks--) {
                    host.machine.tick();
                }
            }
        }
        if (world.chance(world.weather.faults())) {
            List<Host> leaders =
                    world.hosts.stream().filter(host -> host.machine.leads()).toList();
            strike(world.any(leaders.isEmpty() || world.random.nextBoolean() ? world.hosts : leaders));
        }
    }

    void watch(Host host, Message sent) {
        switch (sent) {
            case Message.Vote _ -> reached(host, Moment.ASKED_FOR_VOTES, 0.5);
            case Message.Voted answer when answer.granted() -> reached(host, Moment.VOTED, 1);
            case Message.Appended _ -> reached(host, Moment.ACKNOWLEDGED, 0.1);
            default -> {}
        }
    }

    void watch(Host host, Write write) {
        if (write instanceof Write.Reset) {
            reached(host, Moment.RESET_LOG, 1);
        } else if (write instanceof Write.Entries(long _, List<Entry> entries)
                && entries.getLast() instanceof Entry.Change) {
            reached(host, Moment.LOGGED_VOTERS, host.machine.leads() ? 1 : 0.2);
        }
    }

    void watchCommit(Host host) {
        reached(host, Moment.COMMITTED, 0.2);
    }

    /** A member can't be struck within a call, so this follows each. */
    void springAmbush() {
        Host victim = ambushed;
        ambushed = null;
        if (victim != null) {
            strike(victim);
        }
    }

    /** @param weight less for a moment that comes often */
    private void reached(Host host, Moment moment, double weight) {
        if (stormy && moments.contains(moment) && world.chance(weight * world.weather.ambush())) {
            ambushed = host;
        }
    }

    private void strike(Host victim) {
        Kind kind = world.any(kinds);
        int until = world.now + 1 + world.random.nextInt(longestTicks);
        world.note(kind + " " + victim.id() + " from " + world.now + " until " + until);
        switch (kind) {
            case CRASH -> crash(victim, until);
            case RESTART -> {
                crash(victim, 0);
                victim.machine.start();
                world.network.echo(victim);
            }
            case CRASH_ALL -> world.hosts.forEach(host -> crash(host, world.now + world.random.nextInt(longestTicks)));
            case PAUSE -> victim.pausedUntil = until;
            case STALL_DISK -> victim.stalledUntil = until;
            case ISOLATE -> world.network.isolate(victim, until);
            case SPLIT -> split(until);
            case CUT_LINKS -> cutLinks(victim, until);
            case ECHO -> world.network.echo(victim);
            case STEP_DOWN -> victim.machine.call(Raft::stepDown);
        }
    }

    private void crash(Host host, int until) {
        int kept = world.random.nextBoolean()
                ? 0
                : world.random.nextInt(host.machine.disk().unsyncedWrites() + 1);
        host.machine.crash(kept, world.random.nextInt(-2, 3));
        if (world.putsBack) {
            world.images.afterCrash(host);
        }
        host.downUntil = until;
        host.syncingWrites = 0;
    }

    /** Replaces all earlier cuts. */
    private void split(int until) {
        List<Host> side =
                world.hosts.stream().filter(_ -> world.random.nextBoolean()).toList();
        for (Host from : world.hosts) {
            for (Host to : world.hosts) {
                world.network.cut(from, to, side.contains(from) == side.contains(to) ? 0 : until);
            }
        }
    }

    private void cutLinks(Host victim, int until) {
        for (Host other : world.hosts) {
            if (world.random.nextBoolean()) {
                world.network.cut(victim, other, until);
            }
            if (world.random.nextBoolean()) {
                world.network.cut(other, victim, until);
            }
        }
    }

    private <T> List<T> someOf(T[] all) {
        List<T> some = new ArrayList<>(List.of(world.any(Arrays.asList(all))));
        Arrays.stream(all).filter(_ -> world.random.nextInt(3) == 0).forEach(some::add);
        return some;
    }
}
