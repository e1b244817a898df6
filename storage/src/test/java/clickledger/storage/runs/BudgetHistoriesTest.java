package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.CreditSum;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.budgets.BudgetChange;
import clickledger.core.ledger.budgets.BudgetRequests.PeriodOverdelivery;
import clickledger.core.ledger.shard.LedgerLimits;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * A ledger shard bills the stories and the random histories of journal/experiments/budgets.py as that model does, across restarts,
 * paces them right throughout, and foresees each period's overdelivery. With {@code -Dbudget.histories=FILE} it plays any other output of {@code budgets.py --cases}.
 */
class BudgetHistoriesTest {
    private static final long ADVERTISER = 17;

    @TestFactory
    Stream<DynamicTest> eachInvoiceHasTheModelsCentsAndLines() throws IOException {
        String text = Files.readString(
                Path.of(System.getProperty("budget.histories", "src/test/resources/budget-histories.txt")));
        return Stream.of(text.split("(?m)^history ", -1)).skip(1).map(history -> {
            List<String> lines = history.lines().toList();
            String[] head = lines.getFirst().split(" ", 4);
            return DynamicTest.dynamicTest(head[3], () -> {
                Replay replay = new Replay(head);
                lines.stream().skip(1).forEach(line -> replay.play(line.split(" ", -1)));
            });
        });
    }

    private static final class Replay {
        private final BudgetShard ledger;
        private final Random random;
        private final List<Delta> missed = new ArrayList<>();
        private final List<Delta> early = new ArrayList<>();
        private long balanceMicros;

        Replay(String[] head) {
            random = new Random(head[3].hashCode());
            ledger = new BudgetShard(
                    head[0],
                    Long.parseLong(head[1]) * 1000,
                    Integer.parseInt(head[2]),
                    random.nextInt(4) == 0 ? LedgerLimits.DEFAULT : LedgerLimits.TINY);
        }

        void play(String[] words) {
            IntToLongFunction number =
                    at -> words[at].equals("none") ? BudgetChange.NO_LIMIT : Long.parseLong(words[at]);
            switch (words[0]) {
                case "campaign" ->
                    send(number, new BudgetChange.Limits(words[4], number.applyAsLong(5), number.applyAsLong(6)));
                case "ad" -> send(number, new BudgetChange.Membership(number.applyAsLong(4)));
                case "entry" -> enter(number);
                default -> close(number, List.of(words).subList(5, words.length));
            }
            if (random.nextInt(20) == 0) {
                ledger.shard.restart();
            }
            if (random.nextInt(3) == 0) {
                ledger.follow();
            }
        }

        private void send(IntToLongFunction number, BudgetChange.Setting setting) {
            ledger.send(
                    number.applyAsLong(1) * 1000,
                    List.of(new BudgetChange(ADVERTISER, number.applyAsLong(2), number.applyAsLong(3), setting)));
        }

        /** The fast path misses some clicks. A shard takes no entry of a period that is far past its watermark, so such a one waits. */
        private void enter(IntToLongFunction number) {
            long flips = number.applyAsLong(4);
            int kind = flips == 0 ? DeltaRows.LATE : flips % 2 == 1 ? DeltaRows.VOID : DeltaRows.REINSTATE;
            Delta delta = new Delta(
                    ADVERTISER,
                    number.applyAsLong(2),
                    (int) number.applyAsLong(3),
                    (int) number.applyAsLong(1),
                    kind,
                    1,
                    number.applyAsLong(5));
            if (flips == 0 && random.nextInt(10) == 0) {
                missed.add(delta);
            } else if (delta.period() > ledger.nextPeriod + 1) {
                early.add(delta);
            } else {
                ledger.deliver(0, List.of(delta));
            }
        }

        private List<PeriodOverdelivery> later(int day) {
            return ledger.later(ADVERTISER, day);
        }

        private static BigInteger sum(Stream<Overdelivery> lines) {
            return lines.map(Overdelivery::micros).reduce(BigInteger.ZERO, BigInteger::add);
        }

        private void close(IntToLongFunction number, List<String> lines) {
            int period = (int) number.applyAsLong(1);
            early.stream()
                    .filter(delta -> delta.period() == period)
                    .forEach(delta ->
                            ledger.deliver(ledger.shard.spec().calendar().cutMs(period - 1), List.of(delta)));
            CreditPostings.Builder credits = new CreditPostings.Builder();
            if (number.applyAsLong(2) != 0) {
                credits.add(ADVERTISER, CreditSum.of(number.applyAsLong(2)));
            }
            List<Delta> adjusted =
                    missed.stream().filter(delta -> delta.period() == period).toList();
            ledger.deliver(ledger.shard.spec().calendar().cutMs(period), List.of());
            BigInteger foreseen = ledger.tally(period);
            List<Integer> days = List.of(period - 1, period - 1 - random.nextInt(3), period - 1 - random.nextInt(62));
            List<List<PeriodOverdelivery>> later =
                    days.stream().map(this::later).toList();
            ledger.close(period, adjusted, credits.build());
            List<Overdelivery> billed = ledger.overdelivery(period);
            assertThat(ledger.tally(period)).isEqualTo(sum(billed.stream()));
            for (int day : days) {
                assertThat(later(day).stream()
                                .filter(sum -> sum.period() == period)
                                .map(PeriodOverdelivery::micros)
                                .reduce(BigInteger.ZERO, BigInteger::add))
                        .isEqualTo(sum(billed.stream().filter(line -> line.day() == day)));
            }
            if (adjusted.isEmpty()) {
                assertThat(foreseen).isEqualTo(sum(billed.stream()));
                assertThat(days).map(this::later).isEqualTo(later);
            }

            long due = 0;
            for (InvoiceReads.Invoice invoice : ledger.shard
                    .call(new InvoiceReads.ListInvoices(period, 1, Page.first(10)))
                    .invoices()) {
                due += invoice.amountDue().longValueExact();
                balanceMicros = invoice.priorMicros()
                        .add(invoice.total().costMicros())
                        .subtract(invoice.creditSum().micros())
                        .subtract(invoice.overdeliverySum().micros())
                        .longValueExact();
            }
            assertThat(billed)
                    .map(line -> line.campaignId() + "/" + line.day() + "/" + line.micros())
                    .isEqualTo(lines);
            assertThat(List.of(balanceMicros, due)).isEqualTo(List.of(number.applyAsLong(3), number.applyAsLong(4)));
        }
    }
}
