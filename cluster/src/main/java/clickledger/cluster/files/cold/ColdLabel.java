package clickledger.cluster.files.cold;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.machine.LocalDisk;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.ColdCalls;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the node's cold disk from its bare mount point, where a file would be hidden once the disk is back. The label is an empty
 * folder with a random name, which the node notes on another disk. For one thread at a time, and its calls block.
 */
public final class ColdLabel {
    public static final String NOTE_FILE = "cold.label";

    private static final String PREFIX = "disk-";

    private final Path coldDir;
    private final Path note;

    /** A folder that only the right disk has: its label, or where earlier files lie. Null before any disk has been used. */
    private @Nullable Path sign;

    private String nextName = PREFIX + UUID.randomUUID();

    /** The message says what to do, and follows "can't move old files, because". */
    static final class AbsentException extends IOException {
        AbsentException(Path sign, Path toCreate) {
            super("its cold disk lacks " + sign + ". Mount the disk, or if it is a new one, create the folder "
                    + toCreate);
        }
    }

    private ColdLabel(Path coldDir, Path note) {
        this.coldDir = coldDir;
        this.note = note;
    }

    /** Before any replica starts, since a repair replaces the links that lead nowhere. It doesn't touch the cold disk. */
    public static ColdLabel open(NodeConfig config) throws IOException {
        // A cold folder within the data folder is emptied with it.
        Path home = config.coldDir().startsWith(config.dataDir()) ? config.dataDir() : config.stateDir();
        ColdLabel label = new ColdLabel(config.coldDir(), home.resolve(NOTE_FILE));
        if (Files.exists(label.note)) {
            String noted = new String(Files.readAllBytes(label.note), UTF_8);
            label.sign = noted.isEmpty() ? null : Path.of(noted.replace('\0', '_'));
        } else {
            label.sign = folderOfAnyLink(config).orElse(null);
            label.tryToNote();
        }
        return label;
    }

    /** Whether a node has labelled this cold folder. It may have run from a copy of the configuration. */
    public static boolean isIn(Path coldDir) {
        String[] labels = coldDir.toFile().list((_, name) -> name.startsWith(PREFIX));
        return labels != null && labels.length > 0;
    }

    /** Whether there is anything to look at, though no file is due. The default folder is made only for its first file. */
    boolean isInUse(Path dataDir) throws IOException {
        Path setting = coldDir.resolve("../..").normalize();
        return sign != null || !setting.startsWith(dataDir) || ColdCalls.call(() -> Files.exists(setting));
    }

    /** Labels a disk that is the first, that of a new {@code cold.dir}, or one on which an operator has made the empty folder. */
    void require() throws IOException {
        Path known = sign;
        boolean isLabel = known != null && String.valueOf(known.getFileName()).startsWith(PREFIX);
        if (known != null && (!isLabel || coldDir.equals(known.getParent()))) {
            if (ColdCalls.call(() -> Files.isDirectory(known))) {
                if (isLabel && known.toString().endsWith(ColdCalls.call(this::folderKey))) {
                    return;
                }
            } else if (!ColdCalls.call(() -> Files.isDirectory(coldDir))) {
                throw new AbsentException(known, coldDir);
            } else if (!ColdCalls.call(this::isEmpty)) {
                throw new AbsentException(known, known);
            }
        }
        Path label = ColdCalls.call(() -> {
            Durable.createDirectories(coldDir);
            Path made = coldDir.resolve(nextName + folderKey());
            Durable.createDirectories(made);
            return made;
        });
        Durable.replace(note, label.toString().getBytes(UTF_8));
        sign = label;
        nextName = PREFIX + UUID.randomUUID();
    }

    /** Differs for a copy of the folder. That gets a label of its own, or the original could pass for it. */
    private String folderKey() throws IOException {
        Object key = Files.readAttributes(coldDir, BasicFileAttributes.class).fileKey();
        return "-" + HexFormat.of().toHexDigits(String.valueOf(key).hashCode());
    }

    /** What a failed attempt to label it has left doesn't count. */
    private boolean isEmpty() throws IOException {
        try (Stream<Path> entries = Files.list(coldDir)) {
            return entries.allMatch(entry -> String.valueOf(entry.getFileName()).startsWith(nextName));
        }
    }

    private void tryToNote() {
        try {
            Durable.replace(note, (sign == null ? "" : sign.toString()).getBytes(UTF_8));
        } catch (IOException _) {
            // A node starts with a full disk too. No file moves before a label has been noted.
        }
    }

    /** Earlier releases made no label, and the note may have been lost. */
    private static Optional<Path> folderOfAnyLink(NodeConfig config) throws IOException {
        for (ShardId shard : config.shardsOn(new LocalDisk(config.dataDir()))) {
            Path folder = config.dataDir().resolve(shard + "/files");
            if (Files.isDirectory(folder) && Files.isReadable(folder)) {
                try (Stream<Path> files = Files.list(folder)) {
                    Path link = files.filter(Files::isSymbolicLink).findAny().orElse(null);
                    if (link != null) {
                        return Optional.ofNullable(folder.resolve(Files.readSymbolicLink(link))
                                .normalize()
                                .getParent());
                    }
                }
            }
        }
        return Optional.empty();
    }
}
