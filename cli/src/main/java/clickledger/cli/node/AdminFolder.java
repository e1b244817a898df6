package clickledger.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What an operator keeps of a cluster: its definition, node settings, admin token, certificate authority and URLs. */
public record AdminFolder(Path directory) {
    private static final String URLS_FILE = "urls";
    private static final String LAST_ID_FILE = "last-node-id";

    public static boolean isOne(Path directory) {
        return Files.exists(directory.resolve(URLS_FILE));
    }

    public static AdminFolder create(Path directory, NewCluster founding) throws IOException {
        ClusterDefinition definition = founding.definition();
        Durable.createDirectories(directory);
        founding.writeAdminToken(directory);
        definition.write(directory);
        founding.settings().write(directory.resolve(NodeConfig.SETTINGS_FILE));
        AdminFolder admin = new AdminFolder(directory);
        admin.authority().create();
        admin.writeUrls(definition.founders());
        return admin;
    }

    public List<String> urls() throws IOException {
        return List.of(Files.readString(directory.resolve(URLS_FILE)).strip().split("\\s+"));
    }

    public void writeUrls(List<Member> members) throws IOException {
        String urls = members.stream().map(Member::url).collect(Collectors.joining("\n", "", "\n"));
        Durable.replace(directory.resolve(URLS_FILE), urls.getBytes(UTF_8));
    }

    /** The highest id of a node that was added from here, or 0. The cluster forgets it if it loses most disks. */
    public int lastNodeId() throws IOException {
        Path file = directory.resolve(LAST_ID_FILE);
        try {
            return Files.exists(file) ? Integer.parseInt(Files.readString(file).strip()) : 0;
        } catch (NumberFormatException _) {
            throw new ConfigException(file + " must hold the highest id that a node has ever had");
        }
    }

    public void noteNodeId(int id) throws IOException {
        Durable.replace(directory.resolve(LAST_ID_FILE), (Math.max(id, lastNodeId()) + "\n").getBytes(UTF_8));
    }

    /** Writes a node's configuration folder, with a new key and certificate. The settings add to those of all nodes. */
    public void writeNode(int id, NodeAddress address, Path configDir, Map<String, String> settings)
            throws IOException {
        Path file = directory.resolve(NodeConfig.SETTINGS_FILE);
        Map<String, String> texts =
                new HashMap<>(Files.exists(file) ? Settings.read(file).texts(Setting.OF_NODE) : Map.of());
        texts.putAll(settings);
        NodeConfig.create(configDir, ClusterDefinition.read(directory), id, address.defaults(), texts);
        certify(configDir, address.host());
    }

    /** Gives a node a new key, and a certificate for the host. */
    public void certify(Path configDir, String host) throws IOException {
        authority().issue(configDir, host);
    }

    public CertificateAuthority authority() throws IOException {
        return new CertificateAuthority(
                directory, ClusterDefinition.read(directory).spec().clusterId());
    }
}
