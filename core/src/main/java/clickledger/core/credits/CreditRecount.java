package clickledger.core.credits;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.Sha256;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.CreditSum;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Refusal;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Counts one period's credits again, entry by entry. It trusts neither the leader's lookups nor its sums: it goes on from the last
 * seal, finds the period by its cuts, and looks each id up in this replica's own index.
 */
final class CreditRecount {
    private static final int IDS_AT_ONCE = 100_000;

    /** The next recount finds the rest. */
    private static final int MAX_REPEATS = 10_000;

    private final BookReader book;
    private final ShardMap map;
    private final MessageDigest digest = Sha256.newDigest();
    private final List<CreditPostings.Total> totals;
    private final List<String> uncheckedIds = new ArrayList<>();
    private final List<Long> repeats = new ArrayList<>();
    private long next;

    private CreditRecount(BookReader book, ShardMap map, long firstNumber) {
        this.book = book;
        this.map = map;
        totals = new ArrayList<>(Collections.nCopies(map.ledgerShards().size(), CreditPostings.Total.NONE));
        next = firstNumber;
    }

    static CreditRequests.Recounted of(
            BookReader book, BillingCalendar calendar, ShardMap map, CreditRequests.Recount request) {
        CreditRecount recount = new CreditRecount(book, map, request.firstNumber());
        recount.addStamped(calendar.cutMs(request.period() - 1), calendar.cutMs(request.period()));
        recount.checkIds();
        return new CreditRequests.Recounted(
                HexFormat.of().formatHex(recount.digest.digest()),
                ByShard.inIdOrder(recount.totals),
                recount.repeats.isEmpty() ? null : List.copyOf(recount.repeats));
    }

    private void addStamped(long fromMs, long cutMs) {
        while (next < book.endNumber()) {
            for (CreditEntry entry : book.someOf(next, book.endNumber())) {
                if (entry.stampMs() >= cutMs) {
                    return;
                }
                if (entry.number() != next || entry.stampMs() < fromMs) {
                    throw new Refusal(Refusal.Code.CONFLICT, "credit entry " + next + " is out of order");
                }
                add(book.asBilled(entry));
            }
        }
    }

    private void add(CreditEntry entry) {
        GivenCredit credit = entry.credit();
        uncheckedIds.add(credit.id());
        digest.update(lineOf(entry).getBytes(UTF_8));
        int shard = map.ledgerShardOf(credit.advertiserId()).index();
        totals.set(shard, totals.get(shard).plus(credit.advertiserId(), CreditSum.of(credit.amountMicros())));
        next++;
        if (uncheckedIds.size() == IDS_AT_ONCE) {
            checkIds();
        }
    }

    /** Only the first entry of an id is billed, and that one always is. */
    private void checkIds() {
        long firstUnchecked = next - uncheckedIds.size();
        Set<String> taken = new HashSet<>();
        book.candidatesFor(Set.copyOf(uncheckedIds))
                .longStream()
                .filter(number -> number < firstUnchecked)
                .forEach(number -> taken.add(book.entry(number).credit().id()));
        for (int at = 0; at < uncheckedIds.size(); at++) {
            long number = firstUnchecked + at;
            boolean isFirst = taken.add(uncheckedIds.get(at));
            if (isFirst && !book.isBilled(number)) {
                throw new Refusal(Refusal.Code.CONFLICT, "credit entry " + number + " is no repeat, but is not billed");
            }
            if (!isFirst && book.isBilled(number) && repeats.size() < MAX_REPEATS) {
                repeats.add(number);
            }
        }
        uncheckedIds.clear();
    }

    /** docs/internals/credits.md specifies the bytes, which never change. */
    private static String lineOf(CreditEntry entry) {
        GivenCredit credit = entry.credit();
        return entry.number() + "," + entry.stampMs() + "," + credit.advertiserId() + "," + credit.amountMicros() + ","
                + credit.kind().label() + "," + Objects.requireNonNullElse(credit.adId(), 0L) + ","
                + (credit.servicePeriod() == null ? "" : BillingCalendar.name(credit.servicePeriod())) + ","
                + counted(credit.id()) + "," + counted(entry.author()) + "," + counted(credit.reason()) + ","
                + counted(Objects.requireNonNullElse(credit.publicReason(), "")) + "\n";
    }

    private static String counted(String text) {
        return text.getBytes(UTF_8).length + ":" + text;
    }
}
