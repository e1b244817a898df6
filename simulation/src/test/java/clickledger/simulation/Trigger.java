package clickledger.simulation;

import clickledger.core.replica.ReplicaContext;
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

    void restartVictim() {
        world.scheduler().after(0, () -> {
            victim.node().crash();
            victim.node().start();
        });
    }

    byte[] flipBit(byte[] bytes) {
        byte[] wrong = bytes.clone();
        wrong[random.nextInt(wrong.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return wrong;
    }
}
