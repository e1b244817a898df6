package clickledger.cluster.files;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.Steps;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Refusal;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads a replica's files through, a piece at a time, and compares them with their checksums. It runs on the node's loop. */
record FileCheck(NodeLoop loop, ShardFolder folder, Pacer.Pace pace) {
    static final int PIECE_BYTES = 4 << 20;

    /** What a read counts for at least, so that many small files are paced too. */
    static final int SMALLEST_READ_BYTES = 64 << 10;

    /** It fails if the pace does, or on an error that may pass. A copy can take the place of a file that may not be opened. */
    CompletableFuture<Boolean> isIntact(FileRef file) {
        return readThrough(file)
                .exceptionallyCompose(failure -> Refusal.unwrap(failure) instanceof AccessDeniedException
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(failure));
    }

    /** The same, but it fails for such a file too. */
    CompletableFuture<Boolean> readThrough(FileRef file) {
        return read(new Reading(file, null));
    }

    /** Its CRC-32, if the file is intact. */
    CompletableFuture<OptionalLong> secondChecksum(FileRef file) {
        CRC32 second = new CRC32();
        return read(new Reading(file, second))
                .thenApply(intact -> intact ? OptionalLong.of(second.getValue()) : OptionalLong.empty());
    }

    private CompletableFuture<Boolean> read(Reading reading) {
        return Steps.repeat(
                        () -> !reading.ended,
                        () -> loop.blocking(reading::readPiece).thenCompose(pace::apply))
                .thenApply(_ -> reading.intact);
    }

    private final class Reading {
        private final FileRef file;
        private final CRC32C crc = new CRC32C();
        private final @Nullable CRC32 second;
        private long offset;
        boolean ended;
        boolean intact;

        Reading(FileRef file, @Nullable CRC32 second) {
            this.second = second;
            this.file = file;
        }

        int readPiece() throws IOException {
            int length = (int) Math.min(PIECE_BYTES, file.sizeBytes() - offset);
            ended = true;
            if (!folder.hasSizeOf(file)) {
                return 0;
            }
            try {
                String path = folder.pathOf(file.name());
                if (second == null) {
                    folder.disk().checksum(path, offset, length, crc);
                } else {
                    byte[] piece = folder.disk().read(path, offset, length);
                    crc.update(piece);
                    second.update(piece);
                }
                offset += length;
                ended = offset == file.sizeBytes();
                intact = ended && (int) crc.getValue() == file.crc32c();
            } catch (UnreadableException | NoSuchFileException _) {
                intact = false;
            }
            return Math.max(length, SMALLEST_READ_BYTES);
        }
    }
}
