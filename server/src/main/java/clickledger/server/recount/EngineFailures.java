package clickledger.server.recount;

import clickledger.core.replica.ShardId;
import clickledger.recount.EngineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How often DuckDB has failed the recount of each shard's latest period. It can also crash the process, or hang until that is
 * restarted, so a file counts work as failed for as long as it runs. The count only chooses a plan, so losing it costs only time.
 * For one thread at a time in each shard.
 */
final class EngineFailures {
    private record Count(int period, int failures) {}

    private static final Logger LOG = LoggerFactory.getLogger(EngineFailures.class);
    private static final Pattern STORED = Pattern.compile("(\\d{1,9}) (\\d{1,9})");

    private final Path folder;
    private final Map<ShardId, Count> counts = new ConcurrentHashMap<>();

    EngineFailures(Path folder) {
        this.folder = folder;
    }

    int of(ShardId shard, int period) {
        Count count = counts.computeIfAbsent(shard, this::read);
        return count.period() == period ? count.failures() : 0;
    }

    <T> T counting(ShardId shard, int period, Supplier<T> work) {
        int before = of(shard, period);
        Count earlier = counts.computeIfAbsent(shard, this::read);
        set(shard, new Count(period, before + 1));
        boolean failed = false;
        try {
            return work.get();
        } catch (EngineException failure) {
            failed = true;
            throw failure;
        } finally {
            if (!failed) {
                set(shard, earlier);
            }
        }
    }

    private void set(ShardId shard, Count count) {
        counts.put(shard, count);
        try {
            if (count.failures() == 0) {
                Files.deleteIfExists(fileOf(shard));
            } else {
                Files.createDirectories(folder);
                Files.writeString(fileOf(shard), count.period() + " " + count.failures());
            }
        } catch (IOException e) {
            LOG.debug("Can't store how often the recount of {} has failed", shard, e);
        }
    }

    private Count read(ShardId shard) {
        try {
            Matcher stored = STORED.matcher(Files.readString(fileOf(shard)));
            if (stored.matches()) {
                return new Count(Integer.parseInt(stored.group(1)), Integer.parseInt(stored.group(2)));
            }
        } catch (IOException _) {
            // As a rule there is no file.
        }
        return new Count(0, 0);
    }

    private Path fileOf(ShardId shard) {
        return folder.resolve("failures-" + shard);
    }
}
