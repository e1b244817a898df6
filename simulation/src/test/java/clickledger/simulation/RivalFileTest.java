package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.HostReport;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.World;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A bit that flips after an archive file was hashed leaves other bytes under the name that the sound writers use too. */
class RivalFileTest {
    private static final String FIRST_FILE = "attempts-click-0-0000000000-";

    private final Trigger trigger = new Trigger(Trigger.Role.LEADER, 0);
    private final Set<FileRef> fetched = new HashSet<>();
    private boolean allMayFetch;

    @Test
    void aWrongFileReplacesNoSoundOneAndItsWriterTellsOfIt() {
        FaultSchedule schedule = new FaultSchedule(
                0,
                Setup.small(16, false, 200),
                real -> (context, checkpoint) ->
                        WrongValue.ARCHIVE_FILE.in(real, trigger).open(fetchingOnceStruck(context), checkpoint));
        World world = schedule.world();
        schedule.clickAds(16);
        // The replicas take turns to write, as long as no copy succeeds.
        world.scheduler().runFor(10_000);
        assertThat(world.group(ShardId.click(0)).members())
                .allMatch(
                        member -> member.disk().files().list().stream().anyMatch(name -> name.startsWith(FIRST_FILE)));

        trigger.arm(world);
        world.scheduler().runFor(10_000);

        assertThat(fetched)
                .filteredOn(file -> file.name().startsWith(FIRST_FILE))
                .hasSize(1);
        assertThat(trigger.victim().node().report().mends())
                .map(HostReport.Mended::kind)
                .contains(Derived.ARCHIVE_FILE.label());
        allMayFetch = true;
        schedule.auditEnd(schedule.sealAll());
    }

    private ReplicaContext fetchingOnceStruck(ReplicaContext context) {
        return Interposer.around(ReplicaContext.class, context, (method, arguments, call) -> {
            if (method.equals("fetch")) {
                if (trigger.victim() != null) {
                    fetched.add((FileRef) arguments[1]);
                }
                // The segment can't be listed without the victim, so that must meet a sound file of its own file's
                // name.
                if (!allMayFetch
                        && (trigger.victim() == null || trigger.victim().node().id() != context.node())) {
                    return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "no copying"));
                }
            }
            return call.get();
        });
    }
}
