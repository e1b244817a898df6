package clickledger.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.identity.Mark;
import clickledger.cluster.identity.MarkFile;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskLogTest {
    private static final ShardId SHARD = ShardId.click(0);

    /** Every entry from the first, trimmed or not. */
    private final List<LogEntryProto> model = new ArrayList<>();

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private CompletableFuture<Long> lastSynced = CompletableFuture.completedFuture(-1L);
    private @Nullable LogBase base;
    private long term = 1;
    private MarkFile marks;
    private LogFolder folder;
    private DiskLog log;

    @TempDir
    Path root;

    @BeforeEach
    void create() throws IOException {
        marks = new MarkFile(root, List.of(SHARD));
        marks.slot(SHARD).reset(new Mark(1, 0, -1));
        folder = new LogFolder(root.resolve("log"), SHARD);
        open();
    }

    @AfterEach
    void close() throws IOException {
        log.close();
        marks.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void holdsWhatAListWouldThroughTruncationsTrimsAndRestarts(long seed) throws IOException {
        Random random = new Random(seed);
        for (int step = 0; step < 400; step++) {
            int committed = base == null ? 0 : (int) base.index() + 1;
            int somewhere = committed + random.nextInt(model.size() - committed + 1);
            switch (somewhere == model.size() ? -1 : random.nextInt(16)) {
                case 0 -> replaceFrom(Math.max(somewhere, model.size() - 30), random);
                case 1 -> log.release(somewhere);
                case 2 -> checkpointAt(somewhere);
                case 3 -> assertHoldsModel();
                case 4 -> reopen();
                default -> append(random, random.nextInt(8) == 0 ? 3 << 20 : 9000);
            }
        }
        reopen();
        assertHoldsModel();
        assertThat(log.firstIndex()).isPositive();
        assertThat(failure).isNotDone();
    }

    @Test
    void theMarkFollowsWhatIsSyncedDownAsWellAsUp() {
        Random random = new Random(1);
        for (int i = 0; i < 5; i++) {
            append(random, 100);
        }
        lastSynced.join();
        assertThat(markIndex()).isEqualTo(4);

        replaceFrom(2, random);
        lastSynced.join();

        assertThat(markIndex()).isEqualTo(2);
        assertThat(log.syncedIndex()).isEqualTo(2);
    }

    @Test
    void aRottenEntryIsNeverReturned() throws IOException {
        append(new Random(1), 100);
        reopen();
        Path segment = segments().getFirst();
        byte[] bytes = Files.readAllBytes(segment);
        bytes[bytes.length - 6] ^= 1;
        Files.write(segment, bytes);

        assertThatThrownBy(() -> log.read(0, 1, 1)).hasMessageContaining("entry 0 is unreadable");
        assertThat(folder.isSound(0, _ -> {})).isFalse();
    }

    @Test
    void anEntryThatCannotBeWrittenIsNeverReportedAsSynced() throws IOException {
        Files.createDirectory(folder.newSegment(0).path());

        append(new Random(1), 100);

        assertThat(failure.join()).isInstanceOf(IOException.class);
        log.close();
        assertThat(lastSynced).isCompletedExceptionally();
        assertThat(log.syncedIndex()).isEqualTo(-1);
        assertThat(markIndex()).isEqualTo(-1);
    }

    private void open() throws IOException {
        log = new DiskLog(folder, folder.recover(base, marks.slot(SHARD)), marks.slot(SHARD), () -> {});
        log.start("log", failure::complete);
    }

    private void reopen() throws IOException {
        lastSynced.join();
        log.close();
        open();
        assertThat(markIndex()).isEqualTo(model.size() - 1);
    }

    private void append(Random random, int maxBytes) {
        byte[] data = new byte[10 + random.nextInt(maxBytes)];
        random.nextBytes(data);
        model.add(LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(model.size())
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(data)))
                .build());
        lastSynced = log.append(model.getLast());
    }

    private void replaceFrom(int index, Random random) {
        log.truncate(index);
        model.subList(index, model.size()).clear();
        term++;
        append(random, 100);
    }

    private void checkpointAt(int index) throws IOException {
        lastSynced.join();
        base = new LogBase(model.get(index).getTerm(), index, new byte[0]);
        log.trim(index, 0);
        assertThat(log.firstIndex()).isLessThanOrEqualTo(index + 1);
    }

    private void assertHoldsModel() throws IOException {
        List<LogEntryProto> held = new ArrayList<>();
        while (log.firstIndex() + held.size() < log.nextIndex()) {
            held.addAll(log.read(log.firstIndex() + held.size(), Long.MAX_VALUE, 1 << 20));
        }
        assertThat(held.equals(model.subList((int) log.firstIndex(), model.size())))
                .isTrue();
    }

    private long markIndex() {
        return marks.slot(SHARD).get().orElseThrow().index();
    }

    private List<Path> segments() throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(path -> path.getFileName().toString().startsWith("log_"))
                    .toList();
        }
    }
}
