package clickledger.simulation;

import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/** A few seeds of each kind of schedule, for the README's command. Each kind's own test runs many more. */
@Tag("fast")
class SampleTest {
    private static final int SEEDS = 4;

    @TestFactory
    Stream<DynamicTest> aFewSeedsOfEachScheduleKeepEveryInvariant() {
        LostDisksSchedule.Change[] changes = LostDisksSchedule.Change.values();
        return Stream.of(
                sample("faults", seed -> new FaultSchedule(seed).run()),
                sample(
                        "backfills",
                        seed -> new FaultSchedule(seed).withBackfills().run()),
                sample("regions", RegionsTest::runWithFaults),
                sample("entries in flight", InFlightTest::run),
                sample("budgets", seed -> new FaultSchedule(seed).withBudgets().run()),
                sample("growth", seed -> GrowthTest.run(seed, UnaryOperator.identity())),
                sample("bad links", seed -> new BadLinkSchedule(seed).run()),
                sample("consensus", seed -> new ConsensusSchedule(seed).run()),
                sample("identity", seed -> new IdentitySchedule(seed).run()),
                sample("membership", seed -> new MembershipSchedule(seed).run()),
                sample("healing", seed -> new HealingSchedule(seed, 3 * (int) seed).run()),
                sample("lost disks", seed -> new LostDisksSchedule(seed, changes[(int) seed % changes.length]).run()),
                sample("forks", seed -> new ForkSchedule(seed).putBackMachine()),
                sample("put-backs", seed -> new PutBackSchedule(seed, 3).awaitTheWitnesses()),
                sample("torn logs", seed -> new LogRecoveryTest.Run(seed).play()),
                sample("restores", seed -> new RestoreTest.Run(seed, false).run()),
                sample("backups", seed -> new BucketBackupTest.Run(seed).run()),
                sample("offloading", OffloadSimulationTest::runWithFaults),
                sample("new replicas", RecentDaysFirstTest::runWithFaults),
                sample("tokens", seed -> new TokensTest.Run(seed).run()),
                sample("fraud rules", seed -> new FraudRulesTest.Run(seed).run(false)),
                sample("wrong decisions", seed -> new WrongDecisionTest.Run((int) seed).run()),
                sample("spend", SpendUnderFaultsTest::run));
    }

    private static DynamicTest sample(String kind, LongConsumer schedule) {
        return DynamicTest.dynamicTest(
                kind,
                () -> Runs.all(
                        LongStream.rangeClosed(1, SEEDS).boxed().toList(), seed -> kind + ", seed " + seed, seed -> {
                            schedule.accept(seed);
                            return seed;
                        }));
    }
}
