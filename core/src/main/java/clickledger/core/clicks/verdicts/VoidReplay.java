package clickledger.core.clicks.verdicts;

import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.Verdict;
import java.util.ArrayList;
import java.util.List;

/** Runs the rules again over an id's verdicts, to find which of them turned one click void or reinstated it. */
public final class VoidReplay implements VoidChanges {
    private final VerdictHistory history = new VerdictHistory();
    private final List<Flip> flips = new ArrayList<>();
    private final Charge click;
    private boolean isVoid;

    /** {@code position} and {@code stampMs} are the verdict's, or the click's if the verdict waited for it. */
    public record Flip(boolean voids, AnsweredVerdict verdict, long position, long stampMs) {}

    private VoidReplay(Charge click) {
        this.click = click;
    }

    public static List<Flip> flips(List<AnsweredVerdict> verdicts, StoredAttempt click) {
        VoidReplay replay = new VoidReplay(clickAt(click.attempt().eventTimeMs()));
        List<AnsweredVerdict> before = verdicts.stream()
                .filter(stored -> stored.position() < click.position())
                .toList();
        before.forEach(replay::apply);
        replay.history.addClick(replay.click, click.stampMs(), replay);
        before.stream()
                .filter(replay::standsOnClick)
                .findFirst()
                .ifPresent(waited -> replay.flips.add(new Flip(true, waited, click.position(), click.stampMs())));
        verdicts.subList(before.size(), verdicts.size()).forEach(replay::apply);
        return replay.flips;
    }

    @Override
    public void voided(Charge changed) {
        isVoid |= changed.equals(click);
    }

    @Override
    public void reinstated(Charge changed) {
        isVoid &= !changed.equals(click);
    }

    private boolean standsOnClick(AnsweredVerdict stored) {
        VerdictHistory.Key key = history.keys.get(stored.verdict().verdictId());
        return key != null && click.equals(key.target) && key.voidMs == stored.stampMs();
    }

    private void apply(AnsweredVerdict stored) {
        boolean wasVoid = isVoid;
        Verdict verdict = stored.verdict();
        Long foundMs = stored.foundMs();
        if (verdict.action() == Verdict.Action.VOID) {
            history.addVoid(verdict.verdictId(), stored.stampMs(), foundMs == null ? null : clickAt(foundMs), this);
        } else {
            history.addRetraction(verdict.verdictId(), stored.stampMs(), this);
        }
        if (isVoid != wasVoid) {
            flips.add(new Flip(isVoid, stored, stored.position(), stored.stampMs()));
        }
    }

    /** The event time alone tells an id's clicks apart. */
    private static Charge clickAt(long eventTimeMs) {
        return new Charge(0, 0, eventTimeMs, 0);
    }
}
