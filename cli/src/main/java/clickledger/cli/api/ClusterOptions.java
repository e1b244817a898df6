package clickledger.cli.api;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.node.AdminFolder;
import clickledger.cli.node.NewCluster;
import clickledger.client.ClickLedgerClient;
import clickledger.client.ClientOptions;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.net.Certificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command finds a cluster. There is no option for the token itself, which would show in the process list. */
public final class ClusterOptions {
    private static final String URL_VARIABLE = "CLICKLEDGER_URL";
    private static final String TOKEN_VARIABLE = "CLICKLEDGER_TOKEN";

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description =
                    "A local cluster's folder, or the admin folder written by init. It gives URLs and CA, and the token if no other is given.")
    private @Nullable Path directory;

    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            description = "The nodes' URLs (default: $" + URL_VARIABLE + ").")
    private List<String> urls = new ArrayList<>();

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "A file with the bearer token (default: the token in $" + TOKEN_VARIABLE + ").")
    private @Nullable Path tokenFile;

    @Option(names = "--ca", paramLabel = "FILE", description = "The CA certificate to trust for HTTPS, as PEM.")
    private @Nullable Path caFile;

    /** A program that has made a cluster for itself has no use for another cluster's token. */
    private boolean takesTokenVariable = true;

    /** The cluster in this folder, with its admin token. */
    public static ClusterOptions of(Path directory) {
        ClusterOptions options = new ClusterOptions();
        options.directory = directory;
        options.takesTokenVariable = false;
        return options;
    }

    /** The same, through only this node. */
    public static ClusterOptions of(Path directory, String url) {
        return of(directory, List.of(url));
    }

    public static ClusterOptions of(Path directory, List<String> urls) {
        ClusterOptions options = of(directory);
        options.urls = urls;
        return options;
    }

    /** Whether the command line itself names a cluster. */
    public boolean given() {
        return directory != null || !urls.isEmpty();
    }

    /** Whether the cluster is found by a local cluster's folder alone. */
    public boolean isLocal() {
        return urls.isEmpty() && directory != null && !AdminFolder.isOne(directory);
    }

    public Optional<Path> directory() {
        return Optional.ofNullable(directory);
    }

    /** The client's settings, to be tuned and opened by the caller. */
    public ClientOptions client() throws IOException {
        ClientOptions client = ClickLedgerClient.to(urls().toArray(String[]::new))
                .onDelay(obstacle -> System.err.println("still trying: " + obstacle));
        Path token = givenOrInDirectory(tokenFile, NewCluster.ADMIN_TOKEN_FILE);
        String variable = takesTokenVariable && tokenFile == null ? System.getenv(TOKEN_VARIABLE) : null;
        if (variable != null && !variable.isBlank()) {
            client.token(variable.strip());
        } else if (token != null) {
            client.token(Files.readString(token).strip());
        }
        Path ca = givenOrInDirectory(caFile, Certificates.AUTHORITY_FILE);
        return ca == null ? client : client.caFile(ca);
    }

    public List<String> urls() throws IOException {
        if (!urls.isEmpty()) {
            return urls;
        }
        if (directory != null) {
            return AdminFolder.isOne(directory)
                    ? new AdminFolder(directory).urls()
                    : LocalCluster.open(directory).urls();
        }
        String variable = System.getenv(URL_VARIABLE);
        if (variable == null || variable.isBlank()) {
            throw new ConfigException("name a cluster with --dir, --url or $" + URL_VARIABLE);
        }
        return List.of(variable.strip().split("\\s*,\\s*"));
    }

    private @Nullable Path givenOrInDirectory(@Nullable Path given, String name) {
        if (given != null || directory == null) {
            return given;
        }
        return Files.exists(directory.resolve(name)) ? directory.resolve(name) : null;
    }
}
