package clickledger.storage.clicks;

import static clickledger.testkit.CountingModel.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.verdicts.AnsweredVerdict;
import clickledger.core.explain.Change;
import clickledger.core.explain.ChangeReads;
import clickledger.core.explain.ReadStory;
import clickledger.core.io.FileStore;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.FraudVerdict.Action;
import clickledger.core.model.ItemStatus;
import clickledger.storage.ids.SegmentedIdIndex;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A wrong lookup is mended after the seal also where it changes neither of the recount's digests. */
class UnseenVerdictsTest {
    private static final long START_MS = LoneShard.START_MS;

    private final LoneShard shard = new LoneShard(
            LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 50),
            ClickShard.DEFAULT_MAX_OUTBOX_BYTES,
            wrongAtTimes(SegmentedIdIndex.factory(64 << 20, 8 << 20)));
    private final SealedShard sealed = new SealedShard(shard);
    private boolean missesClicks;

    @Test
    void aVoidThatMissedItsClickAndWasRetractedIsToldAsItShouldHaveGone() {
        sealed.store(new Attempt("c", 17, 1, START_MS, 250_000, null));
        missesClicks = true;
        assertThat(sealed.store(verdict(Action.VOID, null))).isEqualTo(ItemStatus.PENDING);
        missesClicks = false;
        sealed.store(verdict(Action.RETRACT, null));
        sealed.advanceTo(START_MS + DAY_MS);

        sealed.check();

        assertThat(shard.call(new ChangeReads.ReadChanges("c", START_MS)).changes())
                .extracting(Change::kind)
                .containsExactly(Change.Kind.ON_TIME, Change.Kind.VOID, Change.Kind.REINSTATE);
        assertThat(shard.mends()).hasSize(1);
    }

    @Test
    void aVoidThatWaitsInVainIsToldAsTheTieThatItWas() {
        long secondMs = START_MS + DAY_MS * 3 / 2;
        sealed.store(new Attempt("c", 17, 1, START_MS, 250_000, null));
        sealed.advanceTo(secondMs);
        sealed.store(new Attempt("c", 17, 1, secondMs, 250_000, null));
        missesClicks = true;
        assertThat(sealed.store(verdict(Action.VOID, (START_MS + secondMs) / 2)))
                .isEqualTo(ItemStatus.PENDING);
        missesClicks = false;
        sealed.advanceTo(secondMs + 2 * DAY_MS);

        sealed.check();

        assertThat(shard.call(new ReadStory("c", secondMs)).verdicts())
                .extracting(AnsweredVerdict::status)
                .containsExactly(ItemStatus.AMBIGUOUS);
    }

    @Test
    void theLocatorsAreReadNoMoreOftenForManyVoidsThanForFew() {
        assertThat(locatorReadsToCheck(1500)).isPositive().isLessThan(2 * locatorReadsToCheck(100));
    }

    @Test
    void aWrongVoidIsFoundAmongManyThatShareItsSweeps() {
        long secondMs = START_MS + DAY_MS * 3 / 2;
        sealed.store(new Attempt("c", 17, 1, START_MS, 250_000, null));
        sealed.advanceTo(secondMs);
        sealed.store(new Attempt("c", 17, 1, secondMs, 250_000, null));
        for (int i = 0; i < 1500; i++) {
            sealed.store(new FraudVerdict("v", "unknown-" + i, Action.VOID, null, secondMs - i, "analyst"));
            if (i == 700) {
                missesClicks = true;
                sealed.store(verdict(Action.VOID, (START_MS + secondMs) / 2));
                missesClicks = false;
            }
            sealed.store(new Attempt("other-" + i, 17, 1, secondMs, 250_000, null));
        }
        sealed.advanceTo(secondMs + 2 * DAY_MS);

        sealed.check();

        assertThat(sealed.replaced).containsExactly("c");
    }

    /** All the voids wait in vain, beside the same ten segments of clicks. */
    private static long locatorReadsToCheck(int voids) {
        AtomicLong reads = new AtomicLong();
        IdIndex.Factory real = SegmentedIdIndex.factory(64 << 20, 8 << 20);
        UnaryOperator<Object> counting = argument -> argument instanceof FileStore store
                ? proxy(FileStore.class, (_, method, arguments) -> {
                    if (method.getName().equals("read")
                            && arguments[0].toString().endsWith(".locator")) {
                        reads.incrementAndGet();
                    }
                    return method.invoke(store, arguments);
                })
                : argument;
        SealedShard sealed = new SealedShard(new LoneShard(
                LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 500),
                ClickShard.DEFAULT_MAX_OUTBOX_BYTES,
                proxy(
                        IdIndex.Factory.class,
                        (_, method, arguments) -> method.invoke(
                                real, Stream.of(arguments).map(counting).toArray()))));
        for (int i = 0; i < 5000; i++) {
            sealed.store(new Attempt("c-" + i, 17, 1, START_MS, 250_000, null));
        }
        for (int i = 0; i < voids; i++) {
            sealed.store(new FraudVerdict("v", "unknown-" + i, Action.VOID, null, START_MS, "analyst"));
        }
        sealed.advanceTo(START_MS + DAY_MS);
        reads.set(0);
        sealed.check();
        return reads.get();
    }

    private static FraudVerdict verdict(Action action, Long eventTimeMs) {
        return new FraudVerdict("v", "c", action, null, eventTimeMs, "analyst");
    }

    private IdIndex.Factory wrongAtTimes(IdIndex.Factory real) {
        return changing(
                IdIndex.Factory.class,
                real,
                (_, opened) -> opened instanceof IdIndex index
                        ? changing(IdIndex.class, index, (_, result) -> missesClicks ? blind(result) : result)
                        : opened);
    }

    private static Object blind(Object result) {
        return switch (result) {
            case IdIndex.Lookup lookup ->
                changing(IdIndex.Lookup.class, lookup, (method, found) -> method.equals("clickOf") ? null : found);
            case IdHistory _ ->
                Proxy.newProxyInstance(
                        IdHistory.class.getClassLoader(),
                        new Class<?>[] {IdHistory.class},
                        (_, read, _) -> switch (read.getName()) {
                            case "sweepStep" -> IdHistory.SWEPT;
                            case "hasBackfillSince" -> false;
                            default -> null;
                        });
            case null, default -> result;
        };
    }

    /** The change gets each method's name and result. */
    private static <T> T changing(Class<T> type, T real, BiFunction<String, Object, Object> change) {
        return proxy(type, (_, method, arguments) -> change.apply(method.getName(), method.invoke(real, arguments)));
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
