package clickledger.simulation;

import clickledger.cluster.net.Duty;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.World;
import java.util.SplittableRandom;

/** Lets a {@link WrongValue} strike once: after it is armed, on the first leader or the first follower that gives it a chance. */
final class Trigger {
    enum Role {
        LEADER,
        FOLLOWER
    }

    final SplittableRandom random;
    private final Role role;
    private World world;
    private SimulatedMember laggard;
    private SimulatedMember victim;
    private boolean victimStartedAgain;
    private long savedIndex;
    private String struckFile;

    Trigger(Role role, long seed) {
        this.role = role;
        random = new SplittableRandom(seed);
    }

    void arm(World running) {
        world = running;
    }

    /** Also for a member that is too far behind to serve. */
    void arm(World running, SimulatedMember behind) {
        arm(running);
        laggard = behind;
    }

    boolean fires(ReplicaContext context) {
        if (world == null || victim != null) {
            return false;
        }
        SimulatedMember member = world.group(context.shard()).on(context.node());
        if (!(member.serving() || member.equals(laggard)) || member.believesItLeads() != (role == Role.LEADER)) {
            return false;
        }
        victim = member;
        member.node().noteWrongState();
        member.node().trace("gets a wrong value in " + context.shard());
        return true;
    }

    /** A file that is written twice before anybody checks it must be wrong the second time too, or nothing is left to find. */
    boolean firesAtEachWrite(ReplicaContext context, String file) {
        if (fires(context)) {
            struckFile = file;
            return true;
        }
        return isVictim(context) && file.equals(struckFile) && isUnnoticed();
    }

    /** A follower that begins to only store gives up its state uncompared. Nothing is left to find then, so the value strikes anew. */
    void armAgainIfDiscarded() {
        if (victim != null && victim.duty() == Duty.STORING && isUnnoticed()) {
            victim = null;
        }
    }

    private boolean isUnnoticed() {
        return !victimStartedAgain
                && victim.node().report().mends().stream()
                        .noneMatch(mend -> mend.shard().equals(victim.shard()));
    }

    /** Null until it has fired. */
    SimulatedMember victim() {
        return victim;
    }

    /** Lets it see the victim's starts and checkpoints. */
    Replica.Factory watching(Replica.Factory replicas) {
        return Interposer.around(Replica.Factory.class, replicas, (method, arguments, call) -> {
            if (method.equals("open") && arguments[0] instanceof ReplicaContext context) {
                victimStartedAgain |= isVictim(context);
                arguments[0] = Interposer.wrap(ReplicaContext.class, context, "save", (checkpoint, save) -> {
                    savedIndex = isVictim(context) ? ((Checkpoint) checkpoint).index() : savedIndex;
                    return save.apply(checkpoint);
                });
            }
            return call.get();
        });
    }

    private boolean isVictim(ReplicaContext context) {
        return victim != null
                && context.node() == victim.node().id()
                && context.shard().equals(victim.shard());
    }

    boolean victimStartedAgain() {
        return victimStartedAgain;
    }

    /** As soon as it has stored the checkpoint that it saved last, or another in its place. */
    void restartVictim() {
        restartVictimFrom(savedIndex);
    }

    private void restartVictimFrom(long index) {
        world.scheduler().after(1, () -> {
            Checkpoint stored = victim.node().running() ? victim.disk().checkpoint() : null;
            if (stored != null && stored.index() >= index) {
                victim.node().crash();
                victim.node().start();
            } else {
                restartVictimFrom(index);
            }
        });
    }

    byte[] flipBit(byte[] bytes) {
        byte[] wrong = bytes.clone();
        wrong[random.nextInt(wrong.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return wrong;
    }
}
