package clickledger.raft.simulation;

import clickledger.raft.MemberId;
import clickledger.raft.rig.MemberDisk;
import clickledger.raft.simulation.Simulation.Host;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reboots machines that have crashed, some from an earlier image. The next one forgets only once the last is proven. */
final class Images {
    private final Simulation world;
    private final Map<MemberId, List<MemberDisk.Image>> taken = new HashMap<>();
    private Host forgetful;

    Images(Simulation world) {
        this.world = world;
    }

    boolean haveBeenUsed() {
        return forgetful != null;
    }

    void take(Host host) {
        List<MemberDisk.Image> own = taken.computeIfAbsent(host.id(), _ -> new ArrayList<>());
        MemberDisk.Image image = host.machine.disk().image();
        if (own.isEmpty() || !own.getLast().equals(image)) {
            own.add(image);
        }
    }

    /** A lone voter has nobody to prove it, so it is never put back. */
    void afterCrash(Host host) {
        MemberDisk disk = host.machine.disk();
        boolean mayForget = world.weather.founders() > 1
                && (forgetful == null
                        || forgetful == host
                        || forgetful.machine.disk().hasBootMark());
        if (mayForget && world.chance(0.7)) {
            take(host);
            List<MemberDisk.Image> own = taken.get(host.id()).reversed();
            MemberDisk.Image old = own.get(world.random.nextInt(Math.min(own.size(), world.any(List.of(2, 4, 1000)))));
            world.note(host.id() + " is put back to " + old.ballot() + " and entry "
                    + old.log().lastIndex());
            disk.bootFrom(old);
            forgetful = host;
        } else if (world.chance(0.3)) {
            world.note(host.id() + " reboots");
            disk.bootFrom(disk.image());
        }
    }
}
