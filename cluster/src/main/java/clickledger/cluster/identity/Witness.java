package clickledger.cluster.identity;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Remembers what the other nodes have said of their disks, for the day when one of them has forgotten. */
final class Witness {
    private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
    private static final int FORMAT = 1;
    private static final int INCARNATIONS_KEPT = 4;

    private final Path file;
    private final Object saving = new Object();
    private final Map<Integer, Testimony> byNode = new HashMap<>();
    private long changes;
    private long changesSaved;

    /** A node's statement of its disk and progress. It is answered with all that the witness knows of that node. */
    @Format("witness.attest")
    record Attest(long diskId, List<ShardMark> marks) implements Request<Testimony> {}

    /** Asks the same as an {@link Attest} with no marks, but the answer need not be on disk, which may be full. */
    @Format("witness.ask")
    record Ask(long diskId) implements Request<Testimony> {}

    record ShardMark(ShardId shard, Mark mark) {}

    /**
     * @param firstDiskId the disk that the node had when it was first heard
     * @param marks one for each of a shard's latest incarnations, the oldest first
     */
    @Format("witness.testimony")
    record Testimony(int node, long firstDiskId, List<ShardMark> marks) {
        /** Whether this shows that the replica has been further than {@code onDisk}, or has been replaced. */
        boolean contradicts(ShardId shard, Mark onDisk) {
            List<Mark> since = marks.stream()
                    .filter(known -> known.shard().equals(shard))
                    .map(ShardMark::mark)
                    .dropWhile(mark -> mark.incarnation() != onDisk.incarnation())
                    .toList();
            return since.size() > 1 || since.stream().anyMatch(mark -> mark.isAheadOf(onDisk));
        }
    }

    record Stored(List<Testimony> nodes) {}

    Witness(Path configDir) throws IOException {
        file = configDir.resolve("peers.marks");
        try {
            Durable.read(file, FORMAT, Stored.class)
                    .ifPresent(stored -> stored.nodes().forEach(known -> byNode.put(known.node(), known)));
        } catch (DamagedFileException e) {
            LOG.warn("{}; this node starts to gather the others' marks anew", e.getMessage());
        }
    }

    synchronized Testimony hear(int node, Attest attest) {
        Testimony known = byNode.getOrDefault(node, new Testimony(node, attest.diskId(), List.of()));
        List<ShardMark> marks = new ArrayList<>(known.marks());
        attest.marks().forEach(mark -> merge(marks, mark));
        Testimony next = new Testimony(node, known.firstDiskId(), List.copyOf(marks));
        if (!next.equals(byNode.put(node, next))) {
            changes++;
        }
        return next;
    }

    /** Returns once all that was heard before the call is on disk. */
    void save() throws IOException {
        synchronized (saving) {
            Stored stored;
            long changesNow;
            synchronized (this) {
                stored = new Stored(List.copyOf(byNode.values()));
                changesNow = changes;
            }
            if (changesNow != changesSaved) {
                Durable.write(file, FORMAT, stored);
                changesSaved = changesNow;
            }
        }
    }

    private static void merge(List<ShardMark> marks, ShardMark heard) {
        List<ShardMark> ofShard = marks.stream()
                .filter(known -> known.shard().equals(heard.shard()))
                .toList();
        for (ShardMark known : ofShard) {
            if (known.mark().incarnation() == heard.mark().incarnation()) {
                Mark raised = known.mark()
                        .raisedTo(heard.mark().ballot(), heard.mark().index());
                marks.set(marks.indexOf(known), new ShardMark(known.shard(), raised));
                return;
            }
        }
        if (ofShard.size() == INCARNATIONS_KEPT) {
            marks.remove(ofShard.getFirst());
        }
        marks.add(heard);
    }
}
