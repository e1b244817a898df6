package clickledger.core.clicks.ids;

import clickledger.core.model.ClickRules;
import org.jspecify.annotations.Nullable;

/** Seeks the click that a key names, unless that was backfilled. Give it only clicks. */
public final class ClickSeeker implements IdHistory.Seeker {
    private final IdHistory.ClickKey key;
    private @Nullable StoredAttempt found;

    public ClickSeeker(IdHistory.ClickKey key) {
        this.key = key;
    }

    public IdHistory.ClickKey key() {
        return key;
    }

    public @Nullable StoredAttempt found() {
        return found;
    }

    @Override
    public String clickId() {
        return key.clickId();
    }

    @Override
    public long fromMs() {
        return key.eventTimeMs() - ClickRules.MAX_AHEAD_MS;
    }

    @Override
    public long toMs() {
        return key.eventTimeMs() + ClickRules.MAX_AGE_MS;
    }

    @Override
    public void take(StoredAttempt click) {
        if (found == null && click.attempt().eventTimeMs() == key.eventTimeMs()) {
            found = click;
        }
    }

    @Override
    public boolean isDone() {
        return found != null;
    }
}
