package clickledger.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import clickledger.cli.node.NewCluster;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.ClientOptions;
import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.net.Certificates;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * Founds a cluster, and remembers that in its admin folder. A node's folder can't remember it, since a copy from before has the same
 * bytes. The disks are noted before the consent is sent, so no crash lets a second list of them have it.
 *
 * @param directory an admin folder, or a local cluster's
 */
public record FoundingRecord(Path directory, ClusterDefinition definition) {
    private static final String CONSENTED = "founding";
    private static final String FOUNDED = "founded";
    private static final String LOCK = ".founding.lock";
    private static final String SPREADING = "not every node has recorded the founding";
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

    /** For a folder that gets a new cluster. */
    static void forget(Path directory) throws IOException {
        Files.deleteIfExists(directory.resolve(CONSENTED));
        Files.deleteIfExists(directory.resolve(FOUNDED));
    }

    public boolean mayFound() {
        return definition.isFoundedByCommand() && !Files.exists(directory.resolve(FOUNDED));
    }

    /**
     * Says whether the cluster is founded within the limit, by this call or before it.
     *
     * @param urls the first founder's first
     * @param waiting told again and again what is lacking. It may throw to end the wait
     */
    public boolean found(List<String> urls, Duration limit, Consumer<String> waiting) throws IOException {
        ClientOptions options = ClickLedgerClient.to((mayFound() ? urls.subList(0, 1) : urls).toArray(String[]::new))
                .token(Files.readString(directory.resolve(NewCluster.ADMIN_TOKEN_FILE))
                        .strip())
                .readTimeout(READ_TIMEOUT);
        Path authority = directory.resolve(Certificates.AUTHORITY_FILE);
        try (ClickLedgerClient client = (Files.exists(authority) ? options.caFile(authority) : options).open()) {
            return Polling.until(limit, () -> {
                Optional<String> lack = tryStep(client);
                lack.ifPresent(waiting);
                return lack.isEmpty();
            });
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private Optional<String> tryStep(ClickLedgerClient client) {
        try {
            return step(client);
        } catch (ApiException e) {
            if (e.status() / 100 == 4 && e.status() != 409) {
                throw e;
            }
            return Optional.of(e.status() == 0 ? "no answer: " + e.getMessage() : String.valueOf(e.getMessage()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Gives what the founding still lacks. */
    private Optional<String> step(ClickLedgerClient client) throws IOException {
        JsonNode state = client.get("/v1/founding");
        List<String> disks =
                state.get("disks").valueStream().map(JsonNode::stringValue).toList();
        if (state.get("founded").booleanValue()) {
            note(FOUNDED, disks);
            Files.deleteIfExists(directory.resolve(CONSENTED));
            return Optional.empty();
        }
        Path founded = directory.resolve(FOUNDED);
        if (Files.exists(founded) && Files.readAllLines(founded).equals(disks)) {
            return Optional.of(SPREADING);
        }
        if (!mayFound()) {
            throw refusal(
                    Files.exists(founded)
                            ? "this cluster has been founded before, and these nodes have none of its data"
                            : "an earlier release created this cluster, so it may have been founded before");
        }
        if (disks.isEmpty()) {
            JsonNode absent = state.get("waiting_for");
            return Optional.of(
                    absent.isEmpty()
                            ? "the node that answers is not the first"
                            : "node " + absent.get(0) + " is not heard");
        }
        note(CONSENTED, disks);
        client.postRepeatable("/v1/founding", Map.of("disks", disks));
        return Optional.of(SPREADING);
    }

    void note(String name, List<String> disks) throws IOException {
        if (isNoted(name, disks)) {
            return;
        }
        // Two commands may run at once. A file's lock keeps out other processes, but not other threads.
        synchronized (FoundingRecord.class) {
            try (FileChannel shared = FileChannel.open(directory.resolve(LOCK), CREATE, WRITE);
                    FileLock _ = shared.lock()) {
                if (!isNoted(name, disks)) {
                    Durable.replace(directory.resolve(name), (String.join("\n", disks) + "\n").getBytes(UTF_8));
                }
            }
        }
    }

    private boolean isNoted(String name, List<String> disks) throws IOException {
        // Asked first, so that a note which appears meanwhile never passes unread.
        boolean exists = Files.exists(directory.resolve(name));
        for (Path earlier : List.of(directory.resolve(CONSENTED), directory.resolve(FOUNDED))) {
            try {
                if (!Files.readAllLines(earlier).equals(disks)) {
                    throw refusal(earlier + " names other disks than these nodes have");
                }
            } catch (NoSuchFileException _) {
                // Not noted yet, or just deleted by another command.
            }
        }
        return exists;
    }

    private static ConfigException refusal(String why) {
        return new ConfigException(
                why + ". If it has never served, run init again. Otherwise see docs/runbooks.md#founded-twice");
    }
}
