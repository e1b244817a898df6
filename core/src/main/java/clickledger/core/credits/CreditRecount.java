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

    private final BookReader book;
    private final ShardMap map;
    private final MessageDigest digest = Sha256.newDigest();
    private final List<CreditPostings.Total> totals;
    private final Set<String> uncheckedIds = new HashSet<>();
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
                HexFormat.of().formatHex(recount.digest.digest()), ByShard.inIdOrder(recount.totals));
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
                add(entry);
            }
        }
    }

    private void add(CreditEntry entry) {
        Credit credit = entry.credit();
        if (!uncheckedIds.add(credit.id())) {
            throw enteredTwice(entry);
        }
        digest.update(lineOf(entry).getBytes(UTF_8));
        int shard = map.ledgerShardOf(credit.advertiserId()).index();
        totals.set(shard, totals.get(shard).plus(credit.advertiserId(), CreditSum.of(credit.amountMicros())));
        next++;
        if (uncheckedIds.size() == IDS_AT_ONCE) {
            checkIds();
        }
    }

    private void checkIds() {
        long firstUnchecked = next - uncheckedIds.size();
        for (long number : book.candidatesFor(uncheckedIds).toLongArray()) {
            if (number < firstUnchecked
                    && uncheckedIds.contains(book.entry(number).credit().id())) {
                throw enteredTwice(book.entry(number));
            }
        }
        uncheckedIds.clear();
    }

    private static Refusal enteredTwice(CreditEntry entry) {
        return new Refusal(
                Refusal.Code.CONFLICT, "credit entry " + entry.number() + " shares its credit_id with another");
    }

    /** docs/internals/credits.md specifies the bytes, which never change. */
    private static String lineOf(CreditEntry entry) {
        Credit credit = entry.credit();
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
