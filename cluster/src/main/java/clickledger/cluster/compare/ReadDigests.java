package clickledger.cluster.compare;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** Asks any replica for the values of those of these digests that it has made lately. */
@Format("replica.read-claims")
public record ReadDigests(List<String> names) implements Request<ReadDigests.Values> {
    @Format("replica.digests")
    public record Values(SortedMap<String, Long> byName) {
        /** No digest has this name. It is no field, so that a node of format version 2 can take the same answer. */
        private static final String PASSED_INDEX = "";

        static Values of(SortedMap<String, Long> byName, long passedIndex) {
            byName.put(PASSED_INDEX, passedIndex);
            return new Values(byName);
        }

        /** The replica will make no more outputs up to this index. A node of format version 2 doesn't say. */
        @Nullable
        Long passedIndex() {
            return byName.get(PASSED_INDEX);
        }
    }
}
