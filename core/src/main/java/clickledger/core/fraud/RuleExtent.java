package clickledger.core.fraud;

import clickledger.core.io.Wire;
import clickledger.core.tokens.Token.Act;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How far a saved {@link RuleTable} had got. No rule or retraction is ever dropped, so every later state of its history has these. */
public record RuleExtent(
        int rules, long retractions, @Nullable Creation last) {
    public record Creation(String key, Act act) {}

    public static RuleExtent of(byte[] saved) {
        List<RuleTable.Stored> all = decode(saved);
        return new RuleExtent(all.size(), retractions(all), all.isEmpty() ? null : creation(all.getLast()));
    }

    public boolean isIn(byte[] saved) {
        List<RuleTable.Stored> all = decode(saved);
        return all.size() >= rules
                && retractions(all.subList(0, rules)) >= retractions
                && (rules == 0 || creation(all.get(rules - 1)).equals(last));
    }

    private static List<RuleTable.Stored> decode(byte[] saved) {
        return Wire.decode(saved, RuleTable.Saved.class).rules();
    }

    private static long retractions(List<RuleTable.Stored> all) {
        return all.stream().filter(stored -> stored.rule().retracted() != null).count();
    }

    private static Creation creation(RuleTable.Stored stored) {
        return new Creation(stored.key(), stored.rule().created());
    }
}
