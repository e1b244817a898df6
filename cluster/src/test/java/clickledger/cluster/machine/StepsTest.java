package clickledger.cluster.machine;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.Done;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StepsTest {
    private final List<CompletableFuture<Done>> steps =
            Stream.generate(CompletableFuture<Done>::new).limit(4).toList();
    private final Deque<CompletableFuture<Done>> queue = new ArrayDeque<>(steps);
    private final CompletableFuture<Done> all = Steps.drain(queue, 2, step -> step);

    @Test
    void aSlowStepHoldsUpOnlyTheEnd() {
        assertThat(queue).hasSize(2);
        steps.subList(1, 4).forEach(step -> step.complete(Done.DONE));

        assertThat(queue).isEmpty();
        assertThat(all).isNotDone();
        steps.getFirst().complete(Done.DONE);
        assertThat(all).isCompleted();
    }

    /** Its caller may close the folder that the other still writes to. */
    @Test
    void aFailureStartsNoMoreAndWaitsForTheStepUnderWay() {
        steps.get(0).completeExceptionally(new IOException());
        assertThat(all).isNotDone();

        steps.get(1).complete(Done.DONE);
        assertThat(all).isCompletedExceptionally();
        assertThat(queue).hasSize(2);
    }
}
