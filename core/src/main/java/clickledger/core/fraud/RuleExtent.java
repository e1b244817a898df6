package clickledger.core.fraud;

import clickledger.core.io.Wire;
import clickledger.core.tokens.Token.Act;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far a saved {@link RuleTable} had got. No rule or retraction is ever dropped, so every later state of its history has these.
 *
 * @param retracted the places of those rules in the table
 */
public record RuleExtent(
        int rules, List<Integer> retracted, @Nullable Creation last) {
    public record Creation(String key, Act act) {}

    public static RuleExtent of(byte[] saved) {
        List<RuleTable.Stored> all = decode(saved);
        return new RuleExtent(all.size(), retracted(all), all.isEmpty() ? null : creation(all.getLast()));
    }

    public boolean isIn(byte[] saved) {
        List<RuleTable.Stored> all = decode(saved);
        return all.size() >= rules
                && retracted.stream().allMatch(place -> isRetracted(all.get(place)))
                && (rules == 0 || creation(all.get(rules - 1)).equals(last));
    }

    private static List<RuleTable.Stored> decode(byte[] saved) {
        return Wire.decode(saved, RuleTable.Saved.class).rules();
    }

    private static List<Integer> retracted(List<RuleTable.Stored> all) {
        return IntStream.range(0, all.size())
                .filter(place -> isRetracted(all.get(place)))
                .boxed()
                .toList();
    }

    private static boolean isRetracted(RuleTable.Stored stored) {
        return stored.rule().retracted() != null;
    }

    private static Creation creation(RuleTable.Stored stored) {
        return new Creation(stored.key(), stored.rule().created());
    }
}
