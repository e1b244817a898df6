package clickledger.cli.files;

import clickledger.client.Batch;
import clickledger.client.BatchResult;
import clickledger.client.Click;
import clickledger.client.Outcome;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Sends each chunk's clicks as one batch. Batches overtake each other, and the first copy of a click wins. So a click whose id may be
 * in an unconfirmed chunk is <i>late</i>: it waits for all batches up to its own, and then goes singly, through a client that keeps a
 * strict order. Once a click has been given up, no later one with its id is sent, so that the file can be sent again.
 */
final class OrderedClicks {
    private static final Outcome HELD_BACK = new Outcome(
            Outcome.Status.RETRY, "unavailable", "not sent, since an earlier item with this click id is unconfirmed");

    /** @param keys the hashes of the clicks' ids */
    private record Unconfirmed(int number, int[] keys, CompletableFuture<?> outcomes) {}

    private final Function<Batch, CompletableFuture<BatchResult>> sendBatch;
    private final Function<Click, CompletableFuture<Outcome>> sendOne;
    private final Set<String> givenUp = ConcurrentHashMap.newKeySet();

    // Only for the thread that sends.
    private final Deque<Unconfirmed> unconfirmed = new ArrayDeque<>();
    private final Int2IntOpenHashMap lastChunkByKey = new Int2IntOpenHashMap();
    private int chunks;

    /** Completes once all batches so far have their outcomes, and all late clicks are with the client. */
    private CompletableFuture<?> allInTurn = CompletableFuture.completedFuture(null);

    OrderedClicks(
            Function<Batch, CompletableFuture<BatchResult>> sendBatch,
            Function<Click, CompletableFuture<Outcome>> sendOne) {
        this.sendBatch = sendBatch;
        this.sendOne = sendOne;
    }

    /** For any thread. */
    Chunk.Packer<Click> newPacker() {
        Batch.Builder batch = new Batch.Builder(Batch.Kind.CLICKS);
        IntArrayList keys = new IntArrayList();
        return new Chunk.Packer<>() {
            @Override
            public void add(Click click) {
                try {
                    if (batch.size() == keys.size()) {
                        batch.add(click);
                    }
                } catch (IllegalArgumentException _) {
                    // The batch is full, and the rest are late.
                }
                keys.add(click.clickId().hashCode());
            }

            @Override
            public CompletableFuture<List<Outcome>> send(List<Click> clicks) {
                return sendInTurn(clicks, keys.toIntArray(), batch.build());
            }
        };
    }

    private CompletableFuture<List<Outcome>> sendInTurn(List<Click> clicks, int[] keys, Batch batch) {
        forgetConfirmed();
        BitSet late = lateOf(clicks, keys, ++chunks);
        late.set(batch.size(), clicks.size());
        CompletableFuture<List<Outcome>> early = sendBatch
                .apply(late.isEmpty() ? batch : batch.without(late))
                .thenApply(result -> noted(clicks, late, result.outcomes()));
        CompletableFuture<List<Outcome>> outcomes = early;
        allInTurn = CompletableFuture.allOf(allInTurn, early);
        if (!late.isEmpty()) {
            // The client blocks while its buffer is full.
            CompletableFuture<List<CompletableFuture<Outcome>>> sent = allInTurn.thenApplyAsync(
                    _ -> late.stream().mapToObj(clicks::get).map(this::sendLate).toList(), Thread::startVirtualThread);
            allInTurn = sent;
            outcomes = sent.thenCompose(each -> CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
                    .thenApply(_ -> merged(early.join(), late, each)));
        }
        unconfirmed.add(new Unconfirmed(chunks, keys, outcomes));
        return outcomes;
    }

    /** If a click is late, so is each later one of the chunk that has its key. */
    private BitSet lateOf(List<Click> clicks, int[] keys, int number) {
        BitSet late = new BitSet();
        IntSet lateKeys = new IntOpenHashSet();
        boolean anyGivenUp = !givenUp.isEmpty();
        for (int place = 0; place < keys.length; place++) {
            int last = lastChunkByKey.put(keys[place], number);
            if ((last == number ? lateKeys.contains(keys[place]) : last != 0)
                    || (anyGivenUp && givenUp.contains(clicks.get(place).clickId()))) {
                late.set(place);
                lateKeys.add(keys[place]);
            }
        }
        return late;
    }

    /** A chunk that has failed as a whole is never forgotten. */
    private void forgetConfirmed() {
        while (!unconfirmed.isEmpty() && unconfirmed.getFirst().outcomes.state() == Future.State.SUCCESS) {
            Unconfirmed done = unconfirmed.removeFirst();
            for (int key : done.keys) {
                lastChunkByKey.remove(key, done.number);
            }
        }
    }

    private List<Outcome> noted(List<Click> clicks, BitSet late, List<Outcome> early) {
        int place = -1;
        for (Outcome outcome : early) {
            place = late.nextClearBit(place + 1);
            note(clicks.get(place), outcome);
        }
        return early;
    }

    private Outcome note(Click click, Outcome outcome) {
        if (outcome.status() == Outcome.Status.RETRY) {
            givenUp.add(click.clickId());
        }
        return outcome;
    }

    private CompletableFuture<Outcome> sendLate(Click click) {
        try {
            return givenUp.contains(click.clickId())
                    ? CompletableFuture.completedFuture(HELD_BACK)
                    : sendOne.apply(click).thenApply(outcome -> note(click, outcome));
        } catch (IllegalArgumentException tooLong) {
            return CompletableFuture.completedFuture(Upload.invalid(String.valueOf(tooLong.getMessage())));
        }
    }

    private static List<Outcome> merged(List<Outcome> early, BitSet late, List<CompletableFuture<Outcome>> ofLate) {
        Iterator<Outcome> nextEarly = early.iterator();
        Iterator<CompletableFuture<Outcome>> nextLate = ofLate.iterator();
        List<Outcome> all = new ArrayList<>();
        while (nextEarly.hasNext() || nextLate.hasNext()) {
            all.add(late.get(all.size()) ? nextLate.next().join() : nextEarly.next());
        }
        return all;
    }
}
