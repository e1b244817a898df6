package clickledger.cluster.backup;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.host.Seeding;
import clickledger.cluster.identity.DataFolder;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.members.RosterKeeper;
import clickledger.core.backup.GapKeeper;
import clickledger.core.backup.Snapshot;
import clickledger.core.control.ControlReplica;
import clickledger.core.control.ControlSnapshot;
import clickledger.core.io.FileRef;
import clickledger.core.migration.Migration;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Token;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One snapshot on its way into a new cluster. */
public record Restore(BackupFolder folder, String name, Snapshot snapshot) {
    /** The named snapshot or else the newest, for a new cluster that is given these settings. */
    public static Restore of(BackupFolder folder, @Nullable String name, Map<String, String> settings)
            throws IOException {
        for (Setting<?> fixed : Setting.OF_CLUSTER) {
            if (settings.containsKey(fixed.name())
                    && !fixed.equals(Setting.REPLICAS)
                    && !fixed.equals(Setting.PURPOSE)) {
                throw new ConfigException("setting " + fixed.name() + " comes from the backup, and cannot change");
            }
        }
        String chosen = name == null ? folder.newest() : name;
        Snapshot snapshot = folder.read(chosen);
        Migration.requireRestorable(snapshot);
        return new Restore(folder, chosen, snapshot);
    }

    /** The snapshot that a node's cluster was defined from, so that all its nodes get the same. */
    public static Restore forNode(BackupFolder folder, NodeConfig config) throws IOException {
        ClusterDefinition.Origin origin = config.definition().origin();
        if (origin == null) {
            throw new ConfigException(config.configDir() + " was not written by init --from-backup");
        }
        Restore restore = of(folder, origin.snapshot(), Map.of());
        if (!restore.snapshot().spec().clusterId().equals(origin.clusterId())) {
            throw new ConfigException(folder.describe() + " holds the backups of another cluster");
        }
        return restore;
    }

    /** The names of the tokens that work in the new cluster, whatever became of them after the snapshot. */
    public List<String> workingTokens() {
        return tokenNames(snapshot, false);
    }

    /** Those of them that the folder's newest snapshot shows to have been revoked since. */
    public List<String> revivedTokens() throws IOException {
        Set<String> revoked =
                Set.copyOf(tokenNames(folder.read(folder.newestSound().orElse(name)), true));
        return workingTokens().stream().filter(revoked::contains).toList();
    }

    private static List<String> tokenNames(Snapshot snapshot, boolean revoked) {
        return ControlSnapshot.tokens(snapshot.of(ShardId.CONTROL)).stream()
                .filter(token -> (token.revoked() != null) == revoked)
                .map(Token::name)
                .toList();
    }

    public ClusterDefinition define(ClusterDefinition fresh) {
        return fresh.continuing(snapshot.spec(), name);
    }

    /** Copies and checks the files of the node's shards. It can be run again until the node has started. */
    public void seed(NodeConfig config) throws IOException {
        DataFolder.take(config, data -> seed(new Seeding(config, data))).close();
    }

    public void seed(Seeding seeding) throws IOException {
        seeding.begin();
        for (ShardId shard : seeding.shards()) {
            Checkpoint checkpoint = snapshot.of(shard);
            BackedUpFiles backedUp = folder.files(shard);
            try (Disk.Store store = seeding.openStore(shard)) {
                for (FileRef listed : checkpoint.files()) {
                    backedUp.restore(listed, store);
                    for (FileRef named : backedUp.namedBy(listed)) {
                        backedUp.restore(named, store);
                    }
                }
            }
            seeding.install(
                    shard, shard.equals(ShardId.CONTROL) ? controlState() : checkpoint.state(), checkpoint.files());
        }
    }

    /** Seals, tokens and the manual time carry over. The old cluster's nodes don't. */
    private byte[] controlState() {
        return ControlReplica.edit(snapshot.of(ShardId.CONTROL), concerns -> {
            concerns.remove(RosterKeeper.NAME);
            concerns.put(GapKeeper.NAME, GapKeeper.restored(concerns.get(GapKeeper.NAME), snapshot));
        });
    }
}
