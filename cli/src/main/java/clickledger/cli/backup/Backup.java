package clickledger.cli.backup;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.http.Response;
import clickledger.cluster.backup.BackedUpFiles;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.config.ConfigException;
import clickledger.core.backup.Snapshot;
import clickledger.core.control.ControlSnapshot;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.Wire;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * Takes one backup of a running cluster. It first copies the files of the checkpoints that exist, which may take hours.
 * Then a short round takes new checkpoints that fit together, and copies the little that they add. Nothing is pinned, so
 * a round starts again if a replica drops a file under it.
 */
final class Backup {
    record Result(String snapshot, String completeThrough, long copiedFiles, long copiedBytes) {}

    private static final int MAX_ROUNDS = 8;
    private static final int SHARDS_AT_ONCE = 4;
    private static final int HOLD_SECONDS = 120;

    private final ClickLedgerClient client;
    private final BackupFolder folder;
    private final Consumer<String> progress;
    private final LongAdder copiedFiles = new LongAdder();
    private final LongAdder copiedBytes = new LongAdder();

    Backup(ClickLedgerClient client, BackupFolder folder, Consumer<String> progress) {
        this.client = client;
        this.folder = folder;
        this.progress = progress;
    }

    /** With {@code recheck} it reads the files that the folder has already, and fetches the damaged ones again. */
    Result take(int keep, boolean recheck) throws IOException {
        ClusterSpec spec = readSpec();
        try (Closeable _ = folder.lock()) {
            if (!folder.snapshots().isEmpty()
                    && !folder.read(folder.newest()).spec().clusterId().equals(spec.clusterId())) {
                throw new ConfigException(folder.directory() + " holds the backups of another cluster");
            }
            forEach(spec.allShards(), shard -> {
                Optional<Checkpoint> existing = new ShardSource(client, shard).checkpoint(0);
                existing.ifPresent(checkpoint -> copyFiles(shard, checkpoint, recheck));
                progress.accept("copied " + shard + " as of its last checkpoint");
                return existing;
            });
            Snapshot snapshot = fittingSnapshot(spec);
            String name = folder.add(snapshot);
            folder.prune(keep);
            return new Result(
                    name,
                    Instant.ofEpochMilli(snapshot.completeThroughMs()).toString(),
                    copiedFiles.sum(),
                    copiedBytes.sum());
        }
    }

    private ClusterSpec readSpec() {
        Response answer = client.request("GET", "/v1/backup/spec", null);
        if (answer.status() != 200) {
            throw ApiException.of(answer);
        }
        return Wire.decode(answer.body(), ClusterSpec.class);
    }

    private Snapshot fittingSnapshot(ClusterSpec spec) throws IOException {
        for (int round = 1; ; round++) {
            Map<ShardId, Checkpoint> taken = new ConcurrentHashMap<>();
            Checkpoint controlBefore = new ShardSource(client, ShardId.CONTROL).takeCheckpoint();
            Optional<String> problem;
            try {
                problem = takeAll(spec, ShardId.Kind.LEDGER, taken).or(() -> takeAll(spec, ShardId.Kind.CLICK, taken));
            } finally {
                hold(0);
            }
            problem = problem.or(() -> takeControl(spec, controlBefore, taken));
            if (problem.isEmpty()) {
                Snapshot snapshot = new Snapshot(
                        spec,
                        spec.allShards().stream().map(taken::get).toList(),
                        spec.manualClock()
                                ? 0
                                : client.get("/v1/clock").required("leapt_ms").longValue());
                problem = snapshot.misfit();
                if (problem.isEmpty()) {
                    return snapshot;
                }
            }
            if (round == MAX_ROUNDS) {
                throw new IOException("gave up after " + round + " rounds: " + problem.get());
            }
            progress.accept("starting the last round again: " + problem.get());
        }
    }

    /** Takes and copies new checkpoints of all shards of a kind, and says what went wrong. */
    private Optional<String> takeAll(ClusterSpec spec, ShardId.Kind kind, Map<ShardId, Checkpoint> taken) {
        return forEach(spec.shards(kind), shard -> takeOne(shard, taken)).stream()
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Optional<String> takeOne(ShardId shard, Map<ShardId, Checkpoint> taken) {
        hold(HOLD_SECONDS);
        Checkpoint checkpoint = new ShardSource(client, shard).takeCheckpoint();
        taken.put(shard, checkpoint);
        return copyFiles(shard, checkpoint, false).stream().findFirst();
    }

    private Optional<String> takeControl(ClusterSpec spec, Checkpoint before, Map<ShardId, Checkpoint> taken) {
        Checkpoint after = new ShardSource(client, ShardId.CONTROL).takeCheckpoint();
        Optional<Checkpoint> joined = ControlSnapshot.between(before, after, spec.clickShards());
        if (joined.isEmpty()) {
            return Optional.of("a period was sealed meanwhile");
        }
        taken.put(ShardId.CONTROL, joined.get());
        return copyFiles(ShardId.CONTROL, joined.get(), false).stream().findFirst();
    }

    private static <R> List<R> forEach(List<ShardId> shards, Function<ShardId, R> work) {
        return shards.stream()
                .gather(Gatherers.mapConcurrent(SHARDS_AT_ONCE, work))
                .toList();
    }

    private void hold(int seconds) {
        client.postRepeatable("/v1/backup/hold", Map.of("seconds", seconds));
    }

    /** Says what it could not get, and why. */
    private List<String> copyFiles(ShardId shard, Checkpoint checkpoint, boolean recheck) {
        ShardSource source = new ShardSource(client, shard);
        try (BackedUpFiles files = folder.files(shard)) {
            List<String> lacking = copy(source, checkpoint.files(), files, recheck);
            return lacking.isEmpty() ? copy(source, files.namedBy(checkpoint.files()), files, recheck) : lacking;
        }
    }

    private List<String> copy(ShardSource source, List<FileRef> wanted, BackedUpFiles files, boolean recheck) {
        return wanted.stream()
                .filter(file -> !files.has(file, recheck))
                .flatMap(file -> copyFromAnyReplica(source, file, files).stream())
                .toList();
    }

    private Optional<String> copyFromAnyReplica(ShardSource source, FileRef file, BackedUpFiles files) {
        String reason = "none is up";
        for (int node : source.nodes()) {
            try {
                files.add(file, out -> source.download(node, file, out));
                copiedFiles.increment();
                copiedBytes.add(file.sizeBytes());
                return Optional.empty();
            } catch (IOException | DamagedFileException e) {
                reason = String.valueOf(e.getMessage());
            }
        }
        return Optional.of("no replica of " + source.shard() + " gives " + file.name() + ": " + reason);
    }
}
