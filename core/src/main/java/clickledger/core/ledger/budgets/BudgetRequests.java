package clickledger.core.ledger.budgets;

import clickledger.core.io.Format;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.Page;
import clickledger.core.replica.Request;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a ledger shard's leader answers about its advertisers' budgets. */
public final class BudgetRequests {
    private BudgetRequests() {}

    /** Any of them. */
    public sealed interface OfBudgets {}

    /**
     * Enters the changes that count, as if one by one.
     *
     * @param preview whether only to say what would become of them
     */
    @Format(value = "budgets.store", since = 5)
    public record Store(String author, byte[] changes, boolean preview) implements Request<Outcomes>, OfBudgets {
        public static Store of(String author, List<BudgetChange> changes, boolean preview) {
            return new Store(author, BudgetChange.pack(changes), preview);
        }

        public List<BudgetChange> unpack() {
            return BudgetChange.unpack(changes);
        }

        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** A change that made no entry. With no {@code conflict}, it is a repeat or has a lower version. */
    public record NotAccepted(int index, @Nullable String conflict) {}

    /** All of the changes that are no conflict, or what has replaced them, are stamped by {@code stampMs}. That is 0 if there are none. */
    @Format(value = "budgets.outcomes", since = 5)
    public record Outcomes(List<NotAccepted> notAccepted, long stampMs) {}

    /** The changes of a campaign or an ad, from a number back. */
    @Format(value = "budgets.list-changes", since = 5)
    public record ListChanges(BudgetChange.Kind kind, long advertiserId, long id, long fromNumber, int limit)
            implements Request<Changes>, OfBudgets {}

    @Format(value = "budgets.changes", since = 5)
    public record Changes(byte[] rows) {
        public List<BudgetChange> unpack() {
            return BudgetChange.unpack(rows);
        }
    }

    /**
     * A campaign's days as a close would bill them now, in order. Fails with {@code NOT_FOUND} if there is no such campaign.
     *
     * @param fromDay null for the last 31 days
     */
    @Format(value = "budgets.list-days", since = 5)
    public record ListDays(
            long advertiserId, long campaignId, @Nullable Integer fromDay) implements Request<Days>, OfBudgets {}

    @Format(value = "budgets.days", since = 5)
    public record Days(long watermarkMs, CampaignStanding spend, List<CampaignDay> days) {}

    /** An advertiser's campaigns from an id on, as a close would bill them now. */
    @Format(value = "budgets.list-campaigns", since = 5)
    public record ListCampaigns(long advertiserId, long fromCampaignId, int limit)
            implements Request<Campaigns>, OfBudgets {}

    @Format(value = "budgets.campaigns", since = 5)
    public record Campaigns(
            long watermarkMs,
            List<Standing> campaigns,
            @Nullable Long nextCampaignId) {}

    /** {@code billedMicros} is of {@code day}, the present one in the campaign's zone. */
    public record Standing(CampaignStanding spend, String zone, int day, BigInteger billedMicros) {}

    /** Takes one short step through the advertisers after one, and sums a period's overdelivery as it stood at a watermark. */
    @Format(value = "budgets.tally-overdelivery", since = 5)
    public record TallyOverdelivery(int period, long watermarkMs, long afterAdvertiserId)
            implements Request<OverdeliveryTally>, OfBudgets {}

    /**
     * One step's sum.
     *
     * @param micros null if the shard has no budgets in the period
     * @param lastAdvertiserId null if no other is left
     */
    @Format(value = "budgets.overdelivery-tally", since = 5)
    public record OverdeliveryTally(
            @Nullable BigInteger micros, @Nullable Long lastAdvertiserId) {}

    /** Sums an advertiser's lines that name a day, in each later period that has any, as they stood at a watermark. */
    @Format(value = "budgets.read-later-overdelivery", since = 5)
    public record ReadLaterOverdelivery(long advertiserId, int day, long watermarkMs)
            implements Request<LaterOverdelivery>, OfBudgets {}

    @Format(value = "budgets.later-overdelivery", since = 5)
    public record LaterOverdelivery(List<PeriodOverdelivery> periods) {}

    public record PeriodOverdelivery(int period, BigInteger micros) {}

    /** A closed period's overdelivery lines, of one advertiser or of all. */
    @Format(value = "budgets.list-overdelivery", since = 5)
    public record ListOverdelivery(int period, @Nullable Long advertiserId, Page page)
            implements Request<OverdeliveryLines>, OfBudgets {}

    @Format(value = "budgets.overdelivery-lines", since = 5)
    public record OverdeliveryLines(
            List<Overdelivery> lines, @Nullable String nextCursor) {
        public static final OverdeliveryLines NONE = new OverdeliveryLines(List.of(), null);
    }

    /** One table of a closed period, as the lines that its seal's hash is over. */
    @Format(value = "budgets.export", since = 5)
    public record ExportTable(int period, BudgetStatement.Table table, Page page)
            implements Request<TableText>, OfBudgets {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    @Format(value = "budgets.table-text", since = 5)
    public record TableText(String lines, @Nullable String nextCursor) {}

    /**
     * The campaigns after a key whose figures may have changed since a {@link Spending#moment}. Fails with {@code OVERLOADED} if the
     * shard has no room for its campaigns.
     */
    @Format(value = "budgets.read-spending", since = 5)
    public record ReadSpending(long sinceMoment, long afterAdvertiserId, long afterCampaignId, int limit)
            implements Request<Spending>, OfBudgets {}

    /**
     * A page of campaigns, in order.
     *
     * @param moment rises with whatever changes a figure, and means the same on every replica. It is 0 while the shard is still summing
     * @param more whether further campaigns follow these
     */
    @Format(value = "budgets.spending", since = 5)
    public record Spending(long moment, long watermarkMs, byte[] rows, boolean more) {
        static final Spending UNFINISHED = new Spending(0, 0, new byte[0], true);

        public List<CampaignStanding> unpack() {
            return CampaignStanding.unpack(rows);
        }
    }
}
