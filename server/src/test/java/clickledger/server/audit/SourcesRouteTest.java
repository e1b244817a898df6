package clickledger.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.archive.CarriedFile;
import clickledger.core.io.FileRef;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.replica.Refusal;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.sealing.Seal;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.HttpLimits;
import clickledger.server.http.NodeServices;
import clickledger.server.http.TestClient;
import clickledger.server.recount.ArchiveFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourcesRouteTest {
    private static final int OLD_DAY = FakeCluster.SPEC.firstPeriod();
    private static final int RECENT_DAY = OLD_DAY + 1;

    private final FakeCluster shards = new FakeCluster();
    private long reserveBytes;

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        shards.close();
    }

    @Test
    void aNodeThatCannotWriteItsWorkingFilesSendsTheReaderToAnother() throws IOException {
        try (FakeCluster node = workingIn(Files.createFile(folder.resolve("no-folder")))) {
            assertThat(read(node, RECENT_DAY).join()).isEqualTo(503);
        }
    }

    @Test
    void soDoesOneThatWouldWriteMuchIntoTheDisksReserve() {
        reserveBytes = Long.MAX_VALUE;
        AtomicInteger mebibytes = new AtomicInteger();
        shards.serve(
                ArchiveFiles.ReadPiece.class,
                (_, _) -> CompletableFuture.completedFuture(
                        new ArchiveFiles.Piece(new byte[mebibytes.incrementAndGet() > 20 ? 0 : 1 << 20])));
        try (FakeCluster node = workingIn(folder)) {
            assertThat(read(node, OLD_DAY).join()).isEqualTo(503);
            assertThat(mebibytes).hasValueBetween(1, 9);
        }
    }

    @Test
    void aSmallReadIsAnsweredAtTheReserve() {
        reserveBytes = Long.MAX_VALUE;
        try (FakeCluster node = workingIn(folder)) {
            assertThat(read(node, RECENT_DAY).join()).isEqualTo(200);
        }
    }

    @Test
    void aDayWhoseBucketsHangHoldsUpNoOther() throws Exception {
        CompletableFuture<Boolean> asked = new CompletableFuture<>();
        CompletableFuture<ArchiveFiles.Piece> hanging = new CompletableFuture<>();
        shards.serve(ArchiveFiles.ReadPiece.class, (_, _) -> {
            asked.complete(true);
            return hanging;
        });
        try (FakeCluster node = workingIn(folder)) {
            assertThat(read(node, RECENT_DAY).join()).isEqualTo(200);
            CompletableFuture<Integer> old = read(node, OLD_DAY);
            asked.get(1, TimeUnit.MINUTES);

            CompletableFuture<Integer> recent = read(node, RECENT_DAY);
            try {
                assertThat(recent).as("the read of the recent day").succeedsWithin(Duration.ofMinutes(1));
            } finally {
                hanging.completeExceptionally(new Refusal(Refusal.Code.UNAVAILABLE, "no bucket answers"));
                CompletableFuture.allOf(old, recent).join();
            }
        }
    }

    private FakeCluster workingIn(Path scratch) {
        shards.on(GetPeriod.class, (_, read) -> sealed(read.period()));
        NodeServices services =
                new NodeServices(FakeCluster.SPEC, true, shards, shards, List::of, Set::of, _ -> true, null);
        return new FakeCluster(
                HttpLimits.forHeap(1L << 30), List.of(new SourcesRoute(services, scratch, reserveBytes).route()));
    }

    private static CompletableFuture<Integer> read(FakeCluster node, int day) {
        return node.client()
                .send("GET", "/v1/periods/" + BillingCalendar.name(day) + "/sources.csv", new byte[0])
                .thenApply(TestClient.Answer::status);
    }

    /** Only the old day has a table of sources. */
    private static PeriodStatus sealed(int day) {
        List<CarriedFile> tables =
                day == OLD_DAY ? List.of(new CarriedFile(new FileRef("sources.parquet", 1, 1), "", 1)) : List.of();
        Seal.ArchiveCut cut = new Seal.ArchiveCut(0, 0, "", List.of(), List.of(), null, null, null, null, null, tables);
        Seal seal = new Seal(
                "test",
                day,
                "USD",
                0,
                0,
                0,
                0,
                BigInteger.ZERO,
                null,
                ByShard.inIdOrder(List.of(cut)),
                ByShard.none(),
                "",
                "hash",
                3,
                null,
                true,
                null);
        return new PeriodStatus(day, PeriodStatus.State.SEALED, List.of(), seal);
    }
}
