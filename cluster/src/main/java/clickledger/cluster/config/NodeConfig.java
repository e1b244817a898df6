package clickledger.cluster.config;

import clickledger.cluster.machine.Disk;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.DirectFile;
import clickledger.storage.disk.Durable;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One node's configuration folder: the cluster's definition and the node's own settings.
 */
public record NodeConfig(Path configDir, ClusterDefinition definition, Settings settings) {
    private static final long MIN_HEAP_BYTES = 256L << 20;
    private static final long MAX_HEAP_BYTES = 4L << 30;
    public static final String SETTINGS_FILE = "node.properties";

    public NodeConfig {
        requireSeparateBuckets(settings);
        if (settings.find(Setting.PORTAL_KEYS).isPresent()
                != settings.find(Setting.PORTAL_AUDIENCE).isPresent()) {
            throw new ConfigException("settings portal.keys and portal.audience must both be given");
        }
    }

    /** Whether the folder has both files that {@link #read} needs. */
    public static boolean isIn(Path configDir) {
        return Files.exists(configDir.resolve(ClusterDefinition.FILE))
                && Files.exists(configDir.resolve(SETTINGS_FILE));
    }

    public static NodeConfig read(Path configDir) throws IOException {
        ClusterDefinition definition = ClusterDefinition.read(configDir);
        return new NodeConfig(configDir, definition, Settings.read(configDir.resolve(SETTINGS_FILE)));
    }

    /** Writes a new node's configuration. What the operator has {@code given} wins over {@code defaults}. */
    public static NodeConfig create(
            Path configDir,
            ClusterDefinition definition,
            int id,
            Map<Setting<?>, String> defaults,
            Map<String, String> given)
            throws IOException {
        NodeConfig config = new NodeConfig(configDir, definition, settingsOf(id, defaults, given));
        config.write();
        return config;
    }

    /** Those that {@link #create} writes. */
    public static Settings settingsOf(int id, Map<Setting<?>, String> defaults, Map<String, String> given) {
        Map<String, String> texts = new HashMap<>();
        defaults.forEach((setting, text) -> texts.put(setting.name(), text));
        texts.putAll(given);
        texts.put(Setting.NODE_ID.name(), Integer.toString(id));
        return new Settings(texts, Setting.OF_NODE);
    }

    /** Creates the folder, readable by its owner alone because it holds keys. */
    public void write() throws IOException {
        Durable.createDirectories(configDir);
        Durable.keepToOwner(configDir);
        settings.write(configDir.resolve(SETTINGS_FILE));
        definition.write(configDir);
    }

    /** Refuses settings that are right in themselves, but can't work on this machine. It creates the data folder. */
    public void checkOnThisMachine() throws IOException {
        if (heapBytes() > machineMemoryBytes()) {
            throw new ConfigException("setting " + Setting.MEMORY_HEAP.name() + " is more than this machine's "
                    + (machineMemoryBytes() >> 20) + "m");
        }
        String unusable = "setting " + Setting.DATA_DIR.name() + " is " + dataDir() + ", ";
        Path probe;
        try {
            Durable.createDirectories(dataDir());
            probe = Files.createTempFile(dataDir(), "probe", null);
        } catch (IOException _) {
            throw new ConfigException(unusable + "which this user cannot create or write to");
        }
        try (FileChannel file = DirectFile.openToRead(probe)) {
            // It writes nothing, since a node must start on a full disk too.
            DirectFile.read(file, DirectFile.blockBytes(dataDir()), 0, 1);
        } catch (IOException e) {
            throw new ConfigException(unusable + "whose file system has no direct I/O that a node can use ("
                    + e.getMessage() + "); use one such as ext4 or XFS");
        } finally {
            Files.delete(probe);
        }
    }

    private static void requireSeparateBuckets(Settings settings) {
        List<BucketUrl> urls = settings.offloadUrls();
        if (!urls.isEmpty() && urls.getFirst().sharesBucketWith(urls.getLast())) {
            throw new ConfigException("settings offload.url and offload.mirror must both be given, and name different"
                    + " buckets, since they will hold the only copies of old days");
        }
        if (settings.find(Setting.BACKUP_URL)
                .filter(backups -> urls.stream().anyMatch(backups::overlaps))
                .isPresent()) {
            throw new ConfigException(
                    "setting backup.url needs a prefix apart from offload.url and offload.mirror, since backups are pruned");
        }
    }

    public int nodeId() {
        return settings.get(Setting.NODE_ID);
    }

    /** How often this node's machine had been replaced when this one took its place. */
    public int generation() {
        return settings.get(Setting.NODE_GENERATION);
    }

    /** This node's own folder in {@code cold.dir}. */
    public Path coldDir() {
        return dataDir()
                .resolve(settings().get(Setting.COLD_DIR))
                .resolve(spec().clusterId())
                .resolve("node-" + nodeId())
                .normalize();
    }

    /** A relative {@code data.dir} starts at the configuration folder. */
    public Path dataDir() {
        return configDir
                .toAbsolutePath()
                .resolve(settings.get(Setting.DATA_DIR))
                .normalize();
    }

    /** Where the node keeps what outlives its data disk, and vouches for it: {@code state.dir}, or the configuration folder. */
    public Path stateDir() {
        return settings.find(Setting.STATE_DIR)
                .map(given -> configDir.toAbsolutePath().resolve(given).normalize())
                .orElse(configDir);
    }

    /** Whether the node only reads its configuration folder. */
    public boolean keepsStateApart() {
        return !stateDir()
                .toAbsolutePath()
                .normalize()
                .equals(configDir.toAbsolutePath().normalize());
    }

    public ClusterSpec spec() {
        return definition.spec();
    }

    /** Whether a setting of the cluster or of the node has this value. */
    public boolean hasSetting(String name, String text) {
        for (Setting<?> setting : Setting.OF_CLUSTER) {
            if (setting.name().equals(name)) {
                return new Settings(definition.settings(), Setting.OF_CLUSTER).has(setting, text);
            }
        }
        return Setting.OF_NODE.stream().anyMatch(setting -> setting.name().equals(name) && settings.has(setting, text));
    }

    public long heapBytes() {
        return settings.find(Setting.MEMORY_HEAP).orElseGet(() -> defaultHeapBytes(machineMemoryBytes()));
    }

    /** The memory for the id fingerprints of all this node's click shards together. */
    public long idBytes() {
        return settings.find(Setting.MEMORY_IDS).orElseGet(() -> defaultIdBytes(machineMemoryBytes()));
    }

    public static long defaultHeapBytes(long memoryBytes) {
        return Math.clamp(memoryBytes / 4, MIN_HEAP_BYTES, MAX_HEAP_BYTES);
    }

    /** Half of the memory, since it is taken only as ids arrive; the rest is for the heap and the page cache. */
    public static long defaultIdBytes(long memoryBytes) {
        return memoryBytes / 2;
    }

    public static long machineMemoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    public InetSocketAddress listenAddress(Setting<InetSocketAddress> setting) {
        InetSocketAddress address = settings.get(setting);
        return new InetSocketAddress(address.getHostString(), address.getPort());
    }

    /** The shards of which its data disk may have something. One that was born later shows by its folder, whatever the node has heard. */
    public List<ShardId> shardsOn(Disk data) throws IOException {
        return Stream.concat(
                        spec().initialMap().allShards().stream(),
                        data.list("").stream().flatMap(name -> ShardId.clickNamed(name).stream()))
                .distinct()
                .toList();
    }
}
