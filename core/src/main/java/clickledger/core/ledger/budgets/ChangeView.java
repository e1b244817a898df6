package clickledger.core.ledger.budgets;

import clickledger.core.io.FileStore;
import clickledger.core.ledger.budgets.BudgetChange.Kind;
import clickledger.core.model.BillingCalendar;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A shard's budget changes up to a number, as far as they are stamped before a time. Safe for any thread. */
public record ChangeView(
        FileStore store,
        List<ChangeRun> runs,
        List<UnfiledChanges> unfiled,
        Map<String, BillingCalendar> calendars,
        long throughNumber,
        long beforeMs) {
    ChangeView before(long cutMs) {
        return new ChangeView(store, runs, unfiled, calendars, throughNumber, cutMs);
    }

    ChangeView through(long number) {
        return new ChangeView(store, runs, unfiled, calendars, number, beforeMs);
    }

    boolean isEmpty() {
        return throughNumber == 0
                || (runs.isEmpty()
                                ? unfiled.getFirst().first().stampMs()
                                : runs.getFirst().firstStampMs())
                        >= beforeMs;
    }

    BillingCalendar calendarOf(BudgetChange campaign) {
        return Objects.requireNonNull(calendars.get(campaign.limits().zone()));
    }

    /** Of the changes of one kind that follow a number. */
    ChangeCursor open(Kind kind, long afterNumber) {
        List<ChangeCursor.Source> oldestFirst = new ArrayList<>();
        for (ChangeRun run : runs) {
            if (run.lastNumber() > afterNumber && run.firstNumber() <= throughNumber && run.firstStampMs() < beforeMs) {
                oldestFirst.add(new ChangeCursor.InFile(run.open(store, kind)));
            }
        }
        for (UnfiledChanges changes : unfiled) {
            if (changes.last().number() > afterNumber) {
                oldestFirst.add(new ChangeCursor.InMemory(changes.of(kind)));
            }
        }
        return new ChangeCursor(List.copyOf(oldestFirst.reversed()), afterNumber, throughNumber, beforeMs);
    }
}
