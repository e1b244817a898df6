package clickledger.cli.members;

import clickledger.cli.node.AdminFolder;
import clickledger.cli.node.CreationOptions;
import clickledger.cli.node.NewCluster;
import clickledger.cli.node.NodeAddress;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.backup.BackupLocation;
import clickledger.cluster.backup.Restore;
import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Tolerance;
import clickledger.core.model.Partitions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Writes the configuration of a new cluster of separate machines. */
@Command(name = "init", description = "Create the configuration and certificates of a cluster on separate machines.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class InitCommand implements Callable<Integer> {
    /** None can be added later. So many serve thirty nodes, and spread evenly over 3, 4, 6 and 12. */
    private static final int LEDGER_SHARDS = 12;

    @Spec
    CommandSpec command;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "A new folder for the result.")
    Path out;

    @Option(
            names = "--node",
            required = true,
            split = ",",
            paramLabel = NodeAddress.FORM,
            converter = NodeAddress.Converter.class,
            description = NodeAddress.DESCRIPTION)
    List<NodeAddress> nodes = new ArrayList<>();

    @Option(names = "--from-backup", paramLabel = "DIR|URL", description = "Go on from a backup; see docs/backup.md.")
    @Nullable
    BackupLocation backup;

    @Option(names = "--snapshot", paramLabel = "NAME", description = "With --from-backup: which one (the newest).")
    @Nullable
    String snapshot;

    @Mixin
    CreationOptions creation = new CreationOptions();

    @Override
    public Integer call() throws IOException {
        if (Files.exists(out)) {
            throw new ConfigException(out + " exists already; init never overwrites a cluster's identity");
        }
        List<Member> members = IntStream.range(0, nodes.size())
                .mapToObj(i -> nodes.get(i).member(i + 1))
                .toList();
        if (members.stream().map(Member::url).distinct().count() < members.size()) {
            throw new ConfigException("two nodes have the same host and port");
        }
        NewCluster founding = found(members);
        AdminFolder admin = AdminFolder.create(out.resolve("admin"), founding);
        PrintWriter report = command.commandLine().getOut();
        for (Member member : members) {
            NodeAddress address = nodes.get(member.id() - 1);
            Path configDir = out.resolve("node-" + member.id());
            admin.writeNode(member.id(), address, configDir, Map.of());
            report.printf("%s: move it to %s, and run: %s%n", configDir, address.host(), firstStart());
        }
        ClusterDefinition cluster = founding.definition();
        report.printf(
                "With %s replicas it survives %s.%n",
                cluster.replicas(),
                Tolerance.of(cluster.spec(), members, cluster.replicas()).inWords());
        report.printf("%s: the admin token and the certificate authority. Keep it off the nodes.%n", admin.directory());
        report.printf("Once all nodes run: clickledger found --dir %s%n", admin.directory());
        report.flush();
        return 0;
    }

    private String firstStart() {
        String start = "clickledger node --config DIR";
        return backup == null ? start : "clickledger restore --from BACKUP --config DIR && " + start;
    }

    private Map<String, String> settings() {
        Map<String, String> settings = new HashMap<>(creation.settings);
        if (backup == null && !settings.containsKey(Setting.SHARDS.name())) {
            settings.putIfAbsent(
                    Setting.LEDGER_SHARDS.name(),
                    Integer.toString(Math.clamp(nodes.size(), LEDGER_SHARDS, Partitions.COUNT)));
        }
        return settings;
    }

    private NewCluster found(List<Member> members) throws IOException {
        NewCluster fresh = NewCluster.of(members, settings(), creation.manualClock, false);
        if (backup == null ? snapshot != null : creation.manualClock != null) {
            throw new ConfigException("--snapshot needs --from-backup, and a backup brings its own kind of clock");
        }
        if (backup == null) {
            return fresh;
        }
        try (BackupFolder folder = backup.open()) {
            return fresh.continuing(Restore.of(folder, snapshot, creation.settings));
        }
    }
}
