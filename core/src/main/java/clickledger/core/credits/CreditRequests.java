package clickledger.core.credits;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.model.ByShard;
import clickledger.core.replica.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the control shard answers about credits. All but {@link Recount} need its leader. */
public final class CreditRequests {

    private CreditRequests() {}

    /**
     * Enters the credits that are new, as if one by one.
     *
     * @param preview whether only to say what would become of them
     */
    @Format(value = "credits.store", since = 3)
    public record Store(String author, byte[] credits, boolean preview) implements Request<Outcomes> {
        public static Store of(String author, List<GivenCredit> credits, boolean preview) {
            return new Store(author, GivenCredit.pack(credits), preview);
        }

        public int count() {
            return GivenCredit.unpack(credits).size();
        }

        @Override
        public Lane lane() {
            return Lane.BULK;
        }

        @Override
        public Outcomes despiteAnotherTry(Outcomes answer) {
            return new Outcomes(answer.notAccepted().stream()
                    .map(item -> item.outcome() == Outcome.DUPLICATE || item.outcome() == Outcome.CONFLICT
                            ? item
                            : new NotAccepted(item.index(), Outcome.UNKNOWN, "an earlier try may have stored it"))
                    .toList());
        }
    }

    /** Why a credit made no entry. */
    public enum Outcome {
        DUPLICATE,
        CONFLICT,
        IN_FUTURE,
        PERIOD_FULL,
        UNKNOWN
    }

    public record NotAccepted(
            int index, Outcome outcome, @Nullable String detail) {
        /** Of a credit whose id {@code first} has taken. */
        public static NotAccepted ofRepeat(int index, GivenCredit first, GivenCredit repeat) {
            return first.equals(repeat)
                    ? new NotAccepted(index, Outcome.DUPLICATE, null)
                    : new NotAccepted(
                            index,
                            Outcome.CONFLICT,
                            "an earlier credit with this credit_id differs in its "
                                    + String.join(", ", first.differencesFrom(repeat))
                                    + "; another credit needs a new credit_id");
        }
    }

    @Format(value = "credits.outcomes", since = 3)
    public record Outcomes(List<NotAccepted> notAccepted) {}

    /** The entry with this credit id, if there is one. */
    @Format(value = "credits.find", since = 3)
    public record Find(String caller, String creditId) implements Request<Entries> {}

    /**
     * The entries that follow a number, in order. A page of long texts ends early.
     *
     * @param asBilled whether a repeat and its reversal have the amount 0. In a period's list they always do
     */
    @Format(value = "credits.list", since = 3)
    public record ListEntries(
            String caller,
            @Nullable Long advertiserId,
            @Nullable Integer period,
            long afterNumber,
            int limit,
            @Since(4) boolean asBilled)
            implements Request<Entries> {
        public ListEntries(
                String caller, @Nullable Long advertiserId, @Nullable Integer period, long afterNumber, int limit) {
            this(caller, advertiserId, period, afterNumber, limit, false);
        }

        public ListEntries after(long number) {
            return new ListEntries(caller, advertiserId, period, number, limit, asBilled);
        }

        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    @Format(value = "credits.entries", since = 3)
    public record Entries(byte[] rows, boolean more) {
        public List<CreditEntry> unpack() {
            return CreditEntry.unpack(rows);
        }
    }

    /** Any replica that has the period's cut answers from its own files. That may take many seconds; asking again joins the work. */
    @Format(value = "credits.recount", since = 3)
    public record Recount(int period, long firstNumber) implements Request<Recounted> {}

    /**
     * {@code sha256} is over the period's entries, and {@code totals} has one for each ledger shard.
     *
     * @param repeats the numbers of the first entries that repeat an id and are not reversed, if any. The rest is then void
     */
    @Format(value = "credits.recounted", since = 3)
    public record Recounted(
            String sha256,
            ByShard<CreditPostings.Total> totals,
            @Since(4) @Nullable List<Long> repeats) {}
}
