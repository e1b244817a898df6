package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.HostReport;
import clickledger.core.replica.Derived;
import clickledger.core.sealing.Recounting;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's recount misses rows every time, as with a wrong index whose checksums hold. The others overrule it. */
class WrongRecountTest {
    /** Node 1 is asked first, and node 2 for the second opinion. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void everyDaySealsRightThoughTheLedgerNeedsCorrectionsToo(int wrongNode) {
        FaultSchedule schedule = new FaultSchedule(wrongNode, Setup.small(16, true, 200), real -> real);
        World world = schedule.world();
        ModelRecount right = new ModelRecount(world, new ArchiveRows());
        Set<Integer> toldToForget = new HashSet<>();
        world.serveNodeRequests((node, request) -> {
            if (request instanceof Recounting.Forget) {
                toldToForget.add(node);
            }
            return right.answer(node, request).thenApply(answer -> node == wrongNode ? withoutRows(answer) : answer);
        });
        for (int step = 0; step < 10; step++) {
            schedule.sendThenSkip(20, 6 * 3_600_000);
        }

        schedule.auditEnd(schedule.sealAll());

        assertThat(world.nodes())
                .flatMap(node -> node.report().mends())
                .map(HostReport.Mended::kind)
                .contains(Derived.RECOUNT.label(), Derived.COUNTS.label());
        assertThat(toldToForget).containsExactly(wrongNode);
    }

    /** As with a bug in the Java that all nodes share, which no second opinion would find. */
    @Test
    void quickRecountsThatAreAllWrongSealNothingAndAdjustNothing() {
        FaultSchedule schedule = new FaultSchedule(3, Setup.small(16, true, 200), real -> real);
        ModelRecount right = new ModelRecount(schedule.world(), new ArchiveRows());
        schedule.world()
                .serveNodeRequests((node, request) -> right.answer(node, request)
                        .thenApply(answer -> request instanceof Recounting.Recount recount && recount.quick()
                                ? withoutRows(answer)
                                : answer));
        for (int step = 0; step < 10; step++) {
            schedule.sendThenSkip(20, 6 * 3_600_000);
        }

        schedule.auditEnd(schedule.sealAll());

        assertThat(schedule.world().nodes())
                .flatMap(node -> node.report().mends())
                .map(HostReport.Mended::kind)
                .contains(Derived.RECOUNT.label());
    }

    /** Otherwise one wrong index, which both recounts had borrowed, could overrule the ledger. */
    @Test
    void onlyASecondOpinionIsToldToBorrowNoIndex() {
        FaultSchedule schedule = new FaultSchedule(1, Setup.small(16, true, 200), real -> real);
        ModelRecount right = new ModelRecount(schedule.world(), new ArchiveRows());
        Map<List<Object>, List<Boolean>> asked = new HashMap<>();
        schedule.world().serveNodeRequests((node, request) -> {
            if (request instanceof Recounting.Recount recount) {
                asked.computeIfAbsent(List.of(recount.shard(), recount.period()), _ -> new ArrayList<>())
                        .add(recount.ownIndexes());
            }
            return right.answer(node, request);
        });
        for (int step = 0; step < 10; step++) {
            schedule.sendThenSkip(20, 6 * 3_600_000);
        }

        schedule.auditEnd(schedule.sealAll());

        assertThat(asked.values()).noneMatch(List::getFirst).anyMatch(each -> each.contains(true));
    }

    private static Object withoutRows(Object answer) {
        return switch (answer) {
            case Recounting.Progress(Recounting.Result result) ->
                new Recounting.Progress(
                        new Recounting.Result(List.of(), result.priorPeriods(), 0, 0, 0, 0, result.archive(), null));
            case Recounting.Buckets _ -> new Recounting.Buckets(List.of());
            case Recounting.Windows _ -> new Recounting.Windows(List.of());
            default -> answer;
        };
    }
}
