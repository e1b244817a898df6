package clickledger.cluster.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.log.LogFolder;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.io.FileRef;
import clickledger.core.migration.Migration;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.MemberId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What is left of 0.2.0 in one shard's folder. Its immutable files stay as they are. */
final class OldReplica {
    private static final Logger LOG = LoggerFactory.getLogger(OldReplica.class);

    /** The format of {@link Converted}. */
    private static final int CHECKPOINT_VERSION = 2;

    private final NodeConfig config;
    private final Disk disk;
    private final ShardId shard;
    private final String identity;
    private final String checkpoint;
    private final String log;
    private final String oldLog;
    private final String newLog;
    private @Nullable Converted converted;

    record OldCheckpoint(OldBase base, byte[] state, List<FileRef> files) {}

    /** The configuration is the last entry at or before the index that names the voters. */
    record OldBase(long term, long index, byte[] configuration) {}

    record Converted(Base base, byte[] state, List<FileRef> files) {}

    OldReplica(NodeConfig config, Disk disk, ShardId shard) {
        this.config = config;
        this.disk = disk;
        this.shard = shard;
        identity = shard + "/identity";
        checkpoint = shard + "/checkpoint";
        log = shard + "/log";
        oldLog = shard + "/log.old";
        newLog = shard + "/log.new";
    }

    boolean hasIdentity() {
        return disk.exists(identity);
    }

    /** Translates all, beside what 0.2.0 reads. */
    void prepare(@Nullable OldMark mark) throws IOException {
        disk.delete(newLog);
        boolean untranslated = hasIdentity() && !isTranslated();
        // The checkpoint is converted last, so beside an untranslated log any other format is a later release's.
        Optional<OldCheckpoint> old = untranslated
                ? SmallFile.readUnlessDamaged(disk, checkpoint, OldFile.VERSION, OldCheckpoint.class)
                : OldFile.readIfOld(disk, checkpoint, OldCheckpoint.class);
        converted = old.map(this::convert).orElse(null);
        Optional<MemberId> self = untranslated
                ? SmallFile.readUnlessDamaged(disk, identity, OldFile.VERSION, MemberId.class)
                : Optional.empty();
        if (self.isPresent()) {
            translateLog(self.get(), mark)
                    .ifPresent(problem -> LOG.warn("{} gives up its vote, and keeps its log: {}", shard, problem));
        }
    }

    void abandon() throws IOException {
        disk.delete(newLog);
    }

    /** Each step leaves a folder from which {@link #prepare} comes to the same result. */
    void commit() throws IOException {
        boolean hasOldLog = hasIdentity() ? disk.exists(log) : disk.exists(OldLog.groupFolder(log, shard));
        if (hasOldLog && !isTranslated()) {
            disk.rename(log, oldLog);
        }
        if (disk.exists(newLog)) {
            disk.rename(newLog, log);
        }
        disk.delete(identity);
        disk.delete(identity + ".draft");
        if (disk.exists(oldLog) && !isTranslated()) {
            String retired = shard + "/log.retired";
            disk.rename(oldLog, retired + "/old-" + disk.list(retired).size());
        }
        disk.delete(oldLog);
        if (converted != null) {
            SmallFile.write(disk, checkpoint, CHECKPOINT_VERSION, converted);
        }
    }

    private boolean isTranslated() throws IOException {
        return new LogFolder(disk, log).exists();
    }

    /** Says why not, if the log is not to be believed. */
    private Optional<String> translateLog(MemberId self, @Nullable OldMark mark) throws IOException {
        try {
            Base base = converted != null ? converted.base() : beginning(self);
            OldLog old = new OldLog(disk, shard, disk.exists(oldLog) ? oldLog : log, base);
            Optional<String> objection = old.objection(self, mark);
            if (objection.isEmpty()) {
                old.translate(new LogFolder(disk, newLog), self, mark);
            }
            return objection;
        } catch (UnreadableException e) {
            abandon();
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private Converted convert(OldCheckpoint old) {
        OldEntry configuration = new OldEntry(ByteBuffer.wrap(old.base().configuration()));
        Base base = new Base(old.base().index(), old.base().term(), configuration.voters());
        return new Converted(base, Migration.checkpointState(shard, old.state()), old.files());
    }

    /** 0.2.0 derived its founders' incarnations from the cluster's id. */
    private Base beginning(MemberId self) {
        List<MemberId> founders = config.definition().placement().nodes(shard).stream()
                .map(node -> new MemberId(
                        node,
                        UUID.nameUUIDFromBytes((config.spec().clusterId() + "/" + node).getBytes(UTF_8))
                                .getMostSignificantBits()))
                .toList();
        return founders.contains(self) ? Base.founding(founders) : Base.EMPTY;
    }
}
