package clickledger.simulation;

import static clickledger.core.replica.ShardId.CONTROL;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.credits.CreditEntry;
import clickledger.core.credits.CreditRequests;
import clickledger.core.credits.CreditTampering;
import clickledger.core.credits.GivenCredit;
import clickledger.core.ledger.CreditSum;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.Seal;
import clickledger.simulation.world.Interposer;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The control shard's leader takes known credits for new ones. */
class RepeatedCreditTest {
    private List<GivenCredit> repeated = List.of();
    private final HandOverScript script = new HandOverScript(this::repeating);
    private final int first = script.world.spec().firstPeriod();

    /** The larger number takes several entries to reverse, and fills volumes. */
    @ParameterizedTest
    @CsvSource({"1, 0", "1, 1", "250, 0"})
    void eachIsBilledOnceAndTheDaysSeal(int count, int daysLater) {
        List<GivenCredit> credits =
                IntStream.range(0, count).mapToObj(n -> credit("c" + n, 1000)).toList();
        enter(credits);
        if (daysLater > 0) {
            script.skipTo(script.nextCutMs());
        }
        repeated = credits;
        enter(List.of(credit("other", 7)));
        repeated = List.of();
        List<CreditEntry> before = entries();
        assertThat(before).hasSize(2 * count + 1);

        for (int day = 0; day < 3; day++) {
            script.skipTo(script.nextCutMs());
            script.pass(10_000);
        }

        assertThat(IntStream.range(0, 3).mapToObj(day -> billed(first + day)))
                .containsExactly(
                        new CreditSum(
                                daysLater == 0 ? 2L * count + 1 : count,
                                micros(1000L * count + (daysLater == 0 ? 7 : 0))),
                        new CreditSum(count + daysLater, micros(7L * daysLater)),
                        new CreditSum((long) count * daysLater, BigInteger.ZERO));
        assertThat(entries()).as("no entry changes").startsWith(before.toArray(CreditEntry[]::new));
        assertThat(entries().stream()
                        .mapToLong(entry -> entry.credit().amountMicros())
                        .sum())
                .as("what a follower of the entries adds up")
                .isEqualTo(1000L * count + 7);
    }

    private CreditSum billed(int period) {
        Seal seal = script.inspector.ask(CONTROL, new GetPeriod(period)).seal();
        assertThat(seal).as("the seal of day %d", period - first).isNotNull();
        return seal.creditSum();
    }

    private void enter(List<GivenCredit> credits) {
        script.inspector.ask(CONTROL, CreditRequests.Store.of("alice", credits, false));
    }

    private List<CreditEntry> entries() {
        List<CreditEntry> all = new ArrayList<>();
        for (boolean more = true; more; ) {
            CreditRequests.Entries page =
                    script.inspector.ask(CONTROL, new CreditRequests.ListEntries("test", null, null, all.size(), 1000));
            all.addAll(page.unpack());
            more = page.more();
        }
        return all;
    }

    private Replica.Factory repeating(Replica.Factory real) {
        return (context, checkpoint) -> real.open(
                Interposer.wrap(
                        ReplicaContext.class,
                        context,
                        "log",
                        (entry, log) -> log.apply(CreditTampering.alsoEntering(repeated, entry))),
                checkpoint);
    }

    private static GivenCredit credit(String id, long micros) {
        return new GivenCredit(
                id, 7, micros, GivenCredit.Kind.GOODWILL, "x".repeat(1024), "y".repeat(1024), null, null);
    }

    private static BigInteger micros(long amount) {
        return BigInteger.valueOf(amount);
    }
}
