package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.budgets.BudgetChange;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.ledger.budgets.CampaignStanding;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.ledger.store.Row;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.testkit.BudgetModel;
import java.math.BigInteger;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A {@link TestShard} with one source, as tests of budgets drive it. It follows the pacing feed like an ad server. */
final class BudgetShard {
    final TestShard shard;
    final List<BudgetModel.Cost> costs = new ArrayList<>();
    private final Map<List<Long>, CampaignStanding> followed = new HashMap<>();
    private final Set<BudgetRequests.ListChanges> keys = new HashSet<>();
    private long batches;
    private long watermarkMs;
    private long moment;
    int nextPeriod;

    BudgetShard(String zone, long graceMs, int firstPeriod, LedgerLimits limits) {
        BillingCalendar calendar = BillingCalendar.of(ZoneId.of(zone), graceMs, firstPeriod * BillingCalendar.DAY_MS);
        watermarkMs = calendar.cutMs(firstPeriod - 1);
        nextPeriod = firstPeriod;
        shard = new TestShard(
                new ClusterSpec("test", watermarkMs, true, calendar, "USD", 2, 1, 1, ClusterSpec.Salting.HOT, 1, 1000),
                limits);
    }

    BudgetRequests.Outcomes send(long clockMs, List<BudgetChange> changes) {
        shard.manualMs = clockMs;
        changes.forEach(change -> keys.add(new BudgetRequests.ListChanges(
                change.kind(), change.advertiserId(), change.id(), Long.MAX_VALUE, 1000)));
        return shard.call(BudgetRequests.Store.of("test", changes, false));
    }

    /** They are published at once, and the watermark is at least that. */
    void deliver(long throughMs, List<Delta> deltas) {
        watermarkMs = Math.max(watermarkMs, throughMs);
        deltas.forEach(delta -> note(delta, delta.kind() == DeltaRows.VOID ? -delta.costMicros() : delta.costMicros()));
        shard.deliver(0, new DeltaBatch(++batches, watermarkMs, batches, Delta.pack(deltas)));
        shard.call(new SaveCheckpoint());
    }

    /** Closes the periods through this one, to which the recount adds {@code missed}. */
    Sealing.ClosedPeriod close(int period, List<Delta> missed, CreditPostings credits) {
        deliver(shard.spec().calendar().cutMs(period), List.of());
        for (; nextPeriod < period; nextPeriod++) {
            shard.call(new Sealing.ClosePeriod(nextPeriod, 0));
        }
        for (int done = 0; done < missed.size(); done++) {
            Delta delta = missed.get(done);
            note(delta, delta.costMicros());
            Amounts amounts = new Amounts(1, 0, BigInteger.valueOf(delta.costMicros()));
            shard.call(new Sealing.Adjust(
                    period,
                    done + 1,
                    done,
                    List.of(new Adjustment(delta.advertiserId(), delta.adId(), delta.minute(), amounts, ""))));
        }
        for (int page = 0; page < credits.pages().size(); page++) {
            shard.call(credits.post(period, page));
        }
        return shard.call(new Sealing.ClosePeriod(
                nextPeriod++, missed.size(), credits.total().orNull()));
    }

    Sealing.ClosedPeriod close(int period) {
        return close(period, List.of(), new CreditPostings.Builder().build());
    }

    List<Overdelivery> overdelivery(int period) {
        List<Overdelivery> lines = new ArrayList<>();
        String cursor = null;
        do {
            BudgetRequests.OverdeliveryLines page =
                    shard.call(new BudgetRequests.ListOverdelivery(period, null, new Page(3, cursor)));
            lines.addAll(page.lines());
            cursor = page.nextCursor();
        } while (cursor != null);
        return lines;
    }

    BigInteger tally(int period) {
        BigInteger micros = BigInteger.ZERO;
        for (Long after = 0L; after != null; ) {
            BudgetRequests.OverdeliveryTally step =
                    shard.call(new BudgetRequests.TallyOverdelivery(period, watermarkMs, after));
            micros = micros.add(Objects.requireNonNullElse(step.micros(), BigInteger.ZERO));
            after = step.lastAdvertiserId();
        }
        return micros;
    }

    List<BudgetRequests.PeriodOverdelivery> later(long advertiserId, int day) {
        return shard.call(new BudgetRequests.ReadLaterOverdelivery(advertiserId, day, watermarkMs))
                .periods();
    }

    private List<CampaignStanding> listed(long advertiserId) {
        List<CampaignStanding> all = new ArrayList<>();
        for (Long from = 0L; from != null; ) {
            BudgetRequests.Campaigns page = shard.call(new BudgetRequests.ListCampaigns(advertiserId, from, 2));
            page.campaigns().forEach(campaign -> all.add(campaign.spend()));
            from = page.nextCampaignId();
        }
        return all;
    }

    BudgetModel model() {
        return new BudgetModel(keys.stream()
                .flatMap(key -> shard.call(key).unpack().stream())
                .sorted(Comparator.comparingLong(BudgetChange::number))
                .toList());
    }

    /** Reads what has changed, and requires that it then knows what the model does. Gives how many rows came. */
    int follow() {
        int rows = 0;
        long began = 0;
        BudgetRequests.ReadSpending read = new BudgetRequests.ReadSpending(moment, 0, 0, 2);
        for (boolean more = true; more; ) {
            BudgetRequests.Spending page = shard.call(read);
            began = began == 0 ? page.moment() : began;
            for (CampaignStanding row : page.unpack()) {
                followed.put(List.of(row.advertiserId(), row.campaignId()), row);
                read = new BudgetRequests.ReadSpending(moment, row.advertiserId(), row.campaignId(), 2);
                rows++;
            }
            more = page.more();
        }
        moment = began;
        assertThat(followed.values()).containsExactlyInAnyOrderElementsOf(model().spend(costs, watermarkMs));
        assertThat(keys.stream()
                        .map(BudgetRequests.ListChanges::advertiserId)
                        .distinct()
                        .flatMap(id -> listed(id).stream()))
                .containsExactlyInAnyOrderElementsOf(followed.values());
        return rows;
    }

    private void note(Delta delta, long micros) {
        costs.add(new BudgetModel.Cost(
                delta.advertiserId(), delta.adId(), delta.minute() * Row.MINUTE_MS, BigInteger.valueOf(micros)));
    }
}
