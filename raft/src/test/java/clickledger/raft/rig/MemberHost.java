package clickledger.raft.rig;

import clickledger.raft.Base;
import clickledger.raft.DurableState;
import clickledger.raft.Inquiry;
import clickledger.raft.Log;
import clickledger.raft.MemberEffects;
import clickledger.raft.MemberId;
import clickledger.raft.Message;
import clickledger.raft.Raft;
import clickledger.raft.RaftLeader;
import clickledger.raft.Tuning;
import clickledger.raft.Write;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The least host that a member needs. It does nothing unless it is told to, and nothing while it is down. */
public final class MemberHost {
    /** What lies outside a machine, and watches it. */
    public interface World {
        void sent(MemberHost machine, Letter letter);

        void wrote(MemberHost machine, Write write);

        /** Sends a copy to each other machine, and gives their number. */
        default int inquired(Question question) {
            throw new AssertionError(question.asker() + " has no reason for doubt");
        }

        /** Follows each call of the member. */
        void stepped(MemberHost machine);

        int random(int bound);
    }

    private final MemberId id;
    private final Tuning tuning;
    private final World world;
    private final MemberDisk disk;
    private Raft raft;
    private RaftLeader latestLead;
    private long wantedCheckpoint = -1;
    private long run;

    public MemberHost(MemberId id, DurableState stored, Tuning tuning, World world) {
        this.id = id;
        this.tuning = tuning;
        this.world = world;
        disk = new MemberDisk(stored);
    }

    public MemberId id() {
        return id;
    }

    public MemberDisk disk() {
        return disk;
    }

    public Raft raft() {
        return raft;
    }

    public Log log() {
        return raft.log();
    }

    public boolean isUp() {
        return raft != null;
    }

    public boolean leads() {
        return isUp() && raft.leader() != null;
    }

    /** The index that it has asked a checkpoint to reach, or -1. */
    public long wantedCheckpoint() {
        return wantedCheckpoint;
    }

    public void start() {
        run += disk.hasBootMark() ? 0 : 1;
        raft = new Raft(id, disk.stored(), disk.hasBootMark(), tuning, new Wiring());
        restore();
    }

    /** Loses all unsynced writes. */
    public void crash() {
        crash(0, -1);
    }

    /** See {@link MemberDisk#losePower}. */
    public void crash(int keptWrites, int tornEntries) {
        disk.losePower(keptWrites, tornEntries);
        raft = null;
        latestLead = null;
        wantedCheckpoint = -1;
    }

    public void tick() {
        call(Raft::tick);
    }

    public void receive(Letter letter) {
        call(member -> member.receive(letter.from(), letter.run(), letter.message()));
    }

    public void sync() {
        sync(disk.unsyncedWrites());
    }

    public void sync(int writes) {
        if (writes > 0) {
            call(member -> member.synced(disk.sync(writes)));
        }
    }

    /** Puts a checkpoint on the disk, of which the member knows nothing until {@link #restore} or its next start. */
    public void save(Base checkpoint) {
        disk.save(checkpoint);
        wantedCheckpoint = -1;
    }

    public void restore() {
        call(member -> member.restore(disk.checkpoint()));
    }

    /** Saves a checkpoint at a committed entry, and forgets the log up to it. */
    public void trim(long index) {
        disk.save(log().baseAt(index));
        call(member -> member.trim(index));
    }

    /** Asks something of its latest leadership, even if that has ended, as a host that has not looked yet would. */
    public boolean ask(Predicate<RaftLeader> request) {
        if (latestLead == null) {
            return false;
        }
        boolean accepted = request.test(latestLead);
        stepped();
        return accepted;
    }

    public void tell(Consumer<RaftLeader> order) {
        ask(leader -> {
            order.accept(leader);
            return true;
        });
    }

    public void call(Consumer<Raft> call) {
        if (isUp()) {
            call.accept(raft);
            stepped();
        }
    }

    private void stepped() {
        if (leads()) {
            latestLead = raft.leader();
        }
        world.stepped(this);
    }

    @Override
    public String toString() {
        return id.toString();
    }

    private final class Wiring implements MemberEffects {
        @Override
        public void send(MemberId to, Message message) {
            world.sent(MemberHost.this, new Letter(id, to, message, run));
        }

        @Override
        public int inquire(Inquiry inquiry) {
            return world.inquired(new Question(MemberHost.this, raft, inquiry));
        }

        @Override
        public void write(Write write) {
            disk.write(write);
            world.wrote(MemberHost.this, write);
        }

        @Override
        public void fetchCheckpoint(long index) {
            wantedCheckpoint = index;
        }

        @Override
        public int random(int bound) {
            return world.random(bound);
        }
    }
}
