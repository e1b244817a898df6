package clickledger.cluster.backup;

import clickledger.cluster.files.NamedFile;
import clickledger.core.backup.Snapshot;
import clickledger.core.clicks.ClickProgress;
import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.control.ControlSnapshot;
import clickledger.core.io.FileRef;
import clickledger.core.ledger.shard.LedgerFiles;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Seal;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The files of a snapshot that hold nothing of an unsealed period. Every later snapshot needs them too, so the loss of one must
 * stop neither backups nor restores. A cluster without one refuses what would read it, and serves the rest.
 */
final class SealedFiles {
    private final Map<ShardId, Set<FileRef>> listed = new HashMap<>();

    SealedFiles(Snapshot snapshot) {
        ClusterSpec spec = snapshot.spec();
        int sealed = ControlSnapshot.lastSeal(snapshot.of(ShardId.CONTROL))
                .map(Seal::period)
                .orElse(spec.firstPeriod() - 1);
        for (ShardId shard : spec.initialMap().ledgerShards()) {
            listed.put(shard, LedgerFiles.through(sealed, spec, snapshot.of(shard)));
        }
        for (ShardId shard : spec.initialMap().clickShards()) {
            listed.put(
                    shard,
                    ClickProgress.of(snapshot.of(shard)).archive().days().stream()
                            .filter(day -> day.period() <= sealed)
                            .map(ArchiveState.Day::part)
                            .collect(Collectors.toSet()));
        }
    }

    boolean contains(ShardId shard, NamedFile file) {
        return file.isAmong(listed.getOrDefault(shard, Set.of()));
    }
}
