package clickledger.testkit;

import clickledger.core.ledger.budgets.BudgetChange;
import clickledger.core.ledger.budgets.CampaignStanding;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** The rules of budgets, worked out from scratch each time. The changes are those that were entered, oldest first. */
public record BudgetModel(List<BudgetChange> changes) {
    /** What an entry adds to a window's cost. */
    public record Cost(long advertiserId, long adId, long windowStartMs, BigInteger micros) {}

    public record Day(long advertiserId, long campaignId, LocalDate date) {}

    public record Figures(BigInteger costMicros, BigInteger billedMicros) {
        public BigInteger excessMicros() {
            return costMicros.subtract(billedMicros);
        }
    }

    public BudgetModel before(long stampMs) {
        return new BudgetModel(
                changes.stream().filter(change -> change.stampMs() < stampMs).toList());
    }

    public Map<Day, Figures> days(List<Cost> costs) {
        Map<Day, BigInteger> sums = new TreeMap<>(Comparator.comparingLong(Day::advertiserId)
                .thenComparingLong(Day::campaignId)
                .thenComparing(Day::date));
        for (Cost cost : costs) {
            BudgetModel then = before(cost.windowStartMs());
            List<BudgetChange> moves = then.of(BudgetChange.Kind.AD, cost.advertiserId(), cost.adId());
            List<BudgetChange> own = then.of(
                    BudgetChange.Kind.CAMPAIGN,
                    cost.advertiserId(),
                    moves.isEmpty() ? 0 : moves.getLast().campaignId());
            if (!own.isEmpty()) {
                sums.merge(dayOf(own.getFirst(), cost.windowStartMs()), cost.micros(), BigInteger::add);
            }
        }
        Map<Day, Figures> days = new LinkedHashMap<>();
        sums.forEach((day, cost) -> days.put(
                day,
                new Figures(
                        cost,
                        cost.min(limit(day, BudgetChange.Limits::dailyMicros))
                                .min(limit(day, BudgetChange.Limits::lifetimeMicros)
                                        .subtract(billed(days, day))
                                        .max(BigInteger.ZERO)))));
        return days;
    }

    /** Of each campaign, in no order. */
    public List<CampaignStanding> spend(List<Cost> costs, long nowMs) {
        Map<Day, Figures> days = days(costs);
        return changes.stream()
                .filter(change -> change.kind() == BudgetChange.Kind.CAMPAIGN
                        && change.equals(of(change.kind(), change.advertiserId(), change.id())
                                .getLast()))
                .map(newest -> {
                    Day today = dayOf(newest, Math.max(nowMs, newest.stampMs()));
                    return new CampaignStanding(
                            newest.advertiserId(),
                            newest.id(),
                            newest.version(),
                            today.date()
                                    .plusDays(1)
                                    .atStartOfDay(ZoneId.of(newest.limits().zone()))
                                    .toInstant()
                                    .toEpochMilli(),
                            newest.limits().dailyMicros(),
                            newest.limits().lifetimeMicros(),
                            days.containsKey(today) ? days.get(today).costMicros() : BigInteger.ZERO,
                            billed(days, today));
                })
                .toList();
    }

    private static BigInteger billed(Map<Day, Figures> days, Day ofCampaign) {
        return days.entrySet().stream()
                .filter(day -> day.getKey().advertiserId() == ofCampaign.advertiserId()
                        && day.getKey().campaignId() == ofCampaign.campaignId())
                .map(day -> day.getValue().billedMicros())
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    private BigInteger limit(Day day, ToLongFunction<BudgetChange.Limits> which) {
        List<BudgetChange> own = of(BudgetChange.Kind.CAMPAIGN, day.advertiserId(), day.campaignId());
        long highest = IntStream.range(0, own.size())
                .filter(at -> !dateOf(own.get(at)).isAfter(day.date())
                        && (at + 1 == own.size() || !dateOf(own.get(at + 1)).isBefore(day.date())))
                .mapToLong(at -> which.applyAsLong(own.get(at).limits()))
                .max()
                .orElseThrow();
        return highest == BudgetChange.NO_LIMIT ? BigInteger.TWO.pow(128) : BigInteger.valueOf(highest);
    }

    private List<BudgetChange> of(BudgetChange.Kind kind, long advertiserId, long id) {
        return changes.stream()
                .filter(change -> change.kind() == kind && change.advertiserId() == advertiserId && change.id() == id)
                .toList();
    }

    private static LocalDate dateOf(BudgetChange campaign) {
        return dayOf(campaign, campaign.stampMs()).date();
    }

    private static Day dayOf(BudgetChange campaign, long timeMs) {
        return new Day(
                campaign.advertiserId(),
                campaign.id(),
                LocalDate.ofInstant(
                        Instant.ofEpochMilli(timeMs),
                        ZoneId.of(campaign.limits().zone())));
    }
}
