package clickledger.core.replica;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The rule by which replicas' results are compared: a value is right if most members have made it. So two values are never
 * both right, and a further answer never undoes a decision.
 *
 * @param members the shard's voters. No other node's word counts
 */
public record Quorum(List<Integer> members) {
    /** Whether these nodes decide, if they agree. */
    public boolean isReachedBy(Collection<Integer> nodes) {
        return isMajority(members.stream().filter(nodes::contains).count());
    }

    /** The right value, or nothing while the answers are too few or split. */
    public <V> Optional<V> decide(Map<Integer, V> answersByNode) {
        List<V> counted = members.stream()
                .map(answersByNode::get)
                .filter(Objects::nonNull)
                .toList();
        return counted.stream()
                .filter(value -> isMajority(Collections.frequency(counted, value)))
                .findFirst();
    }

    private boolean isMajority(long count) {
        return count > members.size() / 2;
    }
}
