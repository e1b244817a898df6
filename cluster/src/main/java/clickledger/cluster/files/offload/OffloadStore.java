package clickledger.cluster.files.offload;

import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.blob.SmallBlob;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Sha256;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One of the two buckets. A key has one content, so anyone may write at any time. Its calls wait, and are safe for any thread. They
 * throw {@link DamagedFileException} if the bucket answers, but lacks the object or has other bytes.
 */
public final class OffloadStore {
    private static final String MARK = "clickledger-offload";
    private static final int FORMAT = 1;
    private static final Duration AILING_AFTER = Duration.ofSeconds(1);

    public interface Opener {
        BlobStore open() throws IOException;
    }

    private final String address;
    private final Opener opener;
    private @Nullable BlobStore opened;
    private volatile @Nullable Long unansweredSinceNs;

    public OffloadStore(String address, Opener opener) {
        this.address = address;
        this.opener = opener;
    }

    public String address() {
        return address;
    }

    /** Nothing unless it has been {@link #mark marked} since it was last empty. After a failure the credentials are read anew. */
    public Optional<Offloaded.Mark> readMark() throws IOException {
        if (unansweredSinceNs == null) {
            unansweredSinceNs = System.nanoTime();
        }
        try {
            Optional<byte[]> content = blobs().get(MARK);
            unansweredSinceNs = null;
            return content.flatMap(bytes ->
                            new String(bytes, StandardCharsets.UTF_8).lines().findFirst())
                    .map(id -> new Offloaded.Mark(address, id));
        } catch (IOException e) {
            disconnect();
            throw e;
        }
    }

    /** Whether the latest looks for its mark have failed, or one hangs. */
    boolean isAiling() {
        Long sinceNs = unansweredSinceNs;
        return sinceNs != null && System.nanoTime() - sinceNs > AILING_AFTER.toNanos();
    }

    /** Calls that are under way may fail. A later one connects again. */
    public synchronized void disconnect() {
        if (opened != null) {
            opened.close();
            opened = null;
        }
    }

    /** The id must never have been used before. */
    public Offloaded.Mark mark(String id) throws IOException {
        blobs().put(
                        MARK,
                        (id + "\nBilling data that no node has any more. Delete nothing here.\n")
                                .getBytes(StandardCharsets.UTF_8));
        if (blobs().putIfAbsent(MARK, new byte[0])) {
            blobs().delete(MARK);
            throw new IOException(address + " ignores If-None-Match, so one writer could replace another's objects");
        }
        return new Offloaded.Mark(address, id);
    }

    /** Two addresses may lead to one place. */
    public void requireApartFrom(OffloadStore other, long nonce) throws IOException {
        String key = "probes/" + HexFormat.of().toHexDigits(nonce);
        blobs().put(key, new byte[1]);
        boolean shows = other.blobs().sizeBytes(key) >= 0;
        if (shows) {
            throw new IOException(address + " and " + other.address + " are the same store");
        }
    }

    /** Nothing if it is missing, damaged or another file's. */
    public Optional<Receipt> receipt(ShardId shard, FileRef file) throws IOException {
        return SmallBlob.readUnlessDamaged(blobs(), Receipt.keyOf(shard, file), FORMAT, Receipt.class)
                .filter(receipt -> receipt.describes(file));
    }

    /** Whether it has a receipt for the file, and an object of its size. */
    boolean shows(ShardId shard, FileRef file) throws IOException {
        Optional<Receipt> receipt = receipt(shard, file);
        return receipt.isPresent() && blobs().sizeBytes(receipt.get().objectKey(shard)) == file.sizeBytes();
    }

    /** The names of its archive files that begin so. */
    List<String> listArchive(String nameStart) throws IOException {
        return blobs().list(Receipt.ARCHIVE, nameStart);
    }

    /** Whether it has a receipt for the file, and gives all its bytes. */
    boolean gives(ShardId shard, FileRef file) throws IOException {
        Optional<Receipt> receipt = receipt(shard, file);
        return receipt.isPresent() && holds(shard, receipt.get());
    }

