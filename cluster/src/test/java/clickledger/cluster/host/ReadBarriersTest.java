package clickledger.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.Done;
import clickledger.testkit.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadBarriersTest {
    private final ManualLoop loop = new ManualLoop();
    private final List<CompletableFuture<Long>> rounds = new ArrayList<>();
    private final ReadBarriers barriers = new ReadBarriers(this::beginRound, loop, 1, 5);

    @Test
    void aReadWaitsUntilItsIndexIsApplied() {
        CompletableFuture<Done> read = barriers.add();
        loop.run(100);
        rounds.getFirst().complete(7L);
        barriers.applied(6);
        assertThat(read).isNotDone();

        barriers.applied(7);
        assertThat(read).isCompleted();
    }

    @Test
    void aReadThatComesDuringARoundWaitsForTheNext() {
        CompletableFuture<Done> early = barriers.add();
        loop.run(100);
        CompletableFuture<Done> late = barriers.add();
        rounds.getFirst().complete(5L);
        loop.run(100);
        assertThat(early).isCompleted();
        assertThat(late).isNotDone();

        rounds.get(1).complete(5L);
        assertThat(late).isCompleted();
    }

    private CompletableFuture<Long> beginRound(long term) {
        rounds.add(new CompletableFuture<>());
        return rounds.getLast();
    }
}
