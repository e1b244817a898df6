package clickledger.cli.members;

import clickledger.cli.node.AdminFolder;
import clickledger.cli.node.NodeAddress;
import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.identity.FirstDisks;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterCopy;
import clickledger.server.admin.auth.SeenTokens;
import clickledger.server.node.NodeFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Writes a lost machine's configuration again while the cluster can decide nothing. The roster can't change then, so the new machine
 * keeps the old one's address and generation. It knows the first disks, and so founds no second cluster.
 */
final class StandIn {
    private StandIn() {}

    static void write(int id, Path survivorDir, NodesCommand.Common common, NodesCommand.Machine machine)
            throws IOException {
        Path admin = common.cluster
                .directory()
                .filter(AdminFolder::isOne)
                .orElseThrow(() -> new ConfigException("--dir must name the admin folder"));
        Path out = machine.newFolder();
        NodeConfig survivor = survivorIn(survivorDir, admin);
        FirstDisks founding = FirstDisks.read(new LocalDisk(survivorDir))
                .filter(FirstDisks::agreed)
                .orElseThrow(() -> new ConfigException(
                        survivorDir + " is no survivor's: no node has served from it. Copy it from the machine"));
        Roster roster = RosterCopy.read(survivor);
        Member lost = roster.find(id)
                .orElseThrow(() -> new ConfigException("there is no node " + id))
                .member();

        NodeAddress address = NodeAddress.ofUrl(lost.url());
        Map<String, String> settings = new HashMap<>(machine.settings);
        settings.put(Setting.NODE_GENERATION.name(), Integer.toString(lost.generation()));
        new AdminFolder(admin).writeNode(id, address, out, settings);
        RosterCopy.write(out, roster);
        NodeFiles.vouchForRoster(new LocalDisk(out), survivor.spec().clusterId());
        founding.write(new LocalDisk(out));
        SeenTokens.forget(new LocalDisk(out));
        common.output.progress(
                "node %d: move %s to %s, and run: clickledger node --config DIR", id, out, address.host());
    }

    /** The folder is a copy of a state folder, with or without the configuration. */
    private static NodeConfig survivorIn(Path folder, Path admin) throws IOException {
        ClusterDefinition cluster = ClusterDefinition.read(admin);
        Optional<String> ofStateAlone = NodeConfig.isIn(folder) ? Optional.empty() : NodeFiles.clusterOf(folder);
        NodeConfig survivor = ofStateAlone.isPresent()
                ? new NodeConfig(folder, cluster, new Settings(Map.of(), Setting.OF_NODE))
                : NodeConfig.read(folder);
        if (!ofStateAlone
                .orElse(survivor.spec().clusterId())
                .equals(cluster.spec().clusterId())) {
            throw new ConfigException(folder + " is of another cluster than " + admin);
        }
        if (survivor.keepsStateApart()) {
            throw new ConfigException("--survivor must name a copy of that node's state.dir, " + survivor.stateDir());
        }
        return survivor;
    }
}
