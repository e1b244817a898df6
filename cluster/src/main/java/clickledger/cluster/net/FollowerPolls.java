package clickledger.cluster.net;

import clickledger.cluster.machine.NodeLoop;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Lets the reads of all shards share their questions to a node. No question waits for an earlier one's answer. Safe for any thread. */
final class FollowerPolls {
    /** The gap after a poll grows by 1 ms for each read that shared it, which caps what a flood can spend on messages. */
    private static final long MAX_GAP_MS = 5;

    private static final long TIMEOUT_MS = 2000;
    private static final AskFollowers.Answer SILENCE = new AskFollowers.Answer(List.of());

    private final Transport transport;
    private final NodeLoop loop;
    private final Map<Integer, Line> lines = new ConcurrentHashMap<>();

    private static final class Poll {
        final Set<ShardId> shards = new LinkedHashSet<>();
        final CompletableFuture<AskFollowers.Answer> answer = new CompletableFuture<>();
        int reads;
    }

    FollowerPolls(Transport transport, NodeLoop loop) {
        this.transport = transport;
        this.loop = loop;
    }

    /** The node is asked after this call. The future never fails. */
    CompletableFuture<AskFollowers.Answer> ask(int node, ShardId shard) {
        return lines.computeIfAbsent(node, Line::new).ask(shard);
    }

    private final class Line {
        private final int node;
        private @Nullable Poll next;
        private long openAtMs = loop.elapsedMs();

        Line(int node) {
            this.node = node;
        }

        CompletableFuture<AskFollowers.Answer> ask(ShardId shard) {
            Poll poll;
            boolean isFirst;
            long waitMs;
            synchronized (this) {
                poll = next == null ? new Poll() : next;
                next = poll;
                poll.shards.add(shard);
                isFirst = ++poll.reads == 1;
                waitMs = openAtMs - loop.elapsedMs();
            }
            if (isFirst && waitMs > 0) {
                loop.schedule(waitMs, () -> send(poll));
            } else if (isFirst) {
                send(poll);
            }
            return poll.answer;
        }

        private void send(Poll poll) {
            synchronized (this) {
                next = null;
                openAtMs = loop.elapsedMs() + Math.min(MAX_GAP_MS, poll.reads);
            }
            Futures.whenDone(
                    transport.call(node, new AskFollowers(List.copyOf(poll.shards)), TIMEOUT_MS),
                    (answer, failure) -> poll.answer.complete(failure == null ? answer : SILENCE));
        }
    }
}
