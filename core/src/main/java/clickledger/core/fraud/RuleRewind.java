package clickledger.core.fraud;

import clickledger.core.fraud.Rule.Outcome;
import clickledger.core.fraud.Rule.State;
import clickledger.core.fraud.RuleTable.Saved;
import clickledger.core.fraud.RuleTable.Stored;
import clickledger.core.io.Wire;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fits the rules to click shards that were copied while they ran. A void needs its rule, so the rules must be taken after
 * the click shards. A rule's progress needs its voids, so that must be taken before them. The restored rule then does
 * again what lies between, which is safe because each of its verdicts has a fixed id.
 */
public final class RuleRewind {
    private RuleRewind() {}

    /** The rules and retractions of the {@code later} state of a {@link RuleTable}, with the {@code earlier} progress. */
    public static byte[] between(byte[] earlier, byte[] later, ClusterSpec spec) {
        Saved earliest = Wire.decode(earlier, Saved.class);
        List<Stored> before = earliest.rules();
        List<Stored> rewound = new ArrayList<>();
        Saved latest = Wire.decode(later, Saved.class);
        for (Stored now : latest.rules()) {
            Stored then = rewound.size() < before.size()
                    ? before.get(rewound.size())
                    : Stored.created(now.key(), now.rule(), spec.initialMap());
            RuleTable.Backfilling since = latest.backfilling();
            if (since != null && !since.equals(earliest.backfilling())) {
                then = then.expecting(since);
            }
            rewound.add(rewind(now, then, spec.calendar()));
        }
        return Wire.encode(new Saved(rewound, latest.answers(), latest.backfilling()));
    }

    private static Stored rewind(Stored now, Stored then, BillingCalendar calendar) {
        boolean retractedSince = now.rule().retracted() != null && then.rule().retracted() == null;
        Outcome outcome = retractedSince
                ? now.rule().outcome().in(State.RETRACTING, null)
                : then.rule().outcome();
        // The later figures may have dropped the earlier outbox's late voids already.
        Work work = retractedSince ? then.work().withOutboxCosts(null) : then.work();
        // A retraction must also find the voids that were stored meanwhile, which lie past the earlier pass.
        boolean firstVoidsSince =
                work.voidsFrom().isEmpty() && !now.work().voidsFrom().isEmpty();
        return new Stored(
                now.key(),
                now.rule().with(outcome),
                firstVoidsSince ? work.withVoidsFrom(work.pass().end()) : work,
                review(now, then, calendar));
    }

    /**
     * A burst spans shards, so one that was copied later may have voids for clicks that an earlier one lacks. A review
     * withdraws them, once senders can no longer repeat those clicks.
     */
    private static Review.@Nullable Asked review(Stored now, Stored then, BillingCalendar calendar) {
        if (now.rule().terms().maxClicksPerMinute() == null
                || now.rule().outcome().voidedClicks() == then.rule().outcome().voidedClicks()) {
            return now.review();
        }
        long lastMinuteEndMs = ClickRules.windowStartMs(now.work().pass().endMs() + ClickRules.MAX_AHEAD_MS) + 60_000;
        int period = calendar.firstUncutPeriod(lastMinuteEndMs + ClickRules.MAX_AGE_MS);
        return Review.Asked.again(now.review(), period);
    }
}
