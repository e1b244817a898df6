package clickledger.cluster.identity;

import clickledger.cluster.machine.Disk;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.List;

/** The logs of one shard that were set aside. Its calls wait for the disk. */
public record RetiredLogs(Disk data, ShardId shard) {
    /** Moves a log's folder away, or leaves it to be deleted. */
    public interface Taker {
        void take(String path) throws IOException;
    }

    /** The oldest first. */
    public List<String> paths() throws IOException {
        return numbers().stream().map(this::path).toList();
    }

    String folder() {
        return shard + "/log.retired";
    }

    String path(int number) {
        return folder() + "/" + number;
    }

    /** The oldest first. */
    List<Integer> numbers() throws IOException {
        return data.list(folder()).stream()
                .filter(name -> name.matches("\\d{1,9}"))
                .map(Integer::valueOf)
                .sorted()
                .toList();
    }
}
