package clickledger.server.recount;

import clickledger.core.replica.ShardId;
import clickledger.recount.Scratch;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;

/** The folders of a node's quick recounts' notes, one for each shard. A recount tidies its own, and this those that none uses any more. */
final class NoteFolders {
    /** By then the recount reads none of those files whole. */
    private static final Duration KEPT = Duration.ofDays(3);

    private final Path parent;

    NoteFolders(Path scratch) {
        parent = scratch.resolve("notes");
        deleteUnused();
    }

    Path of(ShardId shard) {
        deleteUnused();
        return parent.resolve(shard.toString());
    }

    private synchronized void deleteUnused() {
        for (File folder : Objects.requireNonNullElse(parent.toFile().listFiles(), new File[0])) {
            if (System.currentTimeMillis() - folder.lastModified() > KEPT.toMillis()) {
                Scratch.delete(folder.toPath());
            }
        }
    }
}
