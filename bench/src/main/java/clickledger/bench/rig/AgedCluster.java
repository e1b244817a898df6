package clickledger.bench.rig;

import clickledger.bench.rig.past.Fabricator;
import clickledger.bench.rig.past.Past;
import clickledger.bench.rig.past.Step;
import clickledger.cli.api.ClusterOptions;
import clickledger.cli.local.Launch;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.config.Setting;
import clickledger.cluster.files.offload.OffloadStore;
import clickledger.cluster.files.offload.OffloadStores;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A cluster of one shard that has run for some days at the full number of files. It is deleted when it is closed. */
final class AgedCluster implements AutoCloseable {
    /** Every age ends here, at a cut under the default zone and grace. */
    private static final Instant END = Instant.parse("2027-01-01T06:15:00Z");

    static final ShardId CLICKS = ShardId.click(0);

    final ScratchCluster scratch;
    final LocalCluster cluster;
    final Launch launch;
    final Past past;
    final Path backups;
    final ClusterOptions address;
    final ClickLedgerClient client;

    /** It doesn't start the nodes. */
    AgedCluster(int days, int nodes, Map<String, String> settings, ScratchCluster.Place place, Launch launch)
            throws IOException {
        Map<String, String> all = new HashMap<>(Map.of(Setting.MEMORY_HEAP.name(), "1g"));
        all.putAll(settings);
        all.put(Setting.SHARDS.name(), "1");
        Instant created = END.minus(Duration.ofDays(days));
        scratch = new ScratchCluster(place, false, new LocalCluster.Shape(nodes, created, all), launch);
        this.launch = launch;
        cluster = scratch.cluster();
        past = new Past(cluster.node(1).config().spec(), days, Past.FULL_SEGMENTS_PER_DAY, Past.FULL_REAL_DAYS);
        backups = cluster.directory().resolve("backups");
        OffloadStores buckets = OffloadStores.of(cluster.node(1).config().settings());
        List<Step> steps =
                new ArrayList<>(List.of(buckets.each().isEmpty() ? this::backUpStandIns : () -> markAsFull(buckets)));
        cluster.nodes().forEach(node -> steps.add(() -> Fabricator.seed(past, node.config())));
        Step.runSideBySide(steps);
        Processes.syncFileSystem(cluster.directory());
        address = ClusterOptions.of(cluster.directory());
        client = address.client().open();
    }

    @Override
    public void close() {
        client.close();
        cluster.kill();
        List<Step> steps = new ArrayList<>(List.of(() -> ScratchCluster.delete(backups)));
        for (LocalNode node : cluster.nodes()) {
            steps.add(() -> ScratchCluster.delete(node.dataDir().resolve(CLICKS.toString())));
            steps.add(() -> ScratchCluster.delete(node.config().coldDir()));
        }
        Step.runSideBySide(steps);
        scratch.close();
    }

    private static void markAsFull(OffloadStores buckets) throws IOException {
        for (OffloadStore bucket : buckets.each()) {
            bucket.mark(Fabricator.BUCKET_MARK);
            bucket.disconnect();
        }
    }

    private void backUpStandIns() throws IOException {
        Files.createDirectories(backups.resolve(CLICKS.toString()));
        BackupFolder folder = new BackupFolder(backups);
        Fabricator.backUpStandIns(past, file -> backups.resolve(folder.pathOf(CLICKS, file)));
    }
}
