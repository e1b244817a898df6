package clickledger.server.recount;

import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.recount.Findings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * The conflicts and unmatched verdicts of the periods that this node recounted last. They follow from the archive, so
 * a list that is no longer kept is made again by another recount.
 */
public final class FindingLists {
    /** Fails with {@code UNAVAILABLE} while the list is being made. */
    public record Read(ShardId shard, int period, boolean conflicts, long fromPosition, int limit)
            implements Request<Page> {}

    /** Only the list that was asked for has rows. */
    public record Page(List<Findings.Conflict> conflicts, List<Findings.Unmatched> unmatched) {}

    private static final int MAX_KEPT = 256;

    private final Path folder;
    private final Object reading = new Object();

    /** Oldest first. Guarded by this. */
    private final SequencedSet<Path> kept = new LinkedHashSet<>();

    FindingLists(Path folder) {
        this.folder = folder;
    }

    /** For the thread that recounts. */
    void keep(ShardId shard, ShardRecount finished) {
        Path file = file(shard, finished.period());
        if (!holds(shard, finished.period())) {
            try {
                Files.createDirectories(folder);
                finished.saveFindings(file);
                add(file);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    synchronized boolean holds(ShardId shard, int period) {
        return kept.contains(file(shard, period));
    }

    /** Reads on a thread of its own, so that it doesn't wait for a recount. */
    CompletableFuture<Page> read(Read request) {
        return CompletableFuture.supplyAsync(() -> page(request), Thread::startVirtualThread);
    }

    private Page page(Read request) {
        Findings findings = new Findings(file(request.shard(), request.period()));
        // One at a time bounds the memory.
        synchronized (reading) {
            if (!Files.exists(findings.file())) {
                return new Page(List.of(), List.of());
            }
            return request.conflicts()
                    ? new Page(findings.conflicts(request.fromPosition(), request.limit()), List.of())
                    : new Page(List.of(), findings.unmatched(request.fromPosition(), request.limit()));
        }
    }

    private synchronized void add(Path file) throws IOException {
        kept.add(file);
        if (kept.size() > MAX_KEPT) {
            Files.deleteIfExists(kept.removeFirst());
        }
    }

    private Path file(ShardId shard, int period) {
        return folder.resolve(shard + "-" + period);
    }
}
