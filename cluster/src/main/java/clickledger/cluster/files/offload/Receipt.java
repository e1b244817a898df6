package clickledger.cluster.files.offload;

import clickledger.cluster.blob.BlobStore;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Format;
import clickledger.core.io.Sha256;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * Lies beside an offloaded file in a bucket, once that bucket has given the file back whole.
 *
 * @param pieces the SHA-256 of each {@link #PIECE_BYTES}, so that a reader can check a piece alone
 */
@Format(value = "offload.receipt", since = 3)
public record Receipt(FileRef file, String sha256, List<String> pieces) {
    static final int PIECE_BYTES = 1 << 20;
    static final String ARCHIVE = "archive";

    /** Passes the source's bytes on, and throws {@link DamagedFileException} unless they have the file's size and CRC. */
    public static Receipt of(FileRef file, BlobStore.Source source, OutputStream into) throws IOException {
        Hashes hashes = new Hashes(into);
        BlobStore.copyChecked(file.name(), file, source, hashes);
        if (hashes.inPiece > 0) {
            hashes.endPiece();
        }
        return new Receipt(file, HexFormat.of().formatHex(hashes.whole.digest()), List.copyOf(hashes.pieces));
    }

    /** Two histories may give a run the same name. */
    static String keyOf(ShardId shard, FileRef file) {
        return "receipts/" + folderOf(shard, file) + file.name() + "-" + file.sizeBytes() + "-"
                + HexFormat.of().toHexDigits(file.crc32c());
    }

    /** An archive file's name has its hash already. */
    String objectKey(ShardId shard) {
        return folderOf(shard, file) + (isOfArchive(shard, file) ? "" : sha256 + "-") + file.name();
    }

    /** Where the file may lie, for one who lacks its receipt. */
    static List<String> possibleKeys(BlobStore store, ShardId shard, FileRef file) throws IOException {
        return isOfArchive(shard, file)
                ? List.of(folderOf(shard, file) + file.name())
                : store.list(shard.toString()).stream()
                        .filter(name -> name.endsWith("-" + file.name()))
                        .map(name -> folderOf(shard, file) + name)
                        .toList();
    }

    /** Whether it is of that file, as far as the reference tells. */
    public boolean describes(FileRef wanted) {
        return file.equals(wanted)
                && (!file.name().endsWith(FileStore.ARCHIVE_SUFFIX) || ArchiveNames.hasHash(file.name(), sha256));
    }

    /** Click shards share one for the archive, so a child finds what it has inherited. */
    private static String folderOf(ShardId shard, FileRef file) {
        return isOfArchive(shard, file) ? ARCHIVE + "/" : shard + "/";
    }

    /** The manifests of one day have the same name in all shards. */
    private static boolean isOfArchive(ShardId shard, FileRef file) {
        return shard.kind() == ShardId.Kind.CLICK && !CheckpointPart.isPart(file);
    }

    private static final class Hashes extends OutputStream {
        final MessageDigest whole = Sha256.newDigest();
        final List<String> pieces = new ArrayList<>();
        int inPiece;
        private final MessageDigest piece = Sha256.newDigest();
        private final OutputStream into;

        Hashes(OutputStream into) {
            this.into = into;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            whole.update(bytes, offset, length);
            for (int done = 0; done < length; ) {
                int step = Math.min(length - done, PIECE_BYTES - inPiece);
                piece.update(bytes, offset + done, step);
                done += step;
                inPiece += step;
                if (inPiece == PIECE_BYTES) {
                    endPiece();
                }
            }
            into.write(bytes, offset, length);
        }

        void endPiece() {
            pieces.add(HexFormat.of().formatHex(piece.digest()));
            inPiece = 0;
        }
    }
}
