package clickledger.cluster.compare;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import clickledger.core.replica.StateDigest;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Asks any replica for the values of those of these digests that it has made lately. */
@Format("replica.read-claims")
public record ReadDigests(List<String> names) implements Request<ReadDigests.Values> {
    static ReadDigests of(List<StateDigest> digests) {
        return new ReadDigests(digests.stream().map(StateDigest::name).toList());
    }

    @Format("replica.digests")
    public record Values(SortedMap<String, Long> byName) {
        /** No digest has this name.  */
        private static final String PASSED_INDEX = "";

        /** Goes before the name of a digest that the replica has only copied. */
        private static final String COPIED = "copied: ";

        /** Goes before the name, in a further entry. */
        private static final String MADE_TWICE = "made twice: ";

        static Values ofVotes(Map<String, Vote> votes, long passedIndex) {
            SortedMap<String, Long> byName = new TreeMap<>();
            votes.forEach((name, vote) -> {
                byName.put(vote.origin() == Vote.Origin.COPIED ? COPIED + name : name, vote.value());
                if (vote.origin() == Vote.Origin.MADE_TWICE) {
                    byName.put(MADE_TWICE + name, vote.value());
                }
            });
            return of(byName, passedIndex);
        }

        @Nullable
        Vote voteOn(String name) {
            Long made = byName.get(name);
            if (made != null) {
                return new Vote(
                        made, byName.containsKey(MADE_TWICE + name) ? Vote.Origin.MADE_TWICE : Vote.Origin.MADE);
            }
            Long copied = byName.get(COPIED + name);
            return copied == null ? null : new Vote(copied, Vote.Origin.COPIED);
        }

        static Values of(SortedMap<String, Long> byName, long passedIndex) {
            byName.put(PASSED_INDEX, passedIndex);
            return new Values(byName);
        }

        /** The replica will make no more outputs up to this index. Null if it gave no answer. */
        @Nullable
        Long passedIndex() {
            return byName.get(PASSED_INDEX);
        }
    }
}
