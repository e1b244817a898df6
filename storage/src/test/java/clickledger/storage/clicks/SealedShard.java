package clickledger.storage.clicks;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.mending.AfterCheck;
import clickledger.core.mending.Judged;
import clickledger.core.mending.StoreHistories;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.testkit.ModelDigests;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Stores rows in a {@link LoneShard}, and seals their periods with the model in place of the recount. */
final class SealedShard {
    private record Row(Object item, long stampMs) {}

    /** The ids whose histories the checks have had replaced. */
    final List<String> replaced = new ArrayList<>();

    /** Then no digest agrees, and so every id with a recent verdict is judged again. */
    boolean recountErrs;

    private final LoneShard shard;
    private final List<Row> rows = new ArrayList<>();
    private long nowMs = LoneShard.START_MS;
    private int sealedThrough;

    SealedShard(LoneShard shard) {
        this.shard = shard;
    }

    long nowMs() {
        return nowMs;
    }

    int rows() {
        return rows.size();
    }

    ItemStatus store(Object item) {
        rows.add(new Row(item, nowMs));
        return (item instanceof Attempt attempt ? shard.store(attempt) : shard.store((FraudVerdict) item)).getFirst();
    }

    void advanceTo(long timeMs) {
        nowMs = timeMs;
        shard.advanceTo(timeMs);
    }

    /** Seals all that is past its cut, and waits until the shard has checked it. */
    void check() {
        shard.leaders = this::answer;
        sealedThrough = shard.spec().calendar().firstUncutPeriod(nowMs) - 1;
        for (int tries = 0;
                shard.send(new AfterCheck<>(sealedThrough, new ReadClickStatus()))
                        .isCompletedExceptionally();
                tries++) {
            assertThat(tries).as("waited for the check").isLessThan(1000);
            shard.settle();
        }
    }

    private CompletableFuture<?> answer(Request<?> request) {
        if (!(request instanceof Judged.Get(var _, int period))) {
            ((StoreHistories) request).histories().forEach(history -> replaced.add(history.clickId()));
            return shard.send(request);
        }
        if (period > sealedThrough) {
            return CompletableFuture.failedFuture(new Refusal(Refusal.Code.CONFLICT, "it is not sealed"));
        }
        ModelDigests digests = new ModelDigests(shard.spec().calendar(), period);
        rows.forEach(row -> digests.add(row.item(), row.stampMs()));
        Judged right = digests.judged();
        return CompletableFuture.completedFuture(
                new Judged.Sealed(new Judged(right.duplicates(), right.voids() + (recountErrs ? 1 : 0))));
    }
}
