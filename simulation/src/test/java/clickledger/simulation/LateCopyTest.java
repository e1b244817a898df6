package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.archive.CheckSegment;
import clickledger.core.clicks.archive.CopySegment;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The copies of a leader's wrong archive file are so slow that another voter's file of that name is listed first. */
class LateCopyTest {
    private static final ShardId CLICKS = ShardId.click(0);

    private final Trigger trigger = new Trigger(Trigger.Role.LEADER, 0);
    private final List<Runnable> slowCopies = new ArrayList<>();
    private final List<FileRef> wrong = new ArrayList<>();
    private boolean isChecked;
    private boolean requestsAreSlow;

    @Test
    void aLateCopyOfAWrongFileReplacesNoCheckedOne() {
        releaseCopiesAfterTheCheck(200);
    }

    @Test
    void norDoesOneThatStartsBetweenTheCheckAndTheListing() {
        requestsAreSlow = true;
        releaseCopiesAfterTheCheck(0);
    }

    private void releaseCopiesAfterTheCheck(long delayMs) {
        FaultSchedule schedule = new FaultSchedule(
                0,
                Setup.small(16, false, 200),
                real -> (context, checkpoint) -> takingNoCopyIfWrong(
                        context, WrongValue.ARCHIVE_FILE.in(real, trigger).open(slow(context), checkpoint)));
        World world = schedule.world();
        world.scheduler().runFor(5000);
        trigger.arm(world);
        schedule.clickAds(20);
        assertThat(world.scheduler().runUntil(() -> isChecked, 15_000)).isTrue();
        world.scheduler().runFor(delayMs);
        assertThat(slowCopies).hasSize(2);
        List<SimulatedMember> sound = world.group(CLICKS).members().stream()
                .filter(member -> !member.equals(trigger.victim()))
                .toList();
        slowCopies.forEach(Runnable::run);

        assertThat(world.scheduler()
                        .runUntil(
                                () -> sound.stream()
                                        .anyMatch(each -> each.disk().has(wrong.getFirst())),
                                5000))
                .as("a sound replica has the wrong file")
                .isFalse();
    }

    private Replica takingNoCopyIfWrong(ReplicaContext context, Replica real) {
        return Interposer.wrap(Replica.class, real, "handle", (request, handle) -> {
            isChecked |= request instanceof CheckSegment;
            if (requestsAreSlow && request instanceof CopySegment copy && isVictim(copy.fromNode())) {
                return heldBack(context, copy.segment().attempts().ref(), () -> handle.apply(request));
            }
            return request instanceof CopySegment && isVictim(context.node())
                    ? new CompletableFuture<>()
                    : handle.apply(request);
        });
    }

    private ReplicaContext slow(ReplicaContext context) {
        return Interposer.around(ReplicaContext.class, context, (method, arguments, call) -> {
            if (!method.equals("fetch") || !context.shard().equals(CLICKS)) {
                return call.get();
            }
            if (isVictim(context.node())) {
                return new CompletableFuture<>();
            }
            if (!isVictim((int) arguments[0]) || slowCopies.size() == 2) {
                return call.get();
            }
            return heldBack(context, (FileRef) arguments[1], call);
        });
    }

    private CompletableFuture<?> heldBack(ReplicaContext context, FileRef file, Supplier<Object> copy) {
        wrong.add(file);
        CompletableFuture<Void> released = new CompletableFuture<>();
        slowCopies.add(() -> context.loop().execute(() -> released.complete(null)));
        return released.thenCompose(_ -> (CompletableFuture<?>) copy.get());
    }

    private boolean isVictim(int node) {
        return trigger.victim() != null && trigger.victim().node().id() == node;
    }
}
