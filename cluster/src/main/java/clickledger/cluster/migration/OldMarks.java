package clickledger.cluster.migration;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.identity.MarkFile;
import clickledger.cluster.log.Mark;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The marks that 0.2.0 kept beside the configuration. */
final class OldMarks {
    /** The node's own stay for good, to judge a data folder of 0.2.0 that turns up later: it may not be mounted today. */
    private static final String KEPT = MarkFile.OWN + ".0.2.0";

    /** A CRC-32C, the format, and an {@link OldMark}. The shards are in the order of the cluster's definition. */
    private static final int SLOT_BYTES = 32;

    private final Disk disk;
    private final NodeConfig config;

    /** The content of the node's own file, while that is in the old format. */
    private final byte @Nullable [] unconverted;

    private final Map<ShardId, OldMark> own;
    private final Optional<Peers> peers;

    record Peers(List<Testimony> nodes) {}

    /** The marks of each shard's incarnations come in the order in which they were first heard. */
    record Testimony(int node, long firstDiskId, List<ShardMark> marks) {}

    record ShardMark(ShardId shard, OldMark mark) {}

    OldMarks(NodeConfig config, Disk disk) throws IOException {
        this.config = config;
        this.disk = disk;
        byte[] current = read(MarkFile.OWN);
        unconverted = decode(current).isEmpty() ? null : current;
        own = decode(unconverted != null ? unconverted : read(KEPT));
        peers = OldFile.readIfOld(disk, MarkFile.PEERS, Peers.class);
    }

    @Nullable
    OldMark of(ShardId shard) {
        return own.get(shard);
    }

    /** Whether files that are yet to be converted show that the cluster has been founded. */
    boolean showFounding() {
        return unconverted != null
                || peers.stream()
                        .flatMap(known -> known.nodes().stream())
                        .anyMatch(node -> !node.marks().isEmpty());
    }

    void convert() throws IOException {
        if (peers.isPresent()) {
            List<MarkFile.Note> notes = new ArrayList<>();
            peers.get().nodes().forEach(testimony -> translate(testimony, notes));
            disk.replace(MarkFile.PEERS, MarkFile.encode(notes));
        }
        if (unconverted != null) {
            disk.replace(KEPT, unconverted);
            List<MarkFile.Note> notes = new ArrayList<>();
            own.forEach((shard, mark) -> notes.add(note(config.nodeId(), shard, mark, mark.translated())));
            disk.replace(MarkFile.OWN, MarkFile.encode(notes));
        }
    }

    /** 0.2.0 believed no incarnation that had a successor. */
    private static void translate(Testimony testimony, List<MarkFile.Note> notes) {
        List<ShardMark> marks = testimony.marks();
        for (int i = 0; i < marks.size(); i++) {
            ShardMark known = marks.get(i);
            boolean succeeded =
                    marks.stream().skip(i + 1L).anyMatch(later -> later.shard().equals(known.shard()));
            Mark mark = succeeded ? Mark.UNREACHABLE : known.mark().translated();
            notes.add(note(testimony.node(), known.shard(), known.mark(), mark));
        }
    }

    private static MarkFile.Note note(int node, ShardId shard, OldMark old, Mark mark) {
        return new MarkFile.Note(new MarkFile.Key(node, shard, old.incarnation()), mark, false);
    }

    private Map<ShardId, OldMark> decode(byte[] file) {
        Map<ShardId, OldMark> marks = new LinkedHashMap<>();
        List<ShardId> shards = config.spec().initialMap().allShards();
        for (int i = 0; i < Math.min(shards.size(), file.length / SLOT_BYTES); i++) {
            ByteBuffer slot = ByteBuffer.wrap(file, i * SLOT_BYTES, SLOT_BYTES);
            int checksum = slot.getInt();
            CRC32C crc = new CRC32C();
            crc.update(slot.duplicate());
            if (checksum == (int) crc.getValue() && slot.getInt() == OldFile.VERSION) {
                marks.put(shards.get(i), new OldMark(slot.getLong(), slot.getLong(), slot.getLong()));
            }
        }
        return marks;
    }

    private byte[] read(String path) throws IOException {
        try {
            return disk.read(path).orElse(new byte[0]);
        } catch (UnreadableException _) {
            return new byte[0];
        }
    }
}
