package clickledger.cluster.machine;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Refusal;
import clickledger.storage.disk.ColdCalls;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pipe without a writer stands for a file on a share that hangs: opening it never returns. */
@Tag("slow")
class HungColdDiskTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final int TURNS = 12;

    @TempDir
    Path root;

    @Test
    void readsOfColdFilesFailAndHoldNoTurnThreadOrReplica() throws IOException, InterruptedException {
        Path pipe = root.resolve("old.crc-00000000");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        try (LocalMachine machine = new LocalMachine(root, root, root, InstantSource.system())) {
            Disk.Store files = machine.data().openStore("files");
            Files.createSymbolicLink(root.resolve("files/old"), pipe);
            Files.write(root.resolve("files/new"), new byte[] {7});
            ReplicaLoop loop = machine.newReplicaLoop("ledger-0", _ -> {}, _ -> {});
            FairQueue queue = new FairQueue(loop, new FairQueue.Limits(TURNS, 4, 100, Long.MAX_VALUE));

            List<CompletableFuture<Byte>> old = IntStream.range(0, 3 * TURNS)
                    .mapToObj(caller -> queue.query("advertiser-" + caller, () -> firstByte(files, "old")))
                    .toList();

            assertThat(queue.query("another", () -> firstByte(files, "new")))
                    .succeedsWithin(PATIENCE)
                    .isEqualTo((byte) 7);
            assertThat(old)
                    .allSatisfy(read -> assertThat(read)
                            .failsWithin(PATIENCE)
                            .withThrowableThat()
                            .withCauseInstanceOf(Refusal.class)
                            .withMessageContaining("the cold disk doesn't answer"));
            Awaitility.await().atMost(PATIENCE).until(ColdCalls::isHanging);
            assertThat(loop.finish(files::close)).succeedsWithin(PATIENCE);
        } finally {
            new RandomAccessFile(pipe.toFile(), "rw").close();
        }
    }

    private static byte firstByte(Disk.Store files, String name) {
        byte[] bytes = new byte[1];
        files.read(name, 0, bytes, 0, 1);
        return bytes[0];
    }
}
