package clickledger.core.clicks.verdicts;

import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.StoredAttempt;
import java.util.function.Consumer;

/** Wants every attempt of an id between two stamps. */
record StampRange(String clickId, long fromMs, long toMs, Consumer<StoredAttempt> into) implements IdHistory.Seeker {
    @Override
    public void take(StoredAttempt attempt) {
        into.accept(attempt);
    }

    @Override
    public boolean isDone() {
        return false;
    }
}
