package clickledger.simulation;

import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.Member;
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
    private Member victim;
    private boolean victimStartedAgain;
    private long savedIndex;

    Trigger(Role role, long seed) {
        this.role = role;
        random = new SplittableRandom(seed);
    }

    void arm(World running) {
        world = running;
    }

    boolean fires(ReplicaContext context) {
        if (world == null || victim != null) {
            return false;
        }
        Member member = world.group(context.shard()).on(context.node());
        if (!member.serving() || member.believesItLeads() != (role == Role.LEADER)) {
            return false;
        }
        victim = member;
        member.node().noteWrongState();
        member.node().trace("gets a wrong value in " + context.shard());
        return true;
    }

    /** Null until it has fired. */
    Member victim() {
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