    /** Works the receipt out from the object, which must have the hash that its key names. */
    Optional<Receipt> receiptFromObject(ShardId shard, FileRef file) throws IOException {
        for (String key : Receipt.possibleKeys(blobs(), shard, file)) {
            try {
                Receipt receipt =
                        Receipt.of(file, out -> blobs().download(key, file, out), OutputStream.nullOutputStream());
                if (receipt.describes(file) && receipt.objectKey(shard).equals(key)) {
                    return Optional.of(receipt);
                }
            } catch (DamagedFileException | UnreadableException _) {
                // It may be another history's run of that name.
            }
        }
        return Optional.empty();
    }

    /** Reads its copy through, replaces it from the source if need be, and reads that back. Says whether it had to. */
    public boolean secure(ShardId shard, Receipt receipt, BlobStore.Source source) throws IOException {
        boolean wasSound = false;
        IOException failure = null;
        try {
            wasSound = holds(shard, receipt);
        } catch (BlobStore.ForbiddenException e) {
            throw e;
        } catch (IOException e) {
            // Some stores fail for good on an object that has rotted.
            failure = e;
        }
        if (!wasSound) {
            try {
                replace(shard, receipt, source);
            } catch (DamagedFileException e) {
                if (failure != null) {
                    // Its copy may be sound, so the file is not known to be lost.
                    throw failure;
                }
                throw e;
            }
        }
        keep(shard, receipt);
        return !wasSound;
    }

    /** The object changes only if the source gives exactly the receipt's bytes. */
    private void replace(ShardId shard, Receipt receipt, BlobStore.Source source) throws IOException {
        try (FileStore.Sink sink = blobs().create(receipt.objectKey(shard))) {
            copy(receipt, source, sink);
            sink.finish();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        if (!holds(shard, receipt)) {
            throw notGivenBack(receipt.objectKey(shard));
        }
    }

    /** It may have written wrong bytes by the time that it throws. */
    public void download(ShardId shard, Receipt receipt, OutputStream into) throws IOException {
        copy(receipt, out -> blobs().download(receipt.objectKey(shard), receipt.file(), out), into);
    }

    byte[] piece(ShardId shard, Receipt receipt, int number) throws IOException {
        long offset = (long) number * Receipt.PIECE_BYTES;
        String key = receipt.objectKey(shard);
        int length = (int) Math.min(Receipt.PIECE_BYTES, receipt.file().sizeBytes() - offset);
        return blobs().get(key, offset, length)
                .filter(bytes ->
                        Sha256.hex(List.of(bytes)).equals(receipt.pieces().get(number)))
                .orElseThrow(() -> new DamagedFileException(key + " in " + address, "it is missing or fails its hash"));
    }

    private boolean holds(ShardId shard, Receipt receipt) throws IOException {
        try {
            download(shard, receipt, OutputStream.nullOutputStream());
            return true;
        } catch (DamagedFileException | UnreadableException _) {
            return false;
        }
    }

    /** A sound receipt is never replaced, since it may be another history's only way to its file. */
    private void keep(ShardId shard, Receipt receipt) throws IOException {
        String key = Receipt.keyOf(shard, receipt.file());
        Optional<Receipt> stored = receipt(shard, receipt.file());
        if (stored.isEmpty()) {
            byte[] content = Durable.encode(FORMAT, receipt);
            if (!blobs().putIfAbsent(key, content)
                    && receipt(shard, receipt.file()).isEmpty()) {
                blobs().put(key, content);
            }
            stored = receipt(shard, receipt.file());
        }
        if (!stored.orElseThrow(() -> notGivenBack(key)).equals(receipt)) {
            throw new IOException(key + " in " + address + " is of a file with another SHA-256");
        }
    }

    private IOException notGivenBack(String key) {
        return new IOException(address + " took " + key + ", but doesn't give the same bytes back");
    }

    private static void copy(Receipt receipt, BlobStore.Source source, OutputStream into) throws IOException {
        if (!Receipt.of(receipt.file(), source, into).equals(receipt)) {
            throw new DamagedFileException(receipt.file().name(), "it fails its SHA-256");
        }
    }

    private synchronized BlobStore blobs() throws IOException {
        BlobStore store = opened;
        if (store == null) {
            store = opener.open();
            opened = store;
        }
        return store;
    }
}
