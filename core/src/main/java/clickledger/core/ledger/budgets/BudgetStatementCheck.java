package clickledger.core.ledger.budgets;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.Sha256;
import clickledger.core.ledger.BudgetClose;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.WindowDigest;
import clickledger.core.ledger.budgets.BudgetStatement.Table;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link BudgetStatement} back, and hashes it for the seal. It shares no rule with the {@link BudgetCloser}: it holds each day
 * against the limits that the file names, and the totals against the days and the statement before. It fails with an
 * {@code IllegalStateException}.
 */
final class BudgetStatementCheck {
    private final KeyedFile file;
    private final KeyedCursor days;
    private final KeyedCursor limits;
    private final TableLine line = new TableLine();
    private final Map<Table, MessageDigest> digests = new EnumMap<>(Table.class);
    private CreditPostings.Total overdelivery = CreditPostings.Total.NONE;
    private boolean hasDay;

    private BudgetStatementCheck(KeyedFile file) {
        this.file = file;
        days = file.open(Table.CAMPAIGN_DAYS.stored);
        limits = file.open(Table.CAMPAIGNS.stored);
        hasDay = days.seek(0, 0, 0);
    }

    static BudgetClose of(KeyedFile file, @Nullable BudgetStatement previous) {
        BudgetStatementCheck check = new BudgetStatementCheck(file);
        check.checkTotals(
                previous == null
                        ? Collections.emptyIterator()
                        : previous.open(Table.CAMPAIGN_TOTALS).rowsFrom(0, 0, 0, CampaignTotal::at));
        long changes =
                check.countChanges(previous == null ? 0 : previous.close().changes());
        SortedMap<String, String> hashes = new TreeMap<>();
        for (Table table : Table.values()) {
            hashes.put(
                    table.label(),
                    HexFormat.of().formatHex(check.digestOf(table).digest()));
        }
        return new BudgetClose(changes, check.overdelivery, hashes);
    }

    private void checkTotals(Iterator<CampaignTotal> earlier) {
        long carried = 0;
        for (Iterator<CampaignTotal> totals = rows(Table.CAMPAIGN_TOTALS, CampaignTotal::at); totals.hasNext(); ) {
            CampaignTotal total = totals.next();
            total.writeLine(line);
            hash(Table.CAMPAIGN_TOTALS);
            checkDays(total);
            carried += weighed(total, total.billedBeforeMicros());
        }
        while (earlier.hasNext()) {
            CampaignTotal total = earlier.next();
            carried -= weighed(total, total.billedMicros());
        }
        require(!hasDay, "a campaign has days but no total");
        require(carried == 0, "it does not carry over the campaigns' totals");
    }

    private void checkDays(CampaignTotal total) {
        List<BudgetChange> changes = days.isOn(total.advertiserId(), total.campaignId()) ? changesOf(total) : List.of();
        BigInteger growth = BigInteger.ZERO;
        BigInteger reached = null;
        int standing = 0;
        for (; days.isOn(total.advertiserId(), total.campaignId()); hasDay = days.next()) {
            CampaignDay day = CampaignDay.at(days);
            day.writeLine(line);
            hash(Table.CAMPAIGN_DAYS);
            while (standing + 1 < changes.size() && changes.get(standing + 1).stampMs() < day.startMs()) {
                standing++;
            }
            checkLimits(day, changes.subList(standing, changes.size()));
            require(
                    reached == null || reached.equals(day.earlierMicros()),
                    "a campaign's days don't follow on from each other");
            reached = day.earlierMicros().add(day.billedMicros());
            growth = growth.add(day.billedMicros()).subtract(day.billedBeforeMicros());
            Overdelivery credited = day.overdelivery();
            if (credited.micros().signum() != 0) {
                overdelivery = overdelivery.plus(day.advertiserId(), credited.asSum());
            }
        }
        require(
                (reached == null || reached.equals(total.billedMicros()))
                        && total.billedBeforeMicros().add(growth).equals(total.billedMicros()),
                "a campaign's total is not that of its days");
    }

    /** The changes are oldest first, and begin with the one that stood when the day or the campaign began. */
    private static void checkLimits(CampaignDay day, List<BudgetChange> changes) {
        long daily = -1;
        long lifetime = -1;
        for (int at = 0; at < changes.size() && changes.get(at).stampMs() < day.endMs(); at++) {
            daily = Math.max(daily, changes.get(at).limits().dailyMicros());
            lifetime = Math.max(lifetime, changes.get(at).limits().lifetimeMicros());
        }
        require(
                daily == day.dailyMicros() && lifetime == day.lifetimeMicros(),
                "a day has other limits than its changes give");
        BigInteger billed = day.billedMicros();
        int toCost = billed.compareTo(day.costMicros());
        int toDaily = daily == BudgetChange.NO_LIMIT ? -1 : billed.compareTo(BigInteger.valueOf(daily));
        int toLifetime = lifetime == BudgetChange.NO_LIMIT
                ? -1
                : billed.add(day.earlierMicros()).compareTo(day.earlierMicros().max(BigInteger.valueOf(lifetime)));
        require(Math.max(toCost, Math.max(toDaily, toLifetime)) == 0, "a day bills past a limit, or less than it may");
    }

    private List<BudgetChange> changesOf(CampaignTotal total) {
        List<BudgetChange> newestFirst = new ArrayList<>(1);
        for (limits.seek(total.advertiserId(), total.campaignId(), KeyedCursor.FIRST);
                limits.isOn(total.advertiserId(), total.campaignId());
                limits.next()) {
            newestFirst.add(BudgetChange.at(limits));
        }
        return newestFirst.reversed();
    }

    /** The new ones must follow the earlier periods' with no gap. */
    private long countChanges(long earlier) {
        long count = earlier;
        long highest = earlier;
        for (Table table : List.of(Table.CAMPAIGNS, Table.CAMPAIGN_ADS)) {
            for (Iterator<BudgetChange> changes = rows(table, BudgetChange::at); changes.hasNext(); ) {
                BudgetChange change = changes.next();
                change.writeLine(line);
                hash(table);
                count += change.number() > earlier ? 1 : 0;
                highest = Math.max(highest, change.number());
            }
        }
        require(count == highest, "it lacks some of the period's budget changes");
        return count;
    }

    private <T> Iterator<T> rows(Table table, Function<KeyedCursor, T> read) {
        return file.open(table.stored).rowsFrom(0, 0, 0, read);
    }

    private void hash(Table table) {
        digestOf(table).update(line.end().getBytes(UTF_8));
    }

    private MessageDigest digestOf(Table table) {
        return digests.computeIfAbsent(table, _ -> Sha256.newDigest());
    }

    private static long weighed(CampaignTotal total, BigInteger micros) {
        return WindowDigest.of(total.advertiserId(), total.campaignId(), 0, 0, 0, micros.longValue());
    }

    private static void require(boolean holds, String problem) {
        if (!holds) {
            throw new IllegalStateException(problem);
        }
    }
}
