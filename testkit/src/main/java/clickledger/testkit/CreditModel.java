package clickledger.testkit;

import clickledger.core.credits.CreditEntry;
import clickledger.core.credits.CreditRequests;
import clickledger.core.credits.GivenCredit;
import clickledger.core.model.BillingCalendar;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The rules of credits in docs/counting.md, as simply as they can be put. */
public final class CreditModel {
    /** What a sender is told. */
    public enum Answer {
        ACCEPTED,
        DUPLICATE,
        CONFLICT,
        IN_FUTURE
    }

    private final BillingCalendar calendar;
    private final Map<String, CreditEntry> byId = new LinkedHashMap<>();

    public CreditModel(BillingCalendar calendar) {
        this.calendar = calendar;
    }

    /** What the control shard has answered for each of so many credits. */
    public static List<Answer> answersOf(CreditRequests.Outcomes outcomes, int credits) {
        List<Answer> answers = new ArrayList<>(Collections.nCopies(credits, Answer.ACCEPTED));
        outcomes.notAccepted()
                .forEach(item ->
                        answers.set(item.index(), Answer.valueOf(item.outcome().name())));
        return answers;
    }

    public Answer add(GivenCredit credit, String author, long stampMs) {
        CreditEntry first = byId.get(credit.id());
        if (first != null) {
            return first.credit().equals(credit) ? Answer.DUPLICATE : Answer.CONFLICT;
        }
        if (credit.servicePeriod() != null && calendar.startMs(credit.servicePeriod()) > stampMs) {
            return Answer.IN_FUTURE;
        }
        byId.put(credit.id(), new CreditEntry(byId.size() + 1L, stampMs, author, credit));
        return Answer.ACCEPTED;
    }

    public List<CreditEntry> entries() {
        return List.copyOf(byId.values());
    }

    public List<CreditEntry> billedTo(int period) {
        return byId.values().stream()
                .filter(entry -> calendar.periodOf(entry.stampMs() - calendar.graceMs()) == period)
                .toList();
    }
}
