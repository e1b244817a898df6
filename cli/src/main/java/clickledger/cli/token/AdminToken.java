package clickledger.cli.token;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cli.node.AdminFolder;
import clickledger.cli.node.NewCluster;
import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.machine.LocalDisk;
import clickledger.server.admin.auth.ReplacedAdmins;
import clickledger.server.admin.auth.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Replaces the admin token. Its hash is in each node's configuration, so the right to change that is all the proof there is. */
final class AdminToken {
    private AdminToken() {}

    /** Gives the new token's file. That is written last, so a run that was cut short can be repeated. */
    static Path reset(Path directory) throws IOException {
        List<Path> defined = Stream.concat(
                        Stream.of(directory).filter(AdminFolder::isOne),
                        LocalCluster.nodesIn(directory).stream()
                                .map(LocalNode::configDir)
                                .filter(NodeConfig::isIn))
                .toList();
        if (defined.isEmpty()) {
            throw new ConfigException("--dir must name the admin folder, or a local cluster's");
        }
        Path file = directory.resolve(NewCluster.ADMIN_TOKEN_FILE);
        if (Files.exists(file)) {
            throw new ConfigException(file + " exists, and may be the only token that works; move it away first");
        }
        String secret = Secrets.create();
        for (Path folder : defined) {
            ClusterDefinition before = ClusterDefinition.read(folder);
            ReplacedAdmins.add(new LocalDisk(folder), before.adminTokenSha256());
            before.withAdminToken(Secrets.sha256(secret)).write(folder);
        }
        NewCluster.writeAdminToken(directory, secret);
        return file;
    }
}
