package clickledger.storage.runs;

import clickledger.core.ledger.*;
import clickledger.core.ledger.budgets.*;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.model.*;
import clickledger.core.replica.SaveCheckpoint;
import java.lang.management.ManagementFactory;
import java.time.ZoneId;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

/**
 * One of twelve ledger shards of run.py, on one thread, with its files in memory. Compile it against storage's test classes.
 *
 * <p>CloseAtSize DAYS VOID_AGE with|without. Every day has 200,000 / 12 changes. Each of the last three has a click on every ad,
 * and voids of that age in a tenth of the campaigns.
 */
public final class CloseAtSize {
    static final int CAMPAIGNS = 83_333, FIRST = 20_823;
    static final String[] ZONES = {"UTC", "Asia/Kathmandu", "America/New_York", "Europe/Berlin"};
    static TestShard shard;
    static long batches;

    public static void main(String[] words) {
        int days = Integer.parseInt(words[0]), age = Integer.parseInt(words[1]);
        boolean with = words[2].equals("with");
        BillingCalendar calendar = BillingCalendar.of(ZoneId.of("UTC"), TestShard.GRACE_MS, FIRST * 86_400_000L);
        shard = new TestShard(new ClusterSpec("test", calendar.cutMs(FIRST - 1), true, calendar, "USD", 2, 1, 1, ClusterSpec.Salting.HOT, 1, 1000), LedgerLimits.DEFAULT);
        if (with) {
            send(IntStream.range(0, CAMPAIGNS).mapToObj(c -> limits(c, 0)));
            send(IntStream.range(0, 3 * CAMPAIGNS).mapToObj(ad -> new BudgetChange(advertiser(ad / 3), ad + 1, 1, new BudgetChange.Membership(ad / 3 + 1))));
        }
        for (int day = 0; day < days + 3; day++) {
            int period = FIRST + day, version = day + 1;
            boolean timed = day >= days;
            shard.manualMs = calendar.startMs(period) + 40_000_000;
            if (with) {
                send(IntStream.range(0, CAMPAIGNS).filter(c -> c % 5 == version % 5).mapToObj(c -> limits(c, version)));
            }
            deliver(shard.manualMs, period, period, DeltaRows.LATE, timed ? 1 : 30);
            if (timed) {
                deliver(shard.manualMs, period - age, period, DeltaRows.VOID, 30);
            }
            if (timed && with) {
                time("pacing", () -> {
                    while (shard.call(new BudgetRequests.ReadSpending(0, 0, 0, 1)).moment() == 0) {}
                });
            }
            shard.deliver(0, new DeltaBatch(++batches, calendar.cutMs(period), batches, new byte[0]));
            Runnable close = () -> {
                shard.call(new Sealing.ClosePeriod(period, 0));
                shard.call(new Sealing.HashPeriod(period, 1));
            };
            if (timed || day == 0) {
                time("close of day " + day, close);
            } else {
                close.run();
            }
            shard.call(new SaveCheckpoint());
            shard.log.replaceAll(entry -> null);
        }
        System.out.println();
    }

    static long advertiser(int campaign) {
        return 1 + campaign * 2 / 5;
    }

    static BudgetChange limits(int c, int version) {
        return new BudgetChange(advertiser(c), c + 1, version, new BudgetChange.Limits(ZONES[c % 4], (1 + c % 3) * 1_000_000L, c % 20 == 0 ? BudgetChange.NO_LIMIT : 25_000_000));
    }

    static void send(Stream<BudgetChange> changes) {
        changes.gather(Gatherers.windowFixed(1000)).forEach(some -> shard.call(BudgetRequests.Store.of("ad-server", some, false)));
    }

    static void deliver(long throughMs, int day, int period, int kind, int step) {
        IntStream.iterate(0, ad -> ad < 3 * CAMPAIGNS, ad -> ad + step)
                .mapToObj(ad -> new Delta(advertiser(ad / 3), ad + 1, day * 1440 + 720, period, kind, 1, 200_000 + ad % 977 * 1000))
                .gather(Gatherers.windowFixed(50_000))
                .forEach(some -> shard.deliver(0, new DeltaBatch(++batches, throughMs, batches, Delta.pack(some))));
        shard.call(new SaveCheckpoint());
    }

    static void time(String what, Runnable work) {
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        System.out.printf("%s: %.2f s; ", what, (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before) / 1e9);
    }
}
