package clickledger.core.credits;

import clickledger.core.credits.CreditRequests.NotAccepted;
import clickledger.core.credits.CreditRequests.Outcome;
import clickledger.core.credits.CreditRequests.Outcomes;
import clickledger.core.model.BillingCalendar;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides which of some requests' credits are new, as if they came one by one at one stamp. It waits for the disk. */
final class CreditJudge {
    /** It bounds the memory of a seal, and the sums that a ledger shard holds for it. */
    static final int MAX_IN_A_PERIOD = 2_000_000;

    /** What becomes of one request. */
    record Judged(List<GivenCredit> fresh, Outcomes outcomes) {}

    private final List<GivenCredit> credits;
    private final Map<String, List<Integer>> placesById = new HashMap<>();

    /** The answers for the places whose id is taken. */
    private final Map<Integer, NotAccepted> repeats = new HashMap<>();

    private final int today;
    private final int period;
    private long room;

    private CreditJudge(BookReader book, BillingCalendar calendar, long stampMs, List<GivenCredit> credits) {
        this.credits = credits;
        today = calendar.periodOf(stampMs);
        period = calendar.firstUncutPeriod(stampMs);
        room = MAX_IN_A_PERIOD - (book.endNumber() - book.firstNumberOf(period));
        for (int place = 0; place < credits.size(); place++) {
            placesById
                    .computeIfAbsent(credits.get(place).id(), _ -> new ArrayList<>(1))
                    .add(place);
        }
        book.find(placesById.keySet()).forEach(entry -> takeId(entry.credit()));
    }

    static List<Judged> judge(
            BookReader book, BillingCalendar calendar, long stampMs, List<List<GivenCredit>> requests) {
        CreditJudge judge = new CreditJudge(
                book, calendar, stampMs, requests.stream().flatMap(List::stream).toList());
        List<Judged> judged = new ArrayList<>();
        int first = 0;
        for (List<GivenCredit> request : requests) {
            judged.add(judge.judgeRequest(first, request.size()));
            first += request.size();
        }
        return judged;
    }

    private Judged judgeRequest(int first, int count) {
        List<GivenCredit> fresh = new ArrayList<>();
        List<NotAccepted> others = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            GivenCredit credit = credits.get(first + index);
            NotAccepted objection = objection(index, credit, repeats.get(first + index));
            if (objection == null) {
                fresh.add(credit);
                takeId(credit);
                room--;
            } else {
                others.add(objection);
            }
        }
        return new Judged(fresh, new Outcomes(others));
    }

    private @Nullable NotAccepted objection(int index, GivenCredit credit, @Nullable NotAccepted repeat) {
        if (repeat != null) {
            return new NotAccepted(index, repeat.outcome(), repeat.detail());
        }
        if (credit.servicePeriod() != null && credit.servicePeriod() > today) {
            return new NotAccepted(
                    index, Outcome.IN_FUTURE, "service_period is after today, " + BillingCalendar.name(today));
        }
        return room > 0
                ? null
                : new NotAccepted(
                        index,
                        Outcome.PERIOD_FULL,
                        BillingCalendar.name(period) + " has the limit of " + MAX_IN_A_PERIOD
                                + " credits; send it again after that period's cut");
    }

    private void takeId(GivenCredit holder) {
        for (int place : Objects.requireNonNull(placesById.get(holder.id()))) {
            repeats.put(place, NotAccepted.ofRepeat(place, holder, credits.get(place)));
        }
    }
}
