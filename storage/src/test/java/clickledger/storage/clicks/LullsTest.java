package clickledger.storage.clicks;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShard;
import clickledger.core.io.Header;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.ids.SegmentedIdIndex;
import clickledger.storage.verdicts.RunVerdictStore;
import clickledger.storage.verdicts.StoreShape;
import clickledger.testkit.BorderTraffic;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A leader whose every run of histories is large, so that it logs what it finds in them. */
@Tag("slow")
class LullsTest {
    private static final long HOUR_MS = 3_600_000;

    private long nowMs = LoneShard.START_MS;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 8));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void theyChangeNoAnswerAndNoHistory(int seed) {
        Random random = new Random(seed);
        ClusterSpec spec = LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 4 + random.nextInt(30));
        LoneShard shard = withLargeRuns(spec);
        LoneShard plain = new LoneShard(spec);
        BorderTraffic traffic = new BorderTraffic(random, spec.calendar(), 5 + random.nextInt(40));

        for (int step = 0; step < 300; step++) {
            int count = 1 + random.nextInt(4);
            switch (random.nextInt(4)) {
                case 0 -> {
                    nowMs = traffic.nextTimeMs(nowMs);
                    shard.advanceTo(nowMs);
                    plain.advanceTo(nowMs);
                }
                case 1 -> {
                    Attempt[] attempts = Stream.generate(() -> traffic.attempt(nowMs))
                            .limit(count)
                            .toArray(Attempt[]::new);
                    assertThat(shard.store(attempts)).isEqualTo(plain.store(attempts));
                }
                default -> {
                    FraudVerdict[] verdicts =
                            Stream.generate(traffic::verdict).limit(count).toArray(FraudVerdict[]::new);
                    assertThat(shard.store(verdicts)).isEqualTo(plain.store(verdicts));
                }
            }
        }
        shard.settle();
        plain.settle();

        assertThat(shard.log).anyMatch(LullsTest::isOfVersion5);
        assertThat(shard.netClicks()).isEqualTo(plain.netClicks());
        assertThat(shard.digests()).isEqualTo(plain.digests());
    }

    /** The old runs are unreadable for it, so any read of them would fail. */
    @Test
    void aFollowerAppliesANewIdsVoidWithNoReadOfOldRuns() {
        LoneShard leader = aged();
        LoneShard follower = withLargeRuns(leader.spec());
        follower.lead(false);
        leader.log.forEach(follower::apply);
        follower.settle();
        int applied = leader.log.size();
        assertThat(leader.store(voidOf("new"))).containsExactly(ItemStatus.PENDING);
        List<String> runs = follower.files().listWorkingFiles("histories-");
        assertThat(runs).isNotEmpty();
        runs.forEach(follower.files()::delete);

        leader.log.stream().skip(applied).forEach(follower::apply);

        assertThat(leader.log.stream().skip(applied)).anyMatch(LullsTest::isOfVersion5);
    }

    @Test
    void noneIsLoggedUntilTheUpgradeIsFinished() {
        LoneShard shard = aged();
        int before = shard.log.size();
        shard.formatVersion = 4;

        assertThat(shard.store(voidOf("c0"), voidOf("new"))).containsExactly(ItemStatus.UNMATCHED, ItemStatus.PENDING);

        assertThat(shard.log.stream().skip(before)).isNotEmpty().noneMatch(LullsTest::isOfVersion5);
    }

    private LoneShard aged() {
        LoneShard shard = withLargeRuns(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 1000));
        for (int hour = 0; hour < 3; hour++) {
            shard.store(voidOf("c" + hour));
            nowMs += HOUR_MS;
            shard.advanceTo(nowMs);
            shard.settle();
        }
        return shard;
    }

    private static FraudVerdict voidOf(String clickId) {
        return new FraudVerdict(
                "v", clickId, FraudVerdict.Action.VOID, null, null, "analyst", null, null, ClickRules.VERSION);
    }

    /** These tests' requests have no tickets, so only lulls need that. */
    private static boolean isOfVersion5(byte[] entry) {
        return Header.read(entry, 0).equals(new Header("click.log.writes", 5));
    }

    private static LoneShard withLargeRuns(ClusterSpec spec) {
        return new LoneShard(
                spec,
                ClickShard.factory(
                        SegmentedIdIndex.factory(64 << 20, 8 << 20),
                        RunVerdictStore.factory(new StoreShape(0, 1, 12)),
                        new ParquetArchive()));
    }
}
