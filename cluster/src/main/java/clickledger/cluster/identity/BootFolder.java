package clickledger.cluster.identity;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Where a real node keeps its {@link BootMarks}: outside its own folders, in one that a reboot empties and a backup omits. */
public final class BootFolder {
    /** Not a setting, since it belongs to whatever starts the node. */
    public static final String VARIABLE = "CLICKLEDGER_RUN_DIR";

    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

    private BootFolder() {}

    /** Creates it if need be. */
    public static Path of(NodeConfig config) throws IOException {
        return of(config, System.getenv(VARIABLE));
    }

    /** Its name has the kernel's boot id, so that a parent which outlives a reboot does no harm. */
    static Path of(NodeConfig config, @Nullable String given) throws IOException {
        Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
        Path parent = Path.of(given == null || given.isEmpty() ? "/dev/shm/clickledger-" + user : given)
                .toAbsolutePath()
                .normalize();
        if (parent.startsWith(config.dataDir())
                || parent.startsWith(config.stateDir())
                || parent.startsWith(config.configDir().toAbsolutePath().normalize())) {
            throw unusable(parent, "a copy of the node's folders would hold it");
        }
        Path folder = parent.resolve(Files.readString(BOOT_ID).strip())
                .resolve(config.spec().clusterId() + "-" + config.nodeId() + "-" + config.generation());
        try {
            Durable.createDirectories(parent);
            // Any user may create a name in /dev/shm.
            if (!user.equals(Files.getAttribute(parent, "unix:uid", LinkOption.NOFOLLOW_LINKS))) {
                throw unusable(parent, "it belongs to another user");
            }
            Durable.createDirectories(folder);
        } catch (IOException e) {
            throw unusable(parent, "this user cannot create or write to it (" + e.getMessage() + ")");
        }
        return folder;
    }

    private static ConfigException unusable(Path parent, String why) {
        return new ConfigException("the node cannot keep its boot marks in " + parent + ", because " + why + "; set "
                + VARIABLE + " to a folder of this user that a reboot empties, such as one in /run");
    }
}
