package clickledger.cluster.host;

import clickledger.cluster.identity.Mark;
import clickledger.cluster.identity.MarkFile;
import clickledger.cluster.identity.PeerId;
import clickledger.cluster.net.Elapsed;
import clickledger.cluster.raft.LogFolder;
import clickledger.cluster.raft.RaftMember;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.ColdFolder;
import clickledger.storage.disk.DiskFileStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a stopped replica's folder to a state from which Raft may start: an identity that has forgotten nothing, a
 * checkpoint with all its files, and a log that continues it. A crash at any step leaves work that the next call does.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /** A copy that took longer than this has probably been overtaken by a newer checkpoint. */
    private static final long FRESH_COPY_MS = 2000;

    /** A second damaged file within this time has them all read through, rather than found one restart at a time. */
    private static final long DISTRUST_MS = 600_000;

    private static final int MAX_COPY_ROUNDS = 10;

    private final HostServices services;
    private final ShardId shard;
    private final ShardFolder folder;
    private final MarkFile.Slot mark;
    private final Set<String> suspects;
    private final IntConsumer pace;

    /** The files that an unfinished copy need not read or fetch again. */
    private final Map<String, FileRef> present = new HashMap<>();

    private @Nullable String retirement;
    private long distrustedUntilMs = Elapsed.nowMs();
    private long neededIndex = -1;
    private boolean newcomer;

    private record Life(PeerId self, LogFolder.Contents contents) {}

    Recovery(HostServices services, ShardId shard, ShardFolder folder, Set<String> suspects, IntConsumer pace) {
        this.services = services;
        this.shard = shard;
        this.folder = folder;
        this.suspects = suspects;
        this.pace = pace;
        mark = services.identity().mark(shard);
    }

    /** Whether the identity was made by this process and has never been seen among the voters. */
    boolean isNewcomer() {
        return newcomer;
    }

    void joined() {
        newcomer = false;
    }

    void retire(String why) {
        retirement = why;
    }

    void needCheckpoint(long index) {
        neededIndex = index;
    }

    /** Throws if it needs a copy that no node in reach can give. The caller tries again. */
    RaftMember.Origin prepare(Replica.Factory factory) throws IOException {
        Manifest manifest = readManifest();
        Life life = soundLife(manifest).orElse(null);
        if (life == null) {
            life = newLife(manifest);
        }
        PeerId self = life.self();
        LogFolder log = folder.log();
        LogFolder.Contents contents = life.contents();
        try (DiskFileStore store = new DiskFileStore(folder.files())) {
            FileCopier copier = new FileCopier(services, shard, store, pace);
            long minIndex = Math.max(neededIndex, contents.firstIndex() - 1);
            List<FileRef> lost = folder.isCopying() ? List.of() : repairFiles(manifest, copier, store, factory);
            // With no cure in reach it starts anyway: every read is checked, so it serves what it can and no more.
            boolean curable = !lost.isEmpty() && copier.hasCheckpointWithout(lost, minIndex);
            if (folder.isCopying() || neededIndex >= 0 || curable) {
                manifest = copyCheckpoint(copier, minIndex);
                contents = log.recover(manifest.base(), mark);
            }
        } finally {
            // If no copy began, the replica may vote again meanwhile, and the leader will say what it needs by then.
            neededIndex = -1;
        }
        present.clear();
        return new RaftMember.Origin(
                self, founders(self), log, contents, manifest == null ? null : manifest.base(), mark);
    }

    /** Without its checkpoint a log that has been trimmed is found damaged, and one that hasn't is enough. */
    private @Nullable Manifest readManifest() throws IOException {
        try {
            return folder.readManifest();
        } catch (DamagedFileException e) {
            LOG.warn("{}: {}", shard, e.getMessage());
            folder.dropManifest();
            return null;
        }
    }

    private Life newLife(@Nullable Manifest manifest) throws IOException {
        PeerId self = PeerId.newcomer(services.self());
        folder.assume(self);
        mark.reset(new Mark(self.incarnation(), 0, -1));
        newcomer = true;
        retirement = null;
        return new Life(self, folder.log().recover(manifest == null ? null : manifest.base(), mark));
    }

    private Optional<Life> soundLife(@Nullable Manifest manifest) throws IOException {
        String objection;
        try {
            Optional<PeerId> stored = folder.readIdentity();
            if (stored.isEmpty()) {
                LOG.info("{} has no log on this disk, and joins as a newcomer", shard);
                services.identity().vetting().disown(shard);
                return Optional.empty();
            }
            LogFolder.Contents contents = folder.log().recover(manifest == null ? null : manifest.base(), mark);
            Mark onDisk = new Mark(stored.get().incarnation(), contents.ballot(), contents.lastIndex());
            objection = retirement != null
                    ? retirement
                    : services.identity().objection(shard, onDisk).orElse(null);
            if (objection == null) {
                mark.reset(onDisk);
                return Optional.of(new Life(stored.get(), contents));
            }
        } catch (DamagedFileException e) {
            objection = e.getMessage();
        }
        LOG.warn("{} gives up its vote and joins as a newcomer: {}", shard, objection);
        services.identity().vetting().disown(shard);
        return Optional.empty();
    }

    private List<PeerId> founders(PeerId self) {
        String clusterId = services.config().spec().clusterId();
        List<PeerId> founders = services.placement().nodes(shard).stream()
                .map(node -> PeerId.founder(clusterId, node))
                .toList();
        return founders.contains(self) ? founders : List.of();
    }

    /**
     * Gives the files that it could neither fetch nor rebuild. It reads only the suspect ones through; checked reads
     * and the scrubber find damage in the others.
     */
    private List<FileRef> repairFiles(
            @Nullable Manifest manifest, FileCopier copier, DiskFileStore store, Replica.Factory factory) {
        present.clear();
        List<FileRef> lost = new ArrayList<>();
        boolean readAll = !suspects.isEmpty() && Elapsed.nowMs() < distrustedUntilMs;
        Deque<FileRef> unchecked = new ArrayDeque<>(manifest == null ? List.of() : manifest.files());
        for (FileRef file = unchecked.poll(); file != null; file = unchecked.poll()) {
            boolean readThrough = suspects.remove(file.name())
                    || readAll
                    || ColdFolder.isUnvouched(folder.files().resolve(file.name()))
                    || file.name().endsWith(CheckpointPart.SUFFIX);
            boolean sound = readThrough ? folder.holdsIntact(file, pace) : folder.hasSizeOf(file);
            if (!sound) {
                LOG.warn("{}: {} is missing or damaged", shard, file.name());
                distrustedUntilMs = Elapsed.nowMs() + DISTRUST_MS;
            }
            if (sound || copier.copyFromAny(file, 0)) {
                present.put(file.name(), file);
                unchecked.addAll(CheckpointPart.namedBy(store, file));
            } else {
                lost.add(file);
            }
        }
        // The other suspects were written after the checkpoint, and will be written again.
        store.list().stream().filter(suspects::contains).forEach(store::delete);
        suspects.clear();
        if (manifest != null && !lost.isEmpty()) {
            LOG.warn("{}: no replica in reach has {} of its files, so it rebuilds those it can", shard, lost.size());
            factory.restore(services.config().spec(), store, manifest.checkpoint(), List.copyOf(lost));
            lost.removeIf(file -> folder.holdsIntact(file, pace));
        }
        return lost;
    }

    private Manifest copyCheckpoint(FileCopier copier, long minIndex) throws IOException {
        for (int round = 1; round <= MAX_COPY_ROUNDS; round++) {
            FileCopier.Offer offer = copier.newestCheckpoint(minIndex)
                    .orElseThrow(() -> new IOException("no replica in reach has a checkpoint past entry " + minIndex));
            long startMs = Elapsed.nowMs();
            if (copyFiles(offer, copier)
                    && (Elapsed.nowMs() - startMs < FRESH_COPY_MS || round > MAX_COPY_ROUNDS / 2)) {
                folder.writeManifest(offer.manifest());
                suspects.clear();
                LOG.info(
                        "{} copied the checkpoint at entry {} from node {}",
                        shard,
                        offer.manifest().index(),
                        offer.node());
                return offer.manifest();
            }
        }
        throw new IOException("no replica in reach can give all the files of its checkpoint");
    }

    /** Goes on past a file that the source has dropped meanwhile, since the next round will need most of the rest. */
    private boolean copyFiles(FileCopier.Offer offer, FileCopier copier) throws IOException {
        folder.beginCopy();
        boolean whole = true;
        Deque<FileRef> uncopied = new ArrayDeque<>(offer.manifest().files());
        for (FileRef file = uncopied.poll(); file != null; file = uncopied.poll()) {
            if (!file.equals(present.get(file.name())) || !folder.hasSizeOf(file)) {
                present.remove(file.name());
                if (folder.holdsIntact(file, pace) || copier.copyFromAny(file, offer.node())) {
                    present.put(file.name(), file);
                } else {
                    whole = false;
                    continue;
                }
            }
            uncopied.addAll(CheckpointPart.namedBy(copier.store(), file));
        }
        return whole;
    }
}
