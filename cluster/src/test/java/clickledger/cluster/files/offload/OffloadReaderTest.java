package clickledger.cluster.files.offload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.blob.FolderBlobStore;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.machine.WatchedCalls;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.ColdCalls;
import clickledger.storage.disk.Durable;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class OffloadReaderTest {
    private static final ShardId SHARD = ShardId.ledger(0);
    private static final int CACHE_BYTES = 3 * Receipt.PIECE_BYTES;
    private static final long RESERVE_BYTES = 100L * Receipt.PIECE_BYTES;

    @TempDir
    Path folder;

    private final byte[] content = new byte[5 * Receipt.PIECE_BYTES + 17];
    private final Set<String> hanging = ConcurrentHashMap.newKeySet();

    /** A bucket fails on these until they are written again. */
    private final Set<Path> rotten = ConcurrentHashMap.newKeySet();

    private final CompletableFuture<Done> recovery = new CompletableFuture<>();
    private final AtomicLong freeBytes = new AtomicLong(10 * RESERVE_BYTES);
    private OffloadStores stores;
    private Receipt receipt;
    private OffloadReader reader;

    @BeforeEach
    void offloadOneRun() throws IOException {
        new Random(1).nextBytes(content);
        try (FileStore.Sink sink = new MemoryFileStore().create("publishes-0-9.run")) {
            sink.write(content);
            receipt = Receipt.of(sink.finish(), out -> out.write(content), OutputStream.nullOutputStream());
        }
        stores = new OffloadStores(Stream.of("near", "far").map(this::store).toList());
        for (OffloadStore store : stores.each()) {
            store.secure(SHARD, receipt, out -> out.write(content));
        }
        reader = readerWithACacheOf(CACHE_BYTES);
    }

    @Test
    void anyRangeIsRightAndTheCacheKeepsItsBoundAndGivesWay() throws IOException {
        Random random = new Random(2);
        for (int read = 0; read < 40; read++) {
            int from = random.nextInt(content.length);
            int length = random.nextInt(2 * Receipt.PIECE_BYTES);
            assertThat(reader.read(SHARD, receipt.file(), from, length))
                    .isEqualTo(Arrays.copyOfRange(content, from, Math.min(from + length, content.length)));
            assertThat(cachedBytes()).isBetween(1L, (long) CACHE_BYTES);
        }
        freeBytes.set(RESERVE_BYTES * 3 / 2);
        reader.trim();
        assertThat(cachedBytes()).isZero();
    }

    @Test
    void aWrongCopyIsNeverGivenAndIsMended() throws IOException {
        Files.write(object("near"), new byte[content.length]);
        assertThat(firstOfPiece(0)).isEqualTo(content[0]);
        List<Offloaded.LostFile> lost = new ArrayList<>();
        reader.mendDoubted(lost::addAll);
        assertThat(lost).isEmpty();
        assertThat(object("near")).hasBinaryContent(content);

        Files.write(object("near"), new byte[content.length]);
        Files.delete(object("far"));
        assertThatThrownBy(() -> firstOfPiece(1)).isInstanceOf(Refusal.class);
        reader.mendDoubted(lost::addAll);
        assertThat(lost).containsExactly(new Offloaded.LostFile(SHARD, receipt.file()));
    }

    @Test
    void aCopyOnWhichItsBucketFailsIsReplacedByTheOther() throws IOException {
        for (String address : List.of("near", "far")) {
            rotten.add(object(address));

            assertThat(stores.mend(SHARD, receipt.file())).isTrue();

            assertThat(rotten).isEmpty();
            assertThat(object(address)).hasBinaryContent(content);
        }
    }

    @Test
    void suchACopyIsNeitherLostNorReplacedByAWrongOne() throws IOException {
        for (List<String> addresses : List.of(List.of("near", "far"), List.of("far", "near"))) {
            rotten.clear();
            rotten.add(object(addresses.getFirst()));
            Files.write(object(addresses.getFirst()), content);
            Files.write(object(addresses.getLast()), new byte[content.length]);

            assertThatThrownBy(() -> stores.mend(SHARD, receipt.file())).hasMessage("503");

            assertThat(object(addresses.getFirst())).hasBinaryContent(content);
        }
    }

    @Test
    @KnownIssue(failsWith = "503")
    void aReceiptOnWhichItsBucketFailsStopsNoScrub() throws IOException {
        rotten.add(folder.resolve("near").resolve(Receipt.keyOf(SHARD, receipt.file())));

        assertThat(stores.mend(SHARD, receipt.file())).isTrue();
    }

    @Test
    void aRunWithNoReceiptIsTakenOnlyUnderItsOwnHash() throws IOException {
        for (String address : List.of("near", "far")) {
            Files.delete(folder.resolve(address).resolve(Receipt.keyOf(SHARD, receipt.file())));
            Files.delete(object(address));
        }
        Files.write(
                object("far")
                        .resolveSibling("0".repeat(64) + "-" + receipt.file().name()),
                content);
        assertThat(stores.mend(SHARD, receipt.file())).isFalse();

        Files.write(object("far"), content);

        assertThat(stores.mend(SHARD, receipt.file())).isTrue();
        assertThat(object("near")).hasBinaryContent(content);
        assertThat(firstOfPiece(0)).isEqualTo(content[0]);
    }

    /** Buckets keep these keys for ever, so they are a stored format. */
    @Test
    void theKeysAreThoseOfFormatVersion3() {
        Receipt run = new Receipt(new FileRef("publishes-1-9.run", 77, -2), "abcd", List.of());
        Receipt day = new Receipt(new FileRef("attempts-click-0-0000000001-ab.parquet", 5, 10), "abcd", List.of());

        assertThat(List.of(
                        run.objectKey(SHARD),
                        Receipt.keyOf(SHARD, run.file()),
                        day.objectKey(ShardId.click(1)),
                        Receipt.keyOf(ShardId.click(1), day.file())))
                .containsExactly(
                        "ledger-0/abcd-publishes-1-9.run",
                        "receipts/ledger-0/publishes-1-9.run-77-fffffffe",
                        "archive/attempts-click-0-0000000001-ab.parquet",
                        "receipts/archive/attempts-click-0-0000000001-ab.parquet-5-0000000a");
    }

    @Test
    void anotherHistorysReceiptIsNotReplaced() throws IOException {
        Receipt rival = new Receipt(receipt.file(), "0".repeat(64), receipt.pieces());
        Files.write(folder.resolve("near").resolve(Receipt.keyOf(SHARD, receipt.file())), Durable.encode(1, rival));

        assertThatThrownBy(() -> stores.each().getFirst().secure(SHARD, receipt, out -> out.write(content)))
                .hasMessageContaining("another SHA-256");
        assertThat(stores.each().getFirst().receipt(SHARD, receipt.file())).contains(rival);
    }

    @Test
    void aQueryGivesUpOnABucketThatHangsAndLaterOnesAskTheOther() throws Exception {
        hanging.add("near");
        assertThatThrownBy(() -> ColdCalls.impatiently(() -> firstOfPiece(0))).hasMessageContaining("being fetched");
        FutureTask<Optional<Offloaded.Mark>> look =
                new FutureTask<>(stores.each().getFirst()::readMark);
        Thread.startVirtualThread(look);
        await().until(stores.each().getFirst()::isAiling);

        assertThat(firstOfPiece(1)).isEqualTo(content[Receipt.PIECE_BYTES]);

        recovery.complete(Done.DONE);
        assertThat(look.get()).isEmpty();
        assertThat(firstOfPiece(0)).isEqualTo(content[0]);
    }

    @Test
    void aPieceIsGivenThoughTheCacheHasNoRoomForIt() throws IOException {
        freeBytes.set(RESERVE_BYTES * 3 / 2);

        assertThat(reader.read(SHARD, receipt.file(), 0, content.length)).isEqualTo(content);
        assertThat(cachedBytes()).isZero();
    }

    @Test
    void aLowDiskKeepsAWholeFileOnlyWhileARecountUsesIt() throws IOException {
        reader = readerWithACacheOf(RESERVE_BYTES);
        freeBytes.set(RESERVE_BYTES / 2);

        Path whole = folder.resolve(reader.whole(SHARD, receipt.file()));
        assertThat(firstOfPiece(0)).isEqualTo(content[0]);
        for (int trims = 1; trims < OffloadCache.TRIMS_IN_USE; trims++) {
            reader.trim();
        }
        assertThat(whole).hasBinaryContent(content);

        reader.trim();
        assertThat(cachedBytes()).isZero();

        freeBytes.set(2L * content.length);
        assertThatThrownBy(() -> reader.whole(SHARD, receipt.file()))
                .hasMessageContaining("a quarter of the free disk");
    }

    private OffloadReader readerWithACacheOf(long bytes) {
        return new OffloadReader(
                stores,
                new LocalDisk(folder),
                new OffloadReader.Room(bytes, RESERVE_BYTES, freeBytes::get),
                Thread::startVirtualThread);
    }

    private byte firstOfPiece(int number) {
        return reader.read(SHARD, receipt.file(), (long) number * Receipt.PIECE_BYTES, 1)[0];
    }

    private Path object(String address) {
        return folder.resolve(address).resolve(receipt.objectKey(SHARD));
    }

    private OffloadStore store(String address) {
        BlobStore objects = new FolderBlobStore(new LocalDisk(folder.resolve(address)), _ -> "drafts");
        return new OffloadStore(
                address,
                () -> WatchedCalls.of(BlobStore.class, objects, (method, arguments) -> {
                    if (arguments != null && arguments[0] instanceof String key) {
                        Path object = folder.resolve(address).resolve(key);
                        if (method.matches("create|put")) {
                            rotten.remove(object);
                        } else if (method.matches("get|download") && rotten.contains(object)) {
                            throw new IOException("503");
                        }
                    }
                    if (hanging.contains(address)) {
                        recovery.join();
                    }
                }));
    }

    private long cachedBytes() throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve(OffloadCache.FOLDER))) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }
}
