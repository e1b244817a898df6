package clickledger.cluster.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkersTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final int MORE_THAN_THREADS = 24 + Runtime.getRuntime().availableProcessors();

    @Test
    void aReplicasOwnWorkWaitsBehindNoLongPassAndNothingThatUsersAskForAndNoReadBehindSearches() {
        CompletableFuture<String> end = new CompletableFuture<>();
        try (LocalMachine machine =
                new LocalMachine(Path.of("unused"), Path.of("unused"), Path.of("unused"), InstantSource.system())) {
            ReplicaLoop loop = machine.newReplicaLoop("click-0", _ -> {}, _ -> {});
            List<CompletableFuture<String>> searches = IntStream.range(0, MORE_THAN_THREADS)
                    .mapToObj(_ -> loop.search(end::join))
                    .toList();
            assertThat(loop.query(() -> "read")).succeedsWithin(PATIENCE);

            List<CompletableFuture<String>> reads = IntStream.range(0, MORE_THAN_THREADS)
                    .mapToObj(_ -> loop.query(end::join))
                    .toList();
            IntStream.range(0, MORE_THAN_THREADS)
                    .forEach(_ -> machine.decoders().execute(end::join));
            List<CompletableFuture<String>> passes = IntStream.range(0, MORE_THAN_THREADS)
                    .mapToObj(_ -> loop.longPass(end::join))
                    .toList();
            assertThat(loop.background(() -> "published")).succeedsWithin(PATIENCE);

            end.complete("done");
            assertThat(searches.getLast()).succeedsWithin(PATIENCE);
            assertThat(reads.getLast()).succeedsWithin(PATIENCE);
            assertThat(passes.getLast()).succeedsWithin(PATIENCE);
            assertThat(loop.finish(() -> {})).succeedsWithin(PATIENCE);
        } finally {
            end.complete("failed");
        }
    }
}
