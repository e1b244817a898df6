package clickledger.cluster.migration;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.identity.DiskLabel;
import clickledger.cluster.identity.FirstDisks;
import clickledger.cluster.machine.Disk;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the folders of a node of release 0.2.0 into today's. It runs at every start, before anything else opens them, and
 * finishes what a killed run began. It changes nothing that 0.2.0 reads until every shard has been translated, so a folder that
 * it refuses, or that has no room, still opens with that release.
 */
public final class FolderMigration {
    private static final Logger LOG = LoggerFactory.getLogger(FolderMigration.class);

    private FolderMigration() {}

    public static void run(NodeConfig config, Disk configDisk, Disk data) throws IOException {
        Optional<DiskLabel> label = DiskLabel.read(data);
        label.ifPresent(found -> found.check(config, data));
        OldMarks marks = new OldMarks(config, configDisk);
        Map<ShardId, OldReplica> replicas = new LinkedHashMap<>();
        for (ShardId shard : config.spec().initialMap().allShards()) {
            replicas.put(shard, new OldReplica(config, data, shard));
        }
        boolean hasOldLogs = replicas.values().stream().anyMatch(OldReplica::hasIdentity);
        if (hasOldLogs) {
            LOG.info("translating the logs of release 0.2.0 in {}", data.describe(""));
        }
        prepare(replicas, marks);

        // From here on 0.2.0 refuses the folder.
        if (OldFile.readIfOld(data, DiskLabel.FILE, DiskLabel.class).isPresent()) {
            label.orElseThrow().write(data);
        }
        if (hasOldLogs || marks.showFounding()) {
            // The cluster has been founded, and by none of the disks that could found it today.
            new FirstDisks(List.of(), true).write(configDisk);
        }
        marks.convert();
        for (OldReplica replica : replicas.values()) {
            replica.commit();
        }
    }

    private static void prepare(Map<ShardId, OldReplica> replicas, OldMarks marks) throws IOException {
        try {
            for (Map.Entry<ShardId, OldReplica> replica : replicas.entrySet()) {
                replica.getValue().prepare(marks.of(replica.getKey()));
            }
        } catch (IOException | RuntimeException e) {
            for (OldReplica replica : replicas.values()) {
                replica.abandon();
            }
            throw e;
        }
    }
}
