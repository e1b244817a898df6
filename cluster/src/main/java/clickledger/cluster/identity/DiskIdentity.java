package clickledger.cluster.identity;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.identity.Witness.Attest;
import clickledger.cluster.identity.Witness.ShardMark;
import clickledger.cluster.identity.Witness.Testimony;
import clickledger.cluster.net.Transport;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node's data disk may be believed. Raft is safe only if a voter never forgets, so each replica's
 * progress is also noted in two other places: beside the configuration, and at the other nodes.
 */
public final class DiskIdentity implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskIdentity.class);
    private static final String LABEL_FILE = "disk.label";
    private static final int FORMAT = 1;
    private static final long TIMEOUT_MS = 1000;

    private final Transport transport;
    private final Path labelFile;
    private final MarkFile marks;
    private final Witness witness;
    private final Vetting vetting;
    private volatile Label label;
    private volatile Map<Integer, Testimony> heardAtStart = Map.of();

    /** @param blank true until it is settled whether this disk founds the node's replicas */
    record Label(String clusterId, int node, long diskId, boolean blank) {}

    /** Whether a blank disk may start the groups that the cluster's creation placed on its node. */
    public enum Founding {
        FOUNDER,
        LATECOMER,
        UNDECIDED
    }

    public DiskIdentity(NodeConfig config, Transport transport, Executor blocking) throws IOException {
        this.transport = transport;
        labelFile = config.dataDir().resolve(LABEL_FILE);
        label = readOrCreateLabel(config);
        witness = new Witness(config.configDir());
        marks = new MarkFile(config.configDir(), config.spec().allShards());
        vetting = new Vetting(transport);
        transport.serve(
                Witness.Ask.class,
                (from, ask) ->
                        CompletableFuture.completedFuture(witness.hear(from, new Attest(ask.diskId(), List.of()))));
        transport.serve(Attest.class, (from, attest) -> {
            Testimony testimony = witness.hear(from, attest);
            // A starting node states no marks, and may found its replicas on the strength of this answer.
            return attest.marks().isEmpty()
                    ? CompletableFuture.supplyAsync(() -> saved(testimony), blocking)
                    : CompletableFuture.completedFuture(testimony);
        });
    }

    /** Whether a node has ever started on this folder. */
    public static boolean isLabelled(Path dataDir) {
        return Files.exists(dataDir.resolve(LABEL_FILE));
    }

    public boolean isBlank() {
        return label.blank();
    }

    public MarkFile.Slot mark(ShardId shard) {
        return marks.slot(shard);
    }

    /** Gathers what the nodes in reach remember of this one. It blocks for at most a second. */
    public void consult(Collection<Integer> nodes) {
        Map<Integer, Testimony> heard = new ConcurrentHashMap<>();
        List<CompletableFuture<Void>> answers = nodes.stream()
                .filter(node -> node != transport.self())
                .map(node -> transport
                        .call(node, new Attest(label.diskId(), List.of()), TIMEOUT_MS)
                        .thenAccept(testimony -> heard.put(node, testimony)))
                .toList();
        answers.forEach(answer -> answer.exceptionally(_ -> null).join());
        heard.forEach(vetting::heard);
        heardAtStart = heard;
    }

    /** Asks those of the nodes that have never answered. It doesn't wait. */
    public void consultLatecomers(Collection<Integer> nodes) {
        for (int node : nodes) {
            if (node != transport.self() && !vetting.hasHeard(node)) {
                transport
                        .call(node, new Witness.Ask(label.diskId()), TIMEOUT_MS)
                        .thenAccept(testimony -> vetting.heard(node, testimony));
            }
        }
    }

    public Vetting vetting() {
        return vetting;
    }

    /**
     * Judges a blank disk by the last {@link #consult}. It founds only if every one of the node's fellows knows it as
     * the node's first disk: the one that is silent could be the one that saw an earlier disk confirm clicks.
     */
    public Founding founding(Collection<Integer> fellows) {
        Map<Integer, Testimony> heard = heardAtStart;
        if (!marks.isBlank()
                || heard.values().stream().anyMatch(testimony -> testimony.firstDiskId() != label.diskId())) {
            return Founding.LATECOMER;
        }
        List<Integer> answered = new ArrayList<>(heard.keySet());
        answered.add(transport.self());
        return answered.containsAll(fellows) ? Founding.FOUNDER : Founding.UNDECIDED;
    }

    /** Records that this disk will never found a replica again. */
    public void endFounding() throws IOException {
        Label used = new Label(label.clusterId(), label.node(), label.diskId(), false);
        Durable.write(labelFile, FORMAT, used);
        label = used;
    }

    /** Says why a replica whose disk holds {@code onDisk} must not vote under that incarnation, if it must not. */
    public Optional<String> objection(ShardId shard, Mark onDisk) {
        Optional<String> local = mark(shard)
                .get()
                .filter(mark -> mark.incarnation() != onDisk.incarnation() || mark.isAheadOf(onDisk))
                .map(mark -> "the disk holds " + onDisk + ", but the mark beside the configuration is " + mark);
        return local.or(() -> vetting.believe(shard, onDisk));
    }

    /**
     * Spreads and syncs the marks; called once a second.
     *
     * @param committed marks whose indexes are committed, because the others never lower their copies
     */
    public void attest(Collection<Integer> fellows, Map<ShardId, Mark> committed) throws IOException {
        List<ShardMark> stated = new ArrayList<>();
        committed.forEach((shard, mark) -> stated.add(new ShardMark(shard, mark)));
        for (int node : fellows) {
            if (vetting.hasHeard(node) && !stated.isEmpty()) {
                transport.call(node, new Attest(label.diskId(), stated), TIMEOUT_MS);
            }
        }
        marks.sync();
        witness.save();
    }

    @Override
    public void close() throws IOException {
        try (marks) {
            witness.save();
        }
    }

    private Testimony saved(Testimony testimony) {
        try {
            witness.save();
            return testimony;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Label readOrCreateLabel(NodeConfig config) throws IOException {
        String clusterId = config.spec().clusterId();
        boolean missing = !Files.exists(labelFile);
        Optional<Label> stored = Optional.empty();
        try {
            stored = Durable.read(labelFile, FORMAT, Label.class);
        } catch (DamagedFileException e) {
            LOG.warn("{}; each replica is judged by its own marks", e.getMessage());
        }
        if (stored.isEmpty()) {
            Label fresh = new Label(clusterId, config.nodeId(), new SecureRandom().nextLong(), missing);
            Durable.createDirectories(config.dataDir());
            Durable.write(labelFile, FORMAT, fresh);
            return fresh;
        }
        Label found = stored.get();
        if (!found.clusterId().equals(clusterId) || found.node() != config.nodeId()) {
            throw new ConfigException(config.dataDir() + " holds the data of node " + found.node() + " of cluster "
                    + found.clusterId() + ", but this is node " + config.nodeId() + " of cluster " + clusterId
                    + "; name another data.dir, or empty this one");
        }
        return found;
    }
}
