package clickledger.cluster.backup;

import clickledger.core.io.FileRef;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The files that a restore went on without, as {@code shard/name}. Years of them may be gone, so it keeps only the first. */
public final class LostFiles {
    public static final int MAX_NAMED = 1000;

    private final Set<String> names = new TreeSet<>();

    void add(ShardId shard, FileRef file) {
        if (names.size() < MAX_NAMED) {
            names.add(shard + "/" + file.name());
        }
    }

    public List<String> names() {
        return List.copyOf(names);
    }
}
