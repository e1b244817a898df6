package clickledger.server.ingest;

import clickledger.server.http.Call;
import clickledger.server.http.Caller;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Keeps senders that replay their clicks apart from the others. A message to a shard waits as a whole while its old ids
 * are read from files. So tokens whose recent clicks were largely duplicates have messages and limits of their own.
 */
final class ClickLanes {
    /** Ordinary retries are a few in a hundred. */
    private static final double REPLAYING_SHARE = 0.15;

    /** About how many of a token's latest clicks its share of duplicates stands for. */
    private static final double RECENT_CLICKS = 1000;

    /** Two threads may lose each other's update, which costs one sample. */
    private static final class Sender {
        volatile double duplicateShare;
    }

    private final FairLanes<ClickPart> ordinary;
    private final FairLanes<ClickPart> replays;

    private final LongAdder storedClicks = new LongAdder();

    /** By the token's name. */
    private final Map<String, Sender> senders = new ConcurrentHashMap<>();

    ClickLanes(Supplier<FairLanes<ClickPart>> lanes) {
        ordinary = lanes.get();
        replays = lanes.get();
    }

    void admit(Caller caller) {
        laneOf(caller, senderOf(caller)).admit();
    }

    CompletableFuture<WriteAnswer> take(Call call, ClickReader reader, OnRejected onRejected) {
        Sender sender = senderOf(call.caller());
        return laneOf(call.caller(), sender).take(call, reader, onRejected).thenApply(answer -> {
            int stored = answer.accepted() + answer.duplicate();
            storedClicks.add(stored);
            double share = sender.duplicateShare;
            sender.duplicateShare = share + (answer.duplicate() - share * stored) / Math.max(RECENT_CLICKS, stored);
            return answer;
        });
    }

    long storedClicks() {
        return storedClicks.sum();
    }

    int unansweredItems() {
        return ordinary.unansweredItems() + replays.unansweredItems();
    }

    /** Replays don't count: they wait for files, and voids don't overtake them. */
    boolean hasQueue() {
        return ordinary.hasQueue();
    }

    GatewayReport report() {
        return ordinary.report().plus(replays.report());
    }

    private Sender senderOf(Caller caller) {
        return senders.computeIfAbsent(caller.name(), _ -> new Sender());
    }

    private Intake<ClickPart> laneOf(Caller caller, Sender sender) {
        return (sender.duplicateShare > REPLAYING_SHARE ? replays : ordinary).laneOf(caller);
    }
}
