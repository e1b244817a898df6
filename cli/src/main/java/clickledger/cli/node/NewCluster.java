package clickledger.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.cluster.backup.Restore;
import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.server.admin.auth.Secrets;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A new cluster on its way to disk: its definition, its first token, and the settings given for all its nodes. */
public record NewCluster(ClusterDefinition definition, String adminToken, Settings settings) {
    public static final String ADMIN_TOKEN_FILE = "admin.token";

    public static NewCluster of(
            List<Member> founders, Map<String, String> texts, @Nullable Instant manualClock, boolean local) {
        Settings settings = new Settings(
                texts,
                Stream.concat(Setting.OF_CLUSTER.stream(), Setting.OF_NODE.stream())
                        .filter(setting -> !setting.equals(Setting.NODE_ID))
                        .toList());
        String token = Secrets.create();
        return new NewCluster(
                ClusterDefinition.create(settings, founders, manualClock, Secrets.sha256(token), local),
                token,
                settings);
    }

    public NewCluster continuing(Restore restore) throws IOException {
        return new NewCluster(restore.define(definition), adminToken, settings);
    }

    /** What the operator has set for every node. */
    public Map<String, String> nodeSettings() {
        return settings.texts(Setting.OF_NODE);
    }

    public void writeAdminToken(Path directory) throws IOException {
        writeAdminToken(directory, adminToken);
    }

    public static void writeAdminToken(Path directory, String secret) throws IOException {
        Durable.replace(directory.resolve(ADMIN_TOKEN_FILE), (secret + "\n").getBytes(UTF_8));
    }
}
