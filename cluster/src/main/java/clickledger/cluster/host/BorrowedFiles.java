package clickledger.cluster.host;

import clickledger.cluster.files.FileCopier;
import clickledger.cluster.files.NamedFile;
import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The files of another replica's checkpoint, of which only those that a reader has missed are fetched, and only into memory. Any
 * thread may read. The rest runs on the node's loop.
 */
final class BorrowedFiles implements FileStore {
    private final MemoryFileStore memory = new MemoryFileStore();
    private final FileCopier copier;
    private final FileCopier.Offer offer;

    /** Those that are listed, or named by a part that was fetched, unless they are lost on all replicas. */
    private final Map<String, NamedFile> known = new ConcurrentHashMap<>();

    private volatile @Nullable NamedFile missed;

    BorrowedFiles(HostServices services, ShardId shard, FileCopier.Offer offer, Pacer.Pace pace) {
        this.offer = offer;
        copier = new FileCopier(
                services.files(), new ShardFolder(services.machine().data(), shard), memory, pace);
        offer.checkpoint().files().forEach(file -> known.put(file.name(), new NamedFile(file, file)));
    }

    /** Whether a read was refused since the last fetch. */
    boolean wasMissed() {
        return missed != null;
    }

    /** A file that all replicas need and lack reads as damaged from then on. */
    CompletableFuture<Done> fetchMissed() {
        NamedFile wanted = Objects.requireNonNull(missed);
        missed = null;
        FileRef file = wanted.file();
        return copier.borrowFromAny(file, offer.node()).thenCompose(search -> {
            if (search.copied()) {
                CheckpointPart.namedBy(memory, file)
                        .forEach(named -> known.put(named.name(), new NamedFile(named, file)));
                return Steps.done();
            }
            boolean allLack = !search.away() && search.lacking().containsAll(copier.sources());
            return copier.allNeed(List.of(wanted), offer.checkpoint().index()).thenApply(needed -> {
                if (!allLack || !needed) {
                    throw new Refusal(Refusal.Code.UNAVAILABLE, "no replica in reach gives " + file.name());
                }
                known.remove(file.name());
                return Done.DONE;
            });
        });
    }

    /** The parts stay. */
    void forgetArchiveFiles() {
        memory.list().stream().filter(name -> name.endsWith(ARCHIVE_SUFFIX)).forEach(memory::delete);
    }

    @Override
    public void read(String name, long position, byte[] into, int offset, int length) {
        NamedFile file = known.get(name);
        if (file == null) {
            throw new DamagedFileException(name, "no replica has it");
        }
        if (!memory.exists(name)) {
            missed = file;
            throw new Refusal(Refusal.Code.UNAVAILABLE, name + " has yet to be fetched");
        }
        memory.read(name, position, into, offset, length);
    }

    @Override
    public List<String> list() {
        return known.keySet().stream().sorted().toList();
    }

    @Override
    public Sink create(String name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void delete(String name) {
        throw new UnsupportedOperationException();
    }
}
