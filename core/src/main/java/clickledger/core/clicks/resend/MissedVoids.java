package clickledger.core.clicks.resend;

import clickledger.core.clicks.verdicts.Verdicts;
import clickledger.core.model.FraudVerdict;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Leaves a lost void to the operator if a retraction that could not find it may have undone it. That may as well be the repeat of one from
 * before the void. A miss has the stamp of the entry before it. So it may seem earlier than a void that it followed, but then the void was never
 * committed.
 */
final class MissedVoids {
    /** Of several voids with one key, a later one has no worse a fate than an earlier one. The best comes first. */
    enum Fate {
        REPLAYED,
        LISTED,
        KNOWN
    }

    private record Key(String clickId, String verdictId) {}

    private final Verdicts.Outlook stored;
    private final Map<Key, Fate> voids = new HashMap<>();

    MissedVoids(Verdicts.Outlook stored) {
        this.stored = stored;
    }

    /** It takes each id's rows in their order. */
    Fate fateOf(ResendStories.Row row) {
        FraudVerdict verdict = row.lost().verdict();
        if (verdict == null) {
            return Fate.REPLAYED;
        }
        Key key = new Key(verdict.clickId(), verdict.verdictId());
        Verdicts.Rehearsal id = stored.of(verdict.clickId());
        if (verdict.action() == FraudVerdict.Action.VOID) {
            Fate fate = voids.merge(key, ofVoid(row, verdict, id), BinaryOperator.minBy(Comparator.naturalOrder()));
            return fate == Fate.LISTED && id.holdsKey(verdict) ? Fate.KNOWN : fate;
        }
        // A last write may be the first try of the very retraction that missed, but only if the void that it found is
        // kept out.
        if (row.committed() || voids.getOrDefault(key, Fate.REPLAYED) == Fate.REPLAYED) {
            return Fate.REPLAYED;
        }
        return id.holdsRetraction(verdict) ? Fate.KNOWN : Fate.LISTED;
    }

    private static Fate ofVoid(ResendStories.Row row, FraudVerdict verdict, Verdicts.Rehearsal id) {
        return id.hasMissedAfter(verdict, row.committed() ? row.lost().stampMs() : Long.MIN_VALUE)
                ? Fate.LISTED
                : Fate.REPLAYED;
    }
}
