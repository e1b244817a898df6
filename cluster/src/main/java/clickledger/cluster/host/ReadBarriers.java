package clickledger.cluster.host;

import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * ReadIndex for one term of leadership, on the loop. A read waits for a round of term checks that starts after it came,
 * and for the entries that were committed by then. All the reads that come during one round share the next.
 */
final class ReadBarriers {
    /** The gap after a round grows with the reads that shared it, which caps what a flood can spend on messages. */
    private static final long GAP_PER_READ_MS = 2;

    private static final long MAX_GAP_MS = 10;

    private final Function<Long, CompletableFuture<Long>> readIndexes;
    private final Loop loop;
    private final long term;
    private final ArrayDeque<Round> unapplied = new ArrayDeque<>();
    private List<CompletableFuture<Done>> waiting = new ArrayList<>();
    private boolean busy;
    private boolean ended;
    private long nextRoundMs;
    private long appliedIndex;

    private record Round(long readIndex, List<CompletableFuture<Done>> reads) {}

    ReadBarriers(Function<Long, CompletableFuture<Long>> readIndexes, Loop loop, long term, long appliedIndex) {
        this.readIndexes = readIndexes;
        this.loop = loop;
        this.term = term;
        this.appliedIndex = appliedIndex;
        nextRoundMs = loop.elapsedMs();
    }

    long term() {
        return term;
    }

    CompletableFuture<Done> add() {
        CompletableFuture<Done> read = new CompletableFuture<>();
        waiting.add(read);
        scheduleRound();
        return read;
    }

    void applied(long index) {
        appliedIndex = index;
        while (!unapplied.isEmpty() && unapplied.getFirst().readIndex() <= index) {
            unapplied.removeFirst().reads().forEach(read -> read.complete(Done.DONE));
        }
    }

    void end() {
        ended = true;
        unapplied.forEach(round -> refuse(round.reads()));
        unapplied.clear();
        refuse(takeWaiting());
    }

    private void scheduleRound() {
        if (!busy && !waiting.isEmpty()) {
            busy = true;
            loop.schedule(Math.max(0, nextRoundMs - loop.elapsedMs()), this::startRound);
        }
    }

    private void startRound() {
        nextRoundMs = loop.elapsedMs() + Math.min(MAX_GAP_MS, GAP_PER_READ_MS * waiting.size());
        List<CompletableFuture<Done>> reads = takeWaiting();
        Futures.whenDone(
                readIndexes.apply(term),
                (index, failure) -> endRound(reads, failure == null ? OptionalLong.of(index) : OptionalLong.empty()));
    }

    private void endRound(List<CompletableFuture<Done>> reads, OptionalLong readIndex) {
        busy = false;
        if (readIndex.isPresent() && !ended) {
            unapplied.add(new Round(readIndex.getAsLong(), reads));
            applied(appliedIndex);
        } else {
            refuse(reads);
        }
        scheduleRound();
    }

    private List<CompletableFuture<Done>> takeWaiting() {
        List<CompletableFuture<Done>> taken = waiting;
        waiting = new ArrayList<>();
        return taken;
    }

    private static void refuse(List<CompletableFuture<Done>> reads) {
        Refusal refusal = new Refusal(Refusal.Code.NOT_LEADER, "this replica cannot show that it still leads");
        reads.forEach(read -> read.completeExceptionally(refusal));
    }
}
