package clickledger.cluster.aside;

import clickledger.cluster.aside.DropFolders.Drop;
import clickledger.cluster.aside.SetAside.Resent;
import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Steps;
import clickledger.cluster.net.Directory;
import clickledger.cluster.net.Transport;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Takes whatever this node's replicas drop that may hold rows, so that no replica has to know whether they were confirmed.
 * Each shard's {@link ShardQuarantine} then finds that out. The methods that throw wait for the disk, and are safe for any
 * thread; the replica may go on once they return. The others run on the node's loop.
 */
public final class Quarantine {
    /** What it needs to know of the replicas. Safe for any thread. */
    public interface Replicas {
        /** Nothing for a kind of shard that has no rows. It may wait. */
        Optional<OrphanScanner> orphanScanner(ShardId shard);

        /** Tells operators that a shard has lost history. */
        void historyWasLost(ShardId shard, String detail);

        /** When this node last learned of lost history in any shard, by the machine's clock; or 0. */
        long historyLostAtMs();
    }

    /** All shards' resends share one such part. */
    private static final int HEAP_PARTS_FOR_RESENDS = 8;

    private final Machine machine;
    private final Shards shards;
    private final Replicas replicas;
    private final DropFolders folders;
    private final LossEvidence evidence;
    private final Map<ShardId, ShardQuarantine> byShard = new LinkedHashMap<>();
    private final CompletableFuture<Done> closed = new CompletableFuture<>();

    public Quarantine(Machine machine, Shards shards, Directory directory, Replicas replicas) throws IOException {
        this.machine = machine;
        this.shards = shards;
        this.replicas = replicas;
        evidence = new LossEvidence(machine, shards, directory, replicas::historyLostAtMs);
        folders = new DropFolders(machine.data(), machine.wallClock());
    }

    /**
     * Before the shard's replica first starts, and also if there is none.
     *
     * @param mayGoBack whether an older release may yet start on these folders
     */
    public void recover(ShardId shard, boolean mayGoBack) throws IOException {
        folders.recover(shard, mayGoBack);
        List<Drop> found = folders.list(shard);
        if (!found.isEmpty()) {
            machine.loop().execute(() -> of(shard).found(found));
        }
    }

    /** Keeps what a replica that stays is about to give up: perhaps a part of its archive, and the commands that follow. */
    public Done keep(ShardId shard, ReplacedArchive archive, List<LogPayload> commands, long lastTerm)
            throws IOException {
        if (!archive.files.isEmpty() || !archive.records.isEmpty() || anyHoldsRows(shard, commands)) {
            add(shard, () -> folders.write(shard, archive, commands, lastTerm));
        }
        return Done.DONE;
    }

    /** Renames a closed log, unless the shard has no rows. */
    public void takeLog(ShardId shard, String path) throws IOException {
        add(shard, () -> folders.takeLog(shard, path));
    }

    /** Renames the checkpoint and files of a replica that leaves, unless the shard has no rows. */
    public void takeState(ShardId shard) throws IOException {
        add(shard, () -> folders.takeState(shard));
    }

    /** Compares what has come since the last call, and tries again what has failed. */
    public void check() {
        byShard.values().forEach(shard -> shard.checkIfIdle(memoryBytesOfAShard()));
    }

    /** Completes once it has tried to compare all that the shard has dropped so far. It doesn't fail. */
    public CompletableFuture<?> check(ShardId shard) {
        return of(shard).check();
    }

    /** A log of this node votes on an operator's word, which may be false. */
    public void noteWord() {
        evidence.noteWord();
    }

    public void serve(Transport transport) {
        NodeLoop loop = machine.loop();
        transport.serve(SetAside.ReadEvidence.class, (_, _) -> CompletableFuture.supplyAsync(evidence::own, loop));
        transport.serve(SetAside.Read.class, (_, _) -> CompletableFuture.supplyAsync(this::report, loop));
        transport.serve(
                SetAside.Resend.class,
                (_, _) -> CompletableFuture.runAsync(this::resend, loop).thenApplyAsync(_ -> report(), loop));
        transport.serve(
                SetAside.Discard.class,
                (_, discard) -> Steps.done()
                        .thenComposeAsync(
                                _ -> Futures.each(List.copyOf(byShard.values()), each -> each.discard(discard.id())),
                                loop)
                        .thenApplyAsync(_ -> report(), loop));
    }

    /** Completes once it touches the disk no more. */
    public CompletableFuture<?> close() {
        closed.complete(Done.DONE);
        return Futures.each(List.copyOf(byShard.values()), ShardQuarantine::close);
    }

    private void resend() {
        byShard.values().forEach(shard -> shard.resend(memoryBytesOfAShard()));
    }

    private long memoryBytesOfAShard() {
        return Runtime.getRuntime().maxMemory() / HEAP_PARTS_FOR_RESENDS / byShard.size();
    }

    private SetAside.Report report() {
        List<ShardQuarantine> all = List.copyOf(byShard.values());
        return new SetAside.Report(
                all.stream()
                        .flatMap(ShardQuarantine::items)
                        .sorted(Comparator.comparingLong(SetAside.Item::id))
                        .toList(),
                all.stream().mapToInt(ShardQuarantine::unchecked).sum(),
                all.stream().anyMatch(ShardQuarantine::isResending),
                all.stream().map(ShardQuarantine::resent).reduce(Resent.NONE, Resent::plus));
    }

    private boolean anyHoldsRows(ShardId shard, List<LogPayload> commands) throws IOException {
        Optional<OrphanScanner> scanner = replicas.orphanScanner(shard);
        for (int i = 0; scanner.isPresent() && i < commands.size(); i++) {
            if (scanner.get()
                    .decode(commands.get(i).load())
                    .filter(span -> span.rows() > 0)
                    .isPresent()) {
                return true;
            }
        }
        return false;
    }

    private interface Addition {
        void make() throws IOException;
    }

    private void add(ShardId shard, Addition addition) throws IOException {
        if (replicas.orphanScanner(shard).isPresent()) {
            try {
                addition.make();
            } finally {
                machine.loop().execute(() -> of(shard).changed());
            }
        }
    }

    private ShardQuarantine of(ShardId shard) {
        return byShard.computeIfAbsent(
                shard,
                _ -> new ShardQuarantine(
                        shard,
                        machine,
                        folders,
                        replicas,
                        evidence,
                        new PatientLeader(machine.loop(), shards, shard, closed)));
    }
}
