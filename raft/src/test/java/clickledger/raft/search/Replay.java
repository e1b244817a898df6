package clickledger.raft.search;

import static clickledger.raft.rig.Safety.require;

import clickledger.raft.Base;
import clickledger.raft.DurableState;
import clickledger.raft.Entry;
import clickledger.raft.Log;
import clickledger.raft.MemberId;
import clickledger.raft.Raft;
import clickledger.raft.Tuning;
import clickledger.raft.Write;
import clickledger.raft.rig.Letter;
import clickledger.raft.rig.MemberHost;
import clickledger.raft.rig.TextCommand;
import clickledger.raft.search.MemberEvent.Chance;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;

/** One real member, which is brought into a state by the events that first led to it. */
final class Replay implements MemberHost.World {
    /** Timers take one tick, nobody is loyal, and a leader steps down only when it is told to. */
    private static final Tuning TUNING = new Tuning(1, 0, 0, Integer.MAX_VALUE, 1, Log.ENTRY_BYTES, 1 << 20);

    final MemberHost machine;

    /** What the latest event left behind. */
    final List<MemberEvent> traces = new ArrayList<>();

    private final Bounds bounds;
    private long writes;
    private int reads;

    Replay(Bounds bounds, MemberId id) {
        this.bounds = bounds;
        Base founding = Base.founding(Bounds.ids(bounds.voters().getFirst()));
        machine = new MemberHost(
                id, DurableState.startingAt(founding.voters().contains(id) ? founding : Base.EMPTY), TUNING, this);
        machine.start();
    }

    /** Says whether the member is still within the bounds. */
    boolean apply(MemberEvent event) {
        traces.clear();
        switch (event) {
            case Chance chance -> take(chance);
            case MemberEvent.Sent(Letter letter) -> machine.receive(letter);
            case MemberEvent.Transfer(MemberId heir) -> machine.ask(leader -> leader.transfer(heir));
            case MemberEvent.Read(long floor) -> read(floor);
            case MemberEvent.Saved(Base checkpoint) -> {
                machine.save(checkpoint);
                machine.restore();
            }
            case MemberEvent.Led _, MemberEvent.Committed _ -> throw new IllegalArgumentException(event.toString());
        }
        while (!isAmong(bounds.slow()) && machine.disk().unsyncedWrites() > 0) {
            machine.sync();
        }
        return machine.raft().term() <= bounds.terms() && machine.disk().unsyncedWrites() <= Bounds.UNSYNCED_WRITES;
    }

    UUID fingerprint() {
        return Fingerprint.of(List.of(machine, reads), writes - machine.disk().unsyncedWrites());
    }

    private void take(Chance chance) {
        switch (chance) {
            case TIME_OUT -> timeOut();
            case PROBE -> {
                if (machine.leads()) {
                    machine.tick();
                }
            }
            case SYNC -> machine.sync(Math.min(1, machine.disk().unsyncedWrites()));
            case CRASH -> crash(-1);
            case CRASH_AFTER_TRUNCATING -> crash(0);
            case PROPOSE ->
                machine.ask(leader -> commands() < bounds.commands() && leader.propose(new TextCommand("x", 0)));
            case CHANGE_VOTERS -> changeVoters();
            case TRIM -> {
                machine.trim(machine.log().commitIndex());
                traces.add(new MemberEvent.Saved(machine.disk().checkpoint()));
            }
        }
    }

    /** In the last term only its candidates do, which may still win it. */
    private void timeOut() {
        long term = machine.raft().term();
        boolean stands =
                !machine.leads() && machine.id().equals(machine.disk().ballot().vote());
        if ((isAmong(bounds.candidates()) || (term == 0 && isAmong("A"))) && (term < bounds.terms() || stands)) {
            if (machine.leads()) {
                machine.call(Raft::stepDown);
            }
            machine.tick();
        }
    }

    private void crash(int tornEntries) {
        if (isAmong(bounds.crashing())) {
            machine.crash(0, tornEntries);
            writes = 0;
            machine.start();
        }
    }

    private void changeVoters() {
        List<List<MemberId>> lists = bounds.voters().stream().map(Bounds::ids).toList();
        int next = lists.indexOf(machine.log().voters().current()) + 1;
        if (next < lists.size()) {
            machine.ask(leader -> leader.changeVoters(lists.get(next)));
        }
    }

    private void read(long floor) {
        if (reads < bounds.reads()
                && machine.ask(leader ->
                        leader.read(index -> require(index >= floor, "a read misses a committed entry", floor)))) {
            reads++;
        }
    }

    /** A trimmed entry may have been one. */
    private long commands() {
        Log log = machine.log();
        return Math.max(0, log.baseIndex())
                + LongStream.rangeClosed(log.baseIndex() + 1, log.lastIndex())
                        .filter(index -> log.entry(index) instanceof Entry.Command)
                        .count();
    }

    private boolean isAmong(String letters) {
        return Bounds.ids(letters).contains(machine.id());
    }

    @Override
    public void sent(MemberHost sender, Letter letter) {
        traces.add(new MemberEvent.Sent(letter));
    }

    @Override
    public void wrote(MemberHost writer, Write write) {
        writes++;
    }

    @Override
    public void stepped(MemberHost member) {
        if (member.leads()) {
            traces.add(new MemberEvent.Led(member.raft().term(), member.id()));
        }
        Log log = member.log();
        for (long index = log.baseIndex() + 1; index <= log.commitIndex(); index++) {
            traces.add(new MemberEvent.Committed(index, log.entry(index)));
        }
    }

    @Override
    public int random(int bound) {
        return 0;
    }
}
