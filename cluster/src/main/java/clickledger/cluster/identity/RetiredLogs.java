package clickledger.cluster.identity;

import clickledger.cluster.log.LogFolder;
import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.Disk;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The logs of one shard that were set aside. Its calls wait for the disk. */
public record RetiredLogs(Disk data, ShardId shard) {
    /** The commands that can be read in them, and that a log with this last entry can't have. */
    public List<LogPayload> commandsBeyond(long lastIndex, long lastTerm) throws IOException {
        List<LogPayload> commands = new ArrayList<>();
        for (int number : numbers()) {
            commands.addAll(new LogFolder(data, path(number)).commandsBeyond(lastIndex, lastTerm));
        }
        return commands;
    }

    /** The commands that can be read in each, by its number. */
    public SortedMap<Integer, List<LogPayload>> commands() throws IOException {
        SortedMap<Integer, List<LogPayload>> commands = new TreeMap<>();
        for (int number : numbers()) {
            commands.put(number, new LogFolder(data, path(number)).commandsBeyond(-1, -1));
        }
        return commands;
    }

    public boolean isEmpty() throws IOException {
        return numbers().isEmpty();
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
