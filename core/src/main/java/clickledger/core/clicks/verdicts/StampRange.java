package clickledger.core.clicks.verdicts;

import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.StoredAttempt;
import java.util.function.Consumer;

/** Wants every attempt of an id between two stamps. */
record StampRange(String clickId, long fromMs, long toMs, Consumer<StoredAttempt> into) implements IdHistory.Seeker {
    /** Without the attempts that were stored from a moment on. */
    StampRange before(Moment moment) {
        return new StampRange(clickId, fromMs, Math.min(toMs, moment.stampMs()), attempt -> {
            if (attempt.position() < moment.position()) {
                into.accept(attempt);
            }
        });
    }

    @Override
    public void take(StoredAttempt attempt) {
        into.accept(attempt);
    }

    @Override
    public boolean isDone() {
        return false;
    }
}
