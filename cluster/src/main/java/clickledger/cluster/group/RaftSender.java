package clickledger.cluster.group;

import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.NodeLoop;
import clickledger.core.replica.Futures;
import clickledger.raft.Entry;
import clickledger.raft.Message;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Posts one member's messages, after reading any entries of theirs that have left memory. It runs on the node's loop. */
final class RaftSender {
    private final NodeLoop loop;
    private final RaftNetwork network;
    private final Consumer<Message.Append> onUnreadable;

    /** The appends to each node of which the first is being read. The others wait, since overtaking would get them rejected. */
    private final Map<Integer, ArrayDeque<RaftEnvelope>> reading = new HashMap<>();

    RaftSender(NodeLoop loop, RaftNetwork network, Consumer<Message.Append> onUnreadable) {
        this.loop = loop;
        this.network = network;
        this.onUnreadable = onUnreadable;
    }

    void send(int node, RaftEnvelope letter) {
        if (!(letter.message() instanceof Message.Append append)) {
            network.send(node, letter, 0);
            return;
        }
        ArrayDeque<RaftEnvelope> queue = reading.get(node);
        if (queue != null) {
            queue.add(letter);
            return;
        }
        Message.Append whole = pinned(append, LogPayload::cached);
        if (whole != null) {
            post(node, letter, whole);
        } else {
            read(node, letter, append);
        }
    }

    private void read(int node, RaftEnvelope letter, Message.Append append) {
        ArrayDeque<RaftEnvelope> waiting = new ArrayDeque<>();
        reading.put(node, waiting);
        Futures.whenDone(
                loop.blocking(() -> Optional.ofNullable(pinned(append, RaftSender::load))), (whole, failure) -> {
                    reading.remove(node);
                    if (failure == null && whole.isPresent()) {
                        post(node, letter, whole.orElseThrow());
                        // Those that need no read leave at once. Probes could otherwise come faster than they go.
                        waiting.forEach(next -> send(node, next));
                    } else {
                        onUnreadable.accept(append);
                    }
                });
    }

    private void post(int node, RaftEnvelope letter, Message.Append append) {
        long sizeBytes = 0;
        for (Entry entry : append.entries()) {
            sizeBytes +=
                    entry instanceof Entry.Command command ? command.payload().sizeBytes() : 0;
        }
        network.send(node, letter.with(append), sizeBytes);
    }

    /** The same append with payloads of its own, which no release takes out of memory; or null if some bytes can't be had. */
    private static Message.@Nullable Append pinned(
            Message.Append append, Function<LogPayload, byte @Nullable []> bytesOf) {
        List<Entry> entries = new ArrayList<>(append.entries());
        for (int i = 0; i < entries.size(); i++) {
            if (entries.get(i) instanceof Entry.Command(long term, LogPayload payload)) {
                byte[] bytes = bytesOf.apply(payload);
                if (bytes == null) {
                    return null;
                }
                entries.set(i, new Entry.Command(term, new LogPayload(bytes)));
            }
        }
        return new Message.Append(
                append.term(), append.previousIndex(), append.previousTerm(), entries, append.commitIndex());
    }

    private static byte @Nullable [] load(LogPayload payload) {
        try {
            return payload.load();
        } catch (IOException _) {
            return null;
        }
    }
}
