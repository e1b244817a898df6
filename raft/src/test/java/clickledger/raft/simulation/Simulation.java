package clickledger.raft.simulation;

import clickledger.raft.Base;
import clickledger.raft.DurableState;
import clickledger.raft.MemberId;
import clickledger.raft.RaftLeader;
import clickledger.raft.Testimony;
import clickledger.raft.Write;
import clickledger.raft.rig.Letter;
import clickledger.raft.rig.Manners;
import clickledger.raft.rig.MemberHost;
import clickledger.raft.rig.Question;
import clickledger.raft.rig.Safety;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A group of members with their disks and their network, in ticks. All that happens follows from one seed. */
final class Simulation implements MemberHost.World {
    private static final int HEARTBEAT_TICKS = 2;

    final SplittableRandom random;
    final Weather weather;
    final List<Host> hosts = new ArrayList<>();
    final Safety safety;
    final LetterNetwork network;
    final RaftFaults faults;
    final Clients clients;
    final Images images = new Images(this);
    final boolean putsBack;
    int now;

    private final boolean checksManners;
    private final Consumer<Object> trace;

    /** A machine and its luck. Each {@code until} is the first tick at which that trouble is over. */
    static final class Host {
        final MemberHost machine;
        int downUntil;
        int pausedUntil;
        int stalledUntil;
        int syncTicks;

        /** When the sync that is under way ends, and how many writes it covers. */
        int syncEnds;

        int syncingWrites;

        Host(MemberHost machine) {
            this.machine = machine;
        }

        MemberId id() {
            return machine.id();
        }
    }

    /** @param checksManners false to wait for the harm that a bad message does */
    Simulation(long seed, boolean putsBack, boolean checksManners, Consumer<Object> trace) {
        this.checksManners = checksManners;
        this.trace = trace;
        this.putsBack = putsBack;
        random = new SplittableRandom(seed);
        weather = Weather.draw(random);
        // The later members are further incarnations on the founders' nodes.
        List<MemberId> ids = IntStream.range(0, weather.members())
                .mapToObj(i -> new MemberId(1 + i % weather.founders(), i))
                .toList();
        Base founding = Base.founding(ids.subList(0, weather.founders()));
        for (MemberId id : ids) {
            DurableState stored = DurableState.startingAt(founding.voters().contains(id) ? founding : Base.EMPTY);
            Host host = new Host(new MemberHost(id, stored, weather.tuning(), this));
            host.syncTicks = random.nextInt(weather.syncTicks() + 1);
            hosts.add(host);
        }
        safety = new Safety(founding, hosts.stream().map(host -> host.machine).toList());
        network = new LetterNetwork(this);
        faults = new RaftFaults(this);
        clients = new Clients(this);
    }

    /** Runs a storm of faults and work, and then checks that the group recovers. */
    void run() {
        note(weather);
        for (int ticks = random.nextInt(30, 400); ticks > 0; ticks--) {
            faults.strike();
            tick(clients::work);
        }
        new Recovery(this).check();
    }

    /** Each running host ticks, syncs and does some work, and the letters that are due arrive in between. */
    void tick(Consumer<Host> work) {
        now++;
        List<Host> shuffled = new ArrayList<>(hosts);
        Collections.shuffle(shuffled, random);
        for (Host host : shuffled) {
            startIfDue(host);
            if (isRunning(host)) {
                if (putsBack && faults.isStormy()) {
                    images.take(host);
                }
                host.machine.tick();
                if (now % HEARTBEAT_TICKS == 0) {
                    host.machine.tell(RaftLeader::heartbeat);
                }
                work.accept(host);
                fetchCheckpoint(host);
                faults.springAmbush();
            }
            network.deliver();
            if (isRunning(host) && now >= host.stalledUntil) {
                sync(host);
                faults.springAmbush();
            }
        }
    }

    boolean isRunning(Host host) {
        return host.machine.isUp() && now >= host.pausedUntil;
    }

    Host host(MemberId id) {
        return hosts.get((int) id.incarnation());
    }

    boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    void note(Object event) {
        trace.accept(event);
    }

    @Override
    public void sent(MemberHost machine, Letter letter) {
        if (checksManners) {
            Manners.check(machine, letter, weather.tuning());
        }
        network.post(letter);
        faults.watch(host(machine.id()), letter.message());
    }

    @Override
    public void wrote(MemberHost machine, Write write) {
        faults.watch(host(machine.id()), write);
    }

    @Override
    public int inquired(Question question) {
        Host asker = host(question.asker().id());
        for (Host witness : hosts) {
            if (witness != asker) {
                Consumer<Testimony> reply =
                        testimony -> network.carry(witness, asker, testimony, () -> question.answer(testimony));
                long fence = question.inquiry().fence();
                network.carry(
                        asker,
                        witness,
                        question.inquiry(),
                        () -> witness.machine.call(member -> member.testify(fence, List.of(), reply)));
            }
        }
        return hosts.size() - 1;
    }

    @Override
    public void stepped(MemberHost machine) {
        long committed = safety.committed().lastIndex();
        safety.inspect(machine);
        if (safety.committed().lastIndex() > committed) {
            faults.watchCommit(host(machine.id()));
        }
    }

    @Override
    public int random(int bound) {
        return random.nextInt(bound);
    }

    private void startIfDue(Host host) {
        if (!host.machine.isUp() && now >= host.downUntil) {
            if (random.nextBoolean()) {
                host.machine.disk().compact();
            }
            host.syncingWrites = 0;
            host.machine.start();
        }
    }

    private void sync(Host host) {
        if (host.syncingWrites == 0) {
            host.syncingWrites = host.machine.disk().unsyncedWrites();
            host.syncEnds = now + host.syncTicks;
        }
        if (host.syncingWrites > 0 && now >= host.syncEnds) {
            int writes = faults.isStormy() ? 1 + random.nextInt(host.syncingWrites) : host.syncingWrites;
            host.syncingWrites -= writes;
            note(new Synced(host.id(), writes));
            host.machine.sync(writes);
        }
    }

    private record Synced(MemberId member, int writes) {}

    private void fetchCheckpoint(Host host) {
        long wanted = host.machine.wantedCheckpoint();
        if (wanted >= 0) {
            Host source = any(hosts);
            if (isRunning(source) && source.machine.disk().checkpoint().index() >= wanted) {
                copyCheckpoint(source, host);
            }
        }
    }

    void copyCheckpoint(Host source, Host host) {
        note(host.id() + " copies " + source.machine.disk().checkpoint());
        host.machine.save(source.machine.disk().checkpoint());
        host.machine.restore();
    }
}
