package clickledger.core.verdicts;

import clickledger.core.clicks.ClickStory.StoredVerdict;
import clickledger.core.clicks.ItemStatus;
import clickledger.core.model.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the rules again over an id's verdicts, to find which of them turned one click void or reinstated it. */
public final class VoidReplay {
    /** Any other click with the same id. No real click has these ids. */
    private static final Charge OTHER = new Charge(0, 0, 0, 0);

    private static final Charge CLICK = new Charge(0, 1, 0, 0);

    private final VerdictHistory history = new VerdictHistory();
    private final Watcher watcher = new Watcher();
    private final List<Flip> flips = new ArrayList<>();

    /** {@code position} and {@code stampMs} are the verdict's, or the click's if the verdict waited for it. */
    public record Flip(boolean voids, StoredVerdict verdict, long position, long stampMs) {}

    private static final class Watcher implements VoidChanges {
        boolean isVoid;

        @Override
        public void voided(Charge click) {
            isVoid |= click.equals(CLICK);
        }

        @Override
        public void reinstated(Charge click) {
            isVoid &= !click.equals(CLICK);
        }
    }

    private VoidReplay() {}

    /**
     * The flips of the click that has this position and stamp.
     *
     * @param findsClick whether a later void that found a click found this one
     */
    public static List<Flip> flips(
            List<StoredVerdict> verdicts, long position, long stampMs, Predicate<StoredVerdict> findsClick) {
        VoidReplay replay = new VoidReplay();
        List<StoredVerdict> before =
                verdicts.stream().filter(stored -> stored.position() < position).toList();
        before.forEach(stored -> replay.apply(stored, _ -> false));
        replay.history.addClick(CLICK, stampMs, replay.watcher);
        before.stream()
                .filter(replay::standsOnClick)
                .findFirst()
                .ifPresent(waited -> replay.flips.add(new Flip(true, waited, position, stampMs)));
        verdicts.subList(before.size(), verdicts.size()).forEach(stored -> replay.apply(stored, findsClick));
        return replay.flips;
    }

    private boolean standsOnClick(StoredVerdict stored) {
        VerdictHistory.Key key = history.keys.get(stored.verdict().verdictId());
        return key != null && CLICK.equals(key.target) && key.voidMs == stored.stampMs();
    }

    private void apply(StoredVerdict stored, Predicate<StoredVerdict> findsClick) {
        boolean wasVoid = watcher.isVoid;
        Verdict verdict = stored.verdict();
        if (verdict.action() == Verdict.Action.VOID) {
            history.addVoid(verdict.verdictId(), stored.stampMs(), () -> target(stored, findsClick), watcher);
        } else {
            history.addRetraction(verdict.verdictId(), stored.stampMs(), watcher);
        }
        if (watcher.isVoid != wasVoid) {
            flips.add(new Flip(watcher.isVoid, stored, stored.position(), stored.stampMs()));
        }
    }

    private static @Nullable Charge target(StoredVerdict stored, Predicate<StoredVerdict> findsClick) {
        return stored.status() == ItemStatus.PENDING ? null : findsClick.test(stored) ? CLICK : OTHER;
    }
}
