package clickledger.core.clicks.verdicts;

import clickledger.core.model.ItemStatus;
import org.jspecify.annotations.Nullable;

/**
 * What became of one verdict. Its text is in the archive alone, at its position.
 *
 * @param click the one that a void took effect on, at {@code tookEffect}
 * @param waitedUntold it waited under version 1 of the rules, which didn't note whether and when its click came
 */
public record ToldVerdict(
        Moment stored,
        ItemStatus status,
        @Nullable Charge click,
        @Nullable Moment tookEffect,
        @Nullable Moment withdrawn,
        boolean waitedUntold) {

    ToldVerdict standingOn(Charge found, Moment now) {
        return new ToldVerdict(stored, status, found, now, withdrawn, false);
    }

    public ToldVerdict withdrawnAt(Moment now) {
        return new ToldVerdict(stored, status, click, tookEffect, now, waitedUntold);
    }
}
