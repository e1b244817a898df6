package clickledger.storage.clicks;

import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.core.model.ItemStatus.DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.Attempt;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Retries of ids that only files hold, while the disk is stalled. */
class OldRetriesTest {
    private final LoneShard shard = LoneShard.onManualClock();

    @BeforeEach
    void fileOneSegmentAndStall() {
        shard.call(LoneShard.request(attempts("old", 1000)));
        shard.settle();
        shard.restart();
        shard.loop().holdBackground(true);
    }

    @Test
    void otherRequestsPassOneThatWaitsHoweverLong() {
        List<Attempt> mixed = List.of(attempt("a"), attempt("old-1"), attempt("a"), attempt("b"));
        CompletableFuture<Stored> waiting = shard.send(LoneShard.request(mixed));
        shard.loop().run(3000);
        assertThat(shard.store(attempt("b"))).containsExactly(ACCEPTED);
        assertThat(waiting).isNotDone();

        shard.loop().holdBackground(false);
        assertThat(LoneShard.statuses(shard.await(waiting))).containsExactly(ACCEPTED, DUPLICATE, DUPLICATE, DUPLICATE);
        assertThat(shard.netClicks()).isEqualTo(1002);
    }

    @Test
    void theLoopMakesAFewReadsOnlyOnceTheyProveQuick() {
        CompletableFuture<Stored> slow = shard.send(LoneShard.request(attempts("old", 1)));
        shard.loop().run(100);
        shard.loop().holdBackground(false);
        shard.await(slow);
        shard.loop().holdBackground(true);
        CompletableFuture<Stored> quick = shard.send(LoneShard.request(List.of(attempt("old-2"))));
        shard.loop().run(100);
        assertThat(quick).isNotDone();

        shard.loop().holdBackground(false);
        shard.store(attempt("old-3"));
        shard.loop().holdBackground(true);
        CompletableFuture<Stored> many = shard.send(LoneShard.request(attempts("old", 500)));
        assertThat(shard.store(attempt("old-4"))).containsExactly(DUPLICATE);
        assertThat(many).isNotDone();
    }

    @Test
    void aFloodIsRefusedInTimeAndLeavesThreadsToOthers() {
        CompletableFuture<Stored> begun = shard.send(LoneShard.request(attempts("old", 1000)));
        CompletableFuture<Stored> behind = shard.send(LoneShard.request(attempts("old", 1000)));
        CompletableFuture<Stored> few = shard.send(LoneShard.request(attempts("old", 2)));
        shard.loop().run(1500);
        shard.loop().holdBackground(false);

        assertThat(LoneShard.statuses(shard.await(begun))).containsOnly(DUPLICATE);
        assertThat(LoneShard.statuses(shard.await(few))).containsOnly(DUPLICATE);
        assertThat(Refusal.of(behind.exceptionNow()).code()).isEqualTo(Refusal.Code.OVERLOADED);
    }

    @Test
    void whatWaitsIsBoundedAndADeposedLeaderDropsIt() {
        var flood = LoneShard.request(attempts("old", 50_000));
        List<CompletableFuture<Stored>> answers = new ArrayList<>();
        do {
            answers.add(shard.send(flood));
            assertThat((long) answers.size() * flood.rows().length).isLessThan(20 << 20);
        } while (!answers.getLast().isDone());
        assertThat(Refusal.of(answers.removeLast().exceptionNow()).code()).isEqualTo(Refusal.Code.OVERLOADED);
        assertThat(shard.store(attempt("a"))).containsExactly(ACCEPTED);

        shard.lead(false);
        assertThat(answers)
                .extracting(answer -> Refusal.of(answer.exceptionNow()).code())
                .containsOnly(Refusal.Code.NOT_LEADER);
        shard.lead(true);
        shard.loop().holdBackground(false);
        assertThat(shard.netClicks()).isEqualTo(1001);
    }

    private static List<Attempt> attempts(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> attempt(prefix + "-" + i))
                .toList();
    }

    private static Attempt attempt(String id) {
        return new Attempt(id, 1, 2, LoneShard.START_MS, 3, null);
    }
}
