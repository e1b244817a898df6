package clickledger.storage.clicks;

import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import java.util.stream.IntStream;

/** Short ways to write attempts and verdicts. */
final class SampleRows {
    private SampleRows() {}

    static Attempt click(String clickId, long eventTimeMs) {
        return new Attempt(clickId, 17, 4211, eventTimeMs, 250_000, null);
    }

    /** Clicks whose ids are numbered after the prefix, each on an ad of its own. */
    static Attempt[] coldClicks(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> new Attempt(prefix + i, 1 + i % 97, 1 + i, LoneShard.START_MS, 1000, null))
                .toArray(Attempt[]::new);
    }

    static FraudVerdict voidOf(String verdictId, String clickId, Long eventTimeMs) {
        return new FraudVerdict(verdictId, clickId, FraudVerdict.Action.VOID, "click farm", eventTimeMs, "analyst");
    }

    static FraudVerdict retractionOf(String verdictId, String clickId) {
        return new FraudVerdict(verdictId, clickId, FraudVerdict.Action.RETRACT, null, null, "analyst");
    }
}
