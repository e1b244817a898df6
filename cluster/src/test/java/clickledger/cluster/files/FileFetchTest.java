package clickledger.cluster.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.LocalMachine;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.Steps;
import clickledger.cluster.net.Directory;
import clickledger.cluster.net.HeldPorts;
import clickledger.cluster.net.Outflow;
import clickledger.cluster.net.PeerTransport;
import clickledger.cluster.net.SelfSigned;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 copies a file from node 2, over real sockets, with TLS and without. */
@Tag("slow")
@ParameterizedClass
@ValueSource(booleans = {false, true})
class FileFetchTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int MIB = 1 << 20;

    /** More than the two sockets' buffers can hold. */
    private static final int LARGE = 48 * MIB + 5;

    private static PeerTransport.Tls ownTls;

    @Parameter
    boolean secure;

    @TempDir
    Path root;

    @AutoClose
    private final HeldPorts ports = new HeldPorts();

    private final List<LocalMachine> machines = new ArrayList<>();
    private final List<PeerTransport> transports = new ArrayList<>();
    private final Queue<Long> chunkOffsets = new ConcurrentLinkedQueue<>();
    private final Queue<String> suspects = new ConcurrentLinkedQueue<>();
    private final AtomicInteger streamsAsked = new AtomicInteger();
    private final AtomicInteger pacedBytes = new AtomicInteger();
    private volatile Supplier<CompletableFuture<Outflow>> streams =
            () -> CompletableFuture.completedFuture(this::source);
    private volatile CompletableFuture<Done> paceAllows = Steps.done();
    private volatile byte[] content;
    private int checksum;
    private Disk.Store store;

    @BeforeAll
    static void makeCertificate(@TempDir Path folder) throws Exception {
        SelfSigned own = SelfSigned.make(folder.resolve("keys.p12"));
        ownTls = own.trusting(own);
    }

    @BeforeEach
    void start() throws IOException {
        List<Integer> taken = List.of(ports.take(), ports.take());
        List<Member> members = IntStream.of(1, 2)
                .mapToObj(id -> new Member(id, "127.0.0.1:" + taken.get(id - 1), "", ""))
                .toList();
        for (int id = 1; id <= 2; id++) {
            Path home = Files.createDirectories(root.resolve("node" + id));
            machines.add(new LocalMachine(home, home, home, InstantSource.system()));
            transports.add(new PeerTransport(
                    id, "test", new Directory(id, 0, members), secure ? ownTls : null, machines.getLast()));
            transports.getLast().listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), taken.get(id - 1)));
        }
        store = machines.getFirst().data().openStore("copies");
        PeerTransport giver = transports.getLast();
        giver.serve(FileSource.StreamFile.class, (_, _) -> {
            streamsAsked.incrementAndGet();
            return streams.get();
        });
        giver.serve(FileSource.ReadChunk.class, (_, read) -> {
            chunkOffsets.add(read.offset());
            int end = (int) Math.min(content.length, read.offset() + read.maxBytes());
            return CompletableFuture.completedFuture(
                    new FileSource.Chunk(Arrays.copyOfRange(content, (int) read.offset(), end)));
        });
        giver.serve(FileSource.Suspect.class, (_, suspect) -> {
            suspects.add(suspect.file());
            return Steps.done();
        });
    }

    @AfterEach
    void stop() {
        transports.forEach(PeerTransport::close);
        machines.forEach(LocalMachine::close);
        store.close();
    }

    /** A name with {@code .parquet} is written past the page cache. */
    @ParameterizedTest
    @CsvSource({"a.parquet, 2949121", "a.parquet, 4194304", "a.parquet, 7340033", "a.run, 4194304", "a.run, 7340031"})
    void aLargeFileComesAsAStream(String name, int sizeBytes) throws IOException {
        offer(sizeBytes);

        assertArrives(name, copy(name, true));

        assertThat(chunkOffsets).isEmpty();
        assertThat(pacedBytes).hasValue(sizeBytes);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "2949120, true", "4194304, false"})
    void aSmallFileComesInChunksAndSoDoesAnyAmidAnUpgrade(int sizeBytes, boolean mayStream) throws IOException {
        offer(sizeBytes);

        assertArrives("a.parquet", copy("a.parquet", mayStream));

        assertThat(streamsAsked).hasValue(0);
    }

    @Test
    void aStreamWaitsForItsPace() throws IOException {
        offer(LARGE);
        paceAllows = new CompletableFuture<>();
        CompletableFuture<Done> copy = copy("a.parquet", true);

        await().atMost(PATIENCE).during(Duration.ofMillis(300)).until(() -> pacedBytes.get() == MIB);
        paceAllows.complete(Done.DONE);

        assertArrives("a.parquet", copy);
        assertThat(chunkOffsets).isEmpty();
    }

    @Test
    void chunksSayWhyAStreamWasRefused() throws IOException {
        offer(4 * MIB);
        streams = () -> CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "no stream"));
        transports
                .getLast()
                .serve(
                        FileSource.ReadChunk.class,
                        (_, _) -> CompletableFuture.failedFuture(new Refusal(FileSource.AWAY, "away")));

        assertFails(copy("a.parquet", true), FileSource.AWAY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"reset", "renewal", "read error"})
    void chunksGoOnWhereAStreamBrokeOff(String cause) throws IOException {
        offer(LARGE);
        paceAllows = new CompletableFuture<>();
        CompletableFuture<Done> copy = copy("a.parquet", true);
        await().atMost(PATIENCE).until(() -> pacedBytes.get() == MIB);

        switch (cause) {
            case "reset" -> transports.getFirst().reset(2);
            case "renewal" -> transports.getLast().dropConnections();
            default -> {
                try (FileChannel file = FileChannel.open(source(), StandardOpenOption.WRITE)) {
                    file.truncate(LARGE - 2 * MIB - 5);
                }
            }
        }
        paceAllows.complete(Done.DONE);

        assertArrives("a.parquet", copy);
        assertThat(chunkOffsets.element()).isGreaterThanOrEqualTo(MIB);
        assertThat(pacedBytes).hasValue(LARGE);
    }

    @Test
    void otherBytesAreNotStoredAndTheirNodeIsTold() throws IOException {
        offer(4 * MIB);
        content[3 * MIB] ^= 1;
        Files.write(source(), content);

        assertFails(copy("a.parquet", true), Refusal.Code.NOT_FOUND);

        await().atMost(PATIENCE).until(() -> suspects.contains("a.parquet"));
    }

    @Test
    void aSilentNodeIsNotAskedAgain() throws IOException {
        offer(4 * MIB);
        streams = CompletableFuture::new;

        assertFails(copy("a.parquet", true), Refusal.Code.UNKNOWN);

        assertThat(chunkOffsets).isEmpty();
    }

    @Test
    void copiesBeyondTheLimitOfStreamsComeInChunksAndEndedStreamsMakeRoom() throws IOException {
        offer(3 * MIB);
        paceAllows = new CompletableFuture<>();
        List<CompletableFuture<Done>> copies =
                IntStream.range(0, 20).mapToObj(n -> copy(n + ".run", true)).toList();
        await().atMost(PATIENCE).until(() -> !chunkOffsets.isEmpty());
        paceAllows.complete(Done.DONE);
        for (int n = 0; n < copies.size(); n++) {
            assertArrives(n + ".run", copies.get(n));
        }
        assertThat(streamsAsked.get()).isLessThanOrEqualTo(16);

        await().atMost(PATIENCE).until(() -> {
            chunkOffsets.clear();
            assertArrives("later.run", copy("later.run", true));
            return chunkOffsets.isEmpty();
        });
    }

    private Path source() {
        return root.resolve("source");
    }

    private void offer(int sizeBytes) throws IOException {
        byte[] bytes = new byte[sizeBytes];
        new SplittableRandom(sizeBytes).nextBytes(bytes);
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        checksum = (int) crc.getValue();
        Files.write(source(), bytes);
        content = bytes;
    }

    private CompletableFuture<Done> copy(String name, boolean mayStream) {
        var loop = machines.getFirst().loop();
        FileStore.Sink sink = name.endsWith(FileStore.ARCHIVE_SUFFIX) ? store.createUncached(name) : store.create(name);
        Pacer.Pace pace = bytes -> {
            pacedBytes.addAndGet(bytes);
            return loop.adopt(paceAllows);
        };
        FileFetch download = new FileFetch(
                loop,
                transports.getFirst(),
                ShardId.click(0),
                2,
                new FileRef(name, content.length, checksum),
                sink,
                pace);
        return Steps.done()
                .thenComposeAsync(_ -> download.receive(mayStream), loop)
                .thenCompose(_ -> download.finish(() -> true))
                .whenComplete((_, _) -> sink.close());
    }

    private void assertArrives(String name, CompletableFuture<Done> copy) throws IOException {
        assertThat(copy).succeedsWithin(PATIENCE);
        assertThat(Arrays.mismatch(
                        Files.readAllBytes(root.resolve("node1/copies").resolve(name)), content))
                .isEqualTo(-1);
    }

    private void assertFails(CompletableFuture<Done> copy, Refusal.Code code) {
        assertThat(copy.handle((_, failure) -> Refusal.of(failure).code()))
                .succeedsWithin(PATIENCE)
                .isEqualTo(code);
        assertThat(store.list()).isEmpty();
    }
}
