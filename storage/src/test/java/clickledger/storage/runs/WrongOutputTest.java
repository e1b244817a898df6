package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.InvoiceReads.Line;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.ledger.store.Statement;
import clickledger.core.ledger.store.Statement.Account;
import clickledger.core.model.ByShard;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Refusal;
import java.lang.reflect.Proxy;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wrong statement or roll-up is caught before anyone reads it, and stops no replica. */
class WrongOutputTest {
    private static final long NOON_MS = Instant.parse("2027-01-05T12:00:00Z").toEpochMilli();
    private static final int MINUTE = (int) (NOON_MS / 60_000);
    private static final int DAY = MINUTE / 1440;
    private static final int ADS = 600;
    private static final int WRONG_AD = 555;

    private TestShard shard = new TestShard(TestShard.spec("UTC", NOON_MS, 1, true), LedgerLimits.TINY);
    private int faultsLeft;
    private long batches;

    @Test
    void aDroppedLineHoldsTheCloseAndSaysWhy() {
        plantInStatements(written -> written instanceof Line line && line.adId() == WRONG_AD ? null : written);
        faultsLeft = Integer.MAX_VALUE;
        sendClicks(shard.spec().calendar().cutMs(DAY));
        shard.replica().handle(new Sealing.ClosePeriod(DAY, 0));
        shard.loop().run(10_000);

        assertThatThrownBy(() -> shard.call(new Sealing.ClosePeriod(DAY, 0)))
                .hasMessageContaining("its lines are not the sums of the entries");
        assertThatThrownBy(this::invoice).isInstanceOf(Refusal.class);
        sendClicks(shard.spec().calendar().cutMs(DAY) + 1);
        assertThat(dashboardClicks()).isEqualTo(2 * ADS);

        faultsLeft = 0;
        shard.loop().run(60_000);
        assertThat(invoice().lines()).hasSize(ADS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"long overflow", "it is missing"})
    void anExceptionInAStatementHoldsOnlyTheClose(String why) {
        plantInStatements(_ -> {
            throw why.equals("long overflow")
                    ? new ArithmeticException(why)
                    : new DamagedFileException("2027-01-04.statement", why);
        });
        faultsLeft = 1;
        sendClicks(shard.spec().calendar().cutMs(DAY));
        shard.replica().handle(new Sealing.ClosePeriod(DAY, 0));
        shard.loop().run(10_000);

        assertThatThrownBy(() -> shard.call(new Sealing.ClosePeriod(DAY, 0))).hasMessageContaining(why);
        sendClicks(shard.spec().calendar().cutMs(DAY) + 1);
        assertThat(dashboardClicks()).isEqualTo(2 * ADS);

        faultsLeft = 0;
        shard.loop().run(60_000);
        assertThat(invoice().lines()).hasSize(ADS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMergeOfFilesThatFailsIsDoneAgainWhileTheShardServes(boolean anInputIsAway) {
        shard.stores = (files, mends) -> withResults(RunStore.class, new PackedRunStore(files, mends), result -> {
            if (result instanceof SortedRun run && run.summary().publishes() >= 4 && faultsLeft > 0) {
                faultsLeft--;
                throw anInputIsAway
                        ? new DamagedFileException("publishes-1-1.run", "it is missing")
                        : new IllegalStateException("merging changed an entry");
            }
            return result;
        });
        shard.restart();
        faultsLeft = 3;

        for (int publish = 1; publish <= 5; publish++) {
            sendClicks(NOON_MS + publish);
            assertThat(dashboardClicks()).isEqualTo((long) publish * ADS);
        }
        shard.loop().run(60_000);

        assertThat(faultsLeft).isZero();
        assertThat(dashboardClicks()).isEqualTo(5L * ADS);
        assertThat(shard.files().list()).contains("publishes-1-4.run");
    }

    @ParameterizedTest
    @ValueSource(strings = {"total", "number", "carried"})
    void anAccountThatIsWrongOnceIsWrittenAgain(String field) {
        plantInStatements(written -> written instanceof Account right
                ? new Account(
                        17,
                        field.equals("number") ? 2 : 1,
                        field.equals("total") ? Amounts.ZERO : right.total(),
                        right.credits(),
                        right.overdelivery(),
                        field.equals("carried") ? BigInteger.ONE : BigInteger.ZERO)
                : written);
        faultsLeft = 1;
        sendClicks(shard.spec().calendar().cutMs(DAY));
        shard.call(new Sealing.ClosePeriod(DAY, 0));

        assertThat(faultsLeft).isZero();
        assertThat(invoice().invoice())
                .extracting(
                        InvoiceReads.Invoice::number, bill -> bill.total().clicks(), InvoiceReads.Invoice::priorMicros)
                .containsExactly(1L, (long) ADS, BigInteger.ZERO);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, Integer.MAX_VALUE})
    void aRollUpThatCountsAnAdTwiceIsNeverShown(int times) {
        shard.stores = (files, mends) -> new PackedRunStore(files, mends, file -> new RollUps(file) {
            @Override
            void add(Row entry) {
                super.add(entry);
                if (entry.adId == WRONG_AD && faultsLeft-- > 0) {
                    super.add(entry);
                }
            }
        });
        shard.restart();

        for (int publish = 1; publish <= 5; publish++) {
            faultsLeft = times;
            sendClicks(NOON_MS + publish);
            assertThat(dashboardClicks()).isEqualTo((long) publish * ADS);
        }
    }

    /** Only a ranking of over 20,000 rows is kept for later ones to start from. */
    @Test
    void aRankingThatCountsAnAdTwiceIsMadeAgain() {
        shard = new TestShard(shard.spec(), LedgerLimits.DEFAULT);
        shard.stores = (files, mends) -> withResults(
                RunStore.class,
                new PackedRunStore(files, mends),
                packer -> withResults(
                        RunStore.Packer.class, (RunStore.Packer) packer, run -> countingTwice((SortedRun) run)));
        shard.restart();
        faultsLeft = 1;
        for (long publish = 1; publish <= 2; publish++) {
            sendClicks(NOON_MS + publish, 30_000);
            CountReads.TopAds top = shard.call(new CountReads.ReadTopAds(17, TimeRange.ALL, null, Page.first(1)));
            assertThat(top.ads().getFirst().total().clicks()).isEqualTo(publish);
        }
        assertThat(shard.mends()).containsExactly(Derived.RANKING);
    }

    @Test
    void rowsThatNoClickCanHaveMadeAreLeftOut() {
        byte[] rows = Delta.pack(List.of(
                new Delta(17, 1, MINUTE, DAY, DeltaRows.ON_TIME, 1, 5000),
                new Delta(17, 0, MINUTE, DAY, DeltaRows.ON_TIME, 1, 5000),
                new Delta(17, 2, MINUTE, DAY + 2, DeltaRows.ON_TIME, 1, 5000),
                new Delta(17, 3, MINUTE, DAY, DeltaRows.ON_TIME, 1, -5000),
                new Delta(-17, 4, MINUTE, DAY, DeltaRows.ON_TIME, 1, 5000),
                new Delta(17, 5, MINUTE, DAY, DeltaRows.ON_TIME, 1, 5000)));
        shard.deliver(0, new DeltaBatch(1, NOON_MS + 1, 1, Arrays.copyOf(rows, rows.length - 1)));
        shard.loop().run(0);
        assertThat(dashboardClicks()).isEqualTo(1);
        assertThat(shard.mends()).containsExactly(Derived.BATCH);
    }

    @Test
    void aMergeThatChangesAnEntryIsRefused() {
        RunStore sound = new PackedRunStore(new MemoryFileStore(), shard);
        List<SortedRun> runs = LongStream.of(1, 2)
                .mapToObj(publish -> {
                    RunStore.Packer packer = sound.pack();
                    Row entry = new Row();
                    entry.publish = publish;
                    entry.entries = 1;
                    for (int ad = 1; ad <= 3; ad++) {
                        entry.setWindow(17, ad, MINUTE);
                        packer.add(entry);
                    }
                    return packer.finish(new Publish(publish, 0, 0, ByShard.none(), List.of(), 0, List.of(), 0));
                })
                .toList();
        // The row is its cursor's own, and the next is decoded from it.
        RunStore faulty = new PackedRunStore(new MemoryFileStore(), shard, file -> new RollUps(file) {
            @Override
            void add(Row entry) {
                entry.period ^= 2;
            }
        });

        assertThat(sound.merge(runs).summary().entries()).isEqualTo(6);
        assertThatThrownBy(() -> faulty.merge(runs)).hasMessageContaining("changed an entry");
    }

    /** While there are faults left, the writer gets what {@code fault} makes of a line or an account, or nothing for null. */
    private void plantInStatements(UnaryOperator<Object> fault) {
        shard.stores = (files, mends) -> withResults(
                RunStore.class,
                new PackedRunStore(files, mends),
                result -> result instanceof Statement.Writer writer ? faulty(writer, fault) : result);
        shard.restart();
    }

    private Object faulty(Statement.Writer writer, UnaryOperator<Object> fault) {
        return Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Statement.Writer.class}, (_, method, arguments) -> {
                    if (arguments == null || faultsLeft == 0) {
                        return method.invoke(writer, arguments);
                    }
                    Object written = fault.apply(arguments[0]);
                    faultsLeft -= arguments[0].equals(written) ? 0 : 1;
                    return written == null ? null : method.invoke(writer, written);
                });
    }

    @SuppressWarnings("unchecked") // The third argument of a sum takes rows.
    private SortedRun countingTwice(SortedRun run) {
        return (SortedRun) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {SortedRun.class}, (_, method, arguments) -> {
                    if (method.getName().equals("sum") && arguments[1] == SortedRun.Grouping.BY_AD) {
                        Consumer<Row> into = (Consumer<Row>) arguments[2];
                        arguments[2] = into.andThen(row -> {
                            if (row.adId == WRONG_AD && faultsLeft-- > 0) {
                                into.accept(row);
                            }
                        });
                    }
                    return method.invoke(run, arguments);
                });
    }

    private <T> T withResults(Class<T> type, T real, UnaryOperator<Object> change) {
        return type.cast(
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Object result = method.invoke(real, arguments);
                    return result == null ? null : change.apply(result);
                }));
    }

    private void sendClicks(long throughMs) {
        sendClicks(throughMs, ADS);
    }

    private void sendClicks(long throughMs, int ads) {
        List<Delta> clicks = IntStream.rangeClosed(1, ads)
                .mapToObj(ad -> new Delta(17, ad, MINUTE, DAY, DeltaRows.ON_TIME, 1, 5000))
                .toList();
        shard.deliver(0, new DeltaBatch(++batches, throughMs, batches, Delta.pack(clicks)));
        shard.loop().run(0);
    }

    private InvoiceReads.InvoiceWithLines invoice() {
        return shard.call(new InvoiceReads.ReadInvoice(DAY, 1, 17, Page.first(1000)));
    }

    private long dashboardClicks() {
        return shard.call(new CountReads.ReadCounts(17, null, TimeRange.ALL, CountReads.Step.DAY, null, Page.first(1)))
                .windows()
                .getFirst()
                .total()
                .clicks();
    }
}
