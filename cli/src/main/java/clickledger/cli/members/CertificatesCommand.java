package clickledger.cli.members;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.cli.node.AdminFolder;
import clickledger.cli.node.CertificateAuthority;
import clickledger.cli.node.NodeAddress;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.net.Certificates;
import clickledger.storage.disk.Durable;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code clickledger certificates}. It writes files for the operator to copy, and none that a node is not ready for. */
@Command(
        name = "certificates",
        description = "Renew the nodes' certificates, or replace their authority, while they serve.")
public final class CertificatesCommand {
    private static final String ROW = "%-5s %-10s %s";
    private static final int SHOWN_DIGITS = 8;

    /** What a node uses. It trusts nobody if it has not said. */
    record Node(
            int id,
            String host,
            @JsonIgnore boolean isDown,
            List<String> trusts,
            @Nullable String signedBy,
            @Nullable String refusal) {
        static Node of(JsonNode health) {
            JsonNode said = health.path("certificates");
            return new Node(
                    health.get("id").intValue(),
                    NodeAddress.ofUrl(health.get("url").stringValue()).host(),
                    health.get("state").stringValue().equals("down"),
                    said.path("trusts").valueStream().map(JsonNode::stringValue).toList(),
                    said.path("signed_by").stringValue(null),
                    said.path("refusal").stringValue(null));
        }
    }

    /** The options of a command that writes a folder for each node. */
    @SuppressWarnings("NullAway.Init") // picocli sets the fields.
    static final class Step {
        @Option(
                names = "--out",
                required = true,
                paramLabel = "DIR",
                description = "A new folder for each node's files.")
        Path out;

        @Mixin
        ClusterOptions cluster;

        @Mixin
        Output output;

        List<Node> begin() throws IOException {
            if (Files.exists(out)) {
                throw new ConfigException(out + " exists already; name a new folder");
            }
            return nodes(cluster);
        }

        /** Without a key no node can be replaced, so a step that leads to one can't wait for those that are down. */
        List<Node> awaited(List<Node> nodes, CertificateAuthority authority) {
            if (authority.hasKey()) {
                return nodes;
            }
            nodes.stream()
                    .filter(Node::isDown)
                    .forEach(node -> output.progress(
                            "node %s is down and is passed over; give it each step's files before it starts, or replace it after renew",
                            node.id()));
            return nodes.stream().filter(node -> !node.isDown()).toList();
        }

        Path folderOf(Node node) throws IOException {
            Path folder = out.resolve("node-" + node.id());
            Durable.createDirectories(folder);
            return folder;
        }

        void end(String next) {
            output.report(
                    Map.of("out", out.toString()),
                    _ -> output.line(
                            "Copy the files in each %s into that node's configuration folder.%n%s",
                            out.resolve("node-ID"), next));
        }
    }

    @Command(
            name = "status",
            description = "Show whom each node trusts. It exits 1 unless all are in step with the admin folder.")
    void status(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
        CertificateAuthority authority = authority(cluster);
        List<String> wanted = fingerprints(authority);
        String signer = Certificates.fingerprint(authority.signer());
        List<Node> nodes = nodes(cluster);
        output.report(Map.of("authorities", wanted, "signer", signer, "nodes", nodes), _ -> {
            output.line(ROW, "node", "signed by", "trusts");
            output.line(ROW, "admin", shown(Stream.of(signer)), shown(wanted.stream()));
            nodes.forEach(node -> output.line(
                    ROW, node.id(), shown(Stream.ofNullable(node.signedBy())), shown(node.trusts().stream())));
        });
        requireAll(
                nodes, node -> Set.copyOf(node.trusts()).equals(Set.copyOf(wanted)), "has not taken the latest ca.pem");
        requireSignedBy(nodes, signer);
    }

    @Command(
            name = "add-ca",
            description = "Create a new authority, and write a ca.pem that trusts both it and the old one.")
    void addAuthority(@Mixin Step step) throws IOException {
        CertificateAuthority authority = authority(step.cluster);
        List<Node> nodes = step.begin();
        requireHeard(step.awaited(nodes, authority));
        authority.addSuccessor();
        for (Node node : nodes) {
            authority.writeTrust(step.folderOf(node));
        }
        step.end("Give every client that ca.pem too. Then run: clickledger certificates renew");
    }

    @Command(
            name = "renew",
            description = "Write a new key and certificate for each node, signed by the newest authority.")
    void renew(@Mixin Step step) throws IOException {
        CertificateAuthority authority = authority(step.cluster);
        List<Node> nodes = step.begin();
        List<String> all = fingerprints(authority);
        requireAll(
                step.awaited(nodes, authority),
                node -> node.trusts().contains(all.getLast()),
                "doesn't trust the newest authority; give it the ca.pem from: clickledger certificates add-ca");
        authority.signWithNewest();
        for (Node node : nodes) {
            authority.issue(step.folderOf(node), node.host());
        }
        step.end("Then delete them here, and run: clickledger certificates " + (all.size() > 1 ? "drop-ca" : "status"));
    }

    @Command(name = "drop-ca", description = "Write a ca.pem that trusts only the newest authority.")
    void dropAuthority(@Mixin Step step) throws IOException {
        CertificateAuthority authority = authority(step.cluster);
        List<Node> nodes = step.begin();
        requireSignedBy(nodes, fingerprints(authority).getLast());
        authority.dropAllButNewest();
        for (Node node : nodes) {
            authority.writeTrust(step.folderOf(node));
        }
        step.end(
                "Give every client that ca.pem too, and replace your copies of the admin folder. Then run: clickledger certificates status");
    }

    private static void requireSignedBy(List<Node> nodes, String signer) {
        requireAll(
                nodes,
                node -> signer.equals(node.signedBy()),
                "has a certificate of another authority; give it the files from: clickledger certificates renew");
    }

    private static void requireAll(List<Node> nodes, Predicate<Node> isReady, String otherwise) {
        requireHeard(nodes);
        for (Node node : nodes) {
            if (!isReady.test(node)) {
                throw new ConfigException("node " + node.id() + " " + otherwise);
            }
        }
    }

    private static void requireHeard(List<Node> nodes) {
        for (Node node : nodes) {
            String name = "node " + node.id() + " ";
            if (node.trusts().isEmpty()) {
                throw new ConfigException(name + "doesn't say whom it trusts; start or remove it");
            }
            if (node.refusal() != null) {
                throw new ConfigException(name + "keeps its old certificates: " + node.refusal());
            }
        }
    }

    private static List<Node> nodes(ClusterOptions cluster) throws IOException {
        try (ClickLedgerClient client = cluster.client().open()) {
            return client.get("/v1/health")
                    .get("nodes")
                    .valueStream()
                    .map(Node::of)
                    .toList();
        }
    }

    private static CertificateAuthority authority(ClusterOptions cluster) throws IOException {
        return cluster.directory()
                .filter(AdminFolder::isOne)
                .map(AdminFolder::new)
                .orElseThrow(() -> new ConfigException("--dir must name the admin folder"))
                .authority();
    }

    private static List<String> fingerprints(CertificateAuthority authority) {
        return authority.certificates().stream().map(Certificates::fingerprint).toList();
    }

    private static String shown(Stream<String> fingerprints) {
        return fingerprints.map(each -> each.substring(0, SHOWN_DIGITS)).collect(Collectors.joining(" "));
    }
}
