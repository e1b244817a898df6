package clickledger.storage.clicks;

import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.SampleRows.click;
import static clickledger.storage.clicks.SampleRows.voidOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.verdicts.Rejudged;
import clickledger.core.io.Header;
import clickledger.core.io.Wire;
import clickledger.core.mending.StoreHistories;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Refusal;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** The first of two click shards meets ids of the second. */
class ForeignIdsTest {
    private static final String OWN = idOf(0, number -> "c" + number);
    private static final String FOREIGN = idOf(1, number -> "c" + number);
    private static final String OWN_UUID = idOf(0, number -> new UUID(7, number).toString());
    private static final String FOREIGN_UUID = idOf(1, number -> new UUID(7, number).toString());

    static final List<Consumer<LoneShard>> MIXED_WRITES = List.of(
            shard -> shard.store(click(OWN, START_MS), click(FOREIGN, START_MS)),
            shard -> shard.store(click(FOREIGN_UUID, START_MS), click(OWN_UUID, START_MS)),
            shard -> shard.store(voidOf("v1", OWN, START_MS), voidOf("v2", FOREIGN, START_MS)));

    private final LoneShard ownerOfAll = LoneShard.onManualClock();
    private final LoneShard shard = new LoneShard(new ClusterSpec(
            "test", START_MS, true, ownerOfAll.spec().calendar(), "USD", 2, 2, 2, ClusterSpec.Salting.HOT, 42, 1000));

    @ParameterizedTest
    @FieldSource("MIXED_WRITES")
    void theLeaderRefusesTheRequestAndStoresTheOneBesideIt(Consumer<LoneShard> write) {
        var beside = shard.send(LoneShard.request(List.of(click(OWN, START_MS))));
        int entries = shard.log.size();

        assertRefused(() -> write.accept(shard));

        assertThat(shard.log).hasSize(entries);
        assertThat(LoneShard.statuses(shard.await(beside))).containsExactly(ItemStatus.ACCEPTED);
        assertThat(shard.netClicks()).isEqualTo(1);
    }

    @ParameterizedTest
    @FieldSource("MIXED_WRITES")
    void anEntryThatWasCutForAWiderRangeStoresNothingAlsoInAReplay(Consumer<LoneShard> write) {
        write.accept(ownerOfAll);

        ownerOfAll.log.forEach(shard::apply);

        assertThat(shard.store(click(OWN, START_MS), click(OWN_UUID, START_MS)))
                .containsExactly(ItemStatus.ACCEPTED, ItemStatus.ACCEPTED);
        assertThat(shard.netClicks()).isEqualTo(2);
        var counters = shard.status().counters();
        assertThat(counters.attempts()).isEqualTo(2);
        assertThat(counters.verdicts()).isZero();
        shard.rebuild();
        assertThat(shard.status().counters()).isEqualTo(counters);
    }

    @Test
    void theSendersOfSuchAnEntryAreToldToTryAgain() {
        ownerOfAll.store(click(FOREIGN, START_MS));
        shard.proposalResult = CompletableFuture.completedFuture(shard.apply(ownerOfAll.log.getLast()));

        assertRefused(() -> shard.store(click(OWN, START_MS)));

        shard.proposalResult = null;
        assertThat(shard.store(click(OWN, START_MS))).containsExactly(ItemStatus.ACCEPTED);
    }

    @Test
    void aMendLeavesTheHistoryOfAForeignIdAlone() {
        record Histories(long position, List<Rejudged> histories) {}
        byte[] mend = Wire.pack(new Histories(0, List.of(new Rejudged(FOREIGN, new byte[0], true))));

        Object outcome = shard.apply(new Header("click.log.histories", 1)
                .start(mend.length)
                .put(mend)
                .array());

        assertThat(((StoreHistories.Logged) outcome).outdated()).containsExactly(FOREIGN);
    }

    private static void assertRefused(ThrowingCallable write) {
        assertThatThrownBy(write)
                .hasMessage("click-0 stored nothing of a write that holds another shard's click id")
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(Refusal.Code.UNAVAILABLE));
    }

    private static String idOf(int shard, IntFunction<String> numbered) {
        return IntStream.range(0, 100)
                .mapToObj(numbered)
                .filter(id -> ShardMap.initial(2, 2).clickShardOf(id).index() == shard)
                .findFirst()
                .orElseThrow();
    }
}
