package clickledger.cluster.net;

import clickledger.cluster.machine.NodeLoop;
import clickledger.core.io.Format;
import clickledger.core.io.FormatGate;
import clickledger.core.io.Packed;
import clickledger.core.io.Tagged;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Query;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.replica.Ticketed;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes a request to a shard's leader, wherever that is, and follows the leader when it changes. */
public final class Router implements Shards {
    private static final long FIRST_PAUSE_MS = 10;
    private static final long MAX_PAUSE_MS = 200;

    private final Transport transport;
    private final NodeLoop loop;
    private final Deadlines deadlines;
    private final Peers peers;
    private final WitnessedReads witnessed;
    private final Map<Long, LeaderCall<?>> unanswered = new ConcurrentHashMap<>();
    private final AtomicLong callIds = new AtomicLong();
    private volatile @Nullable ReplicaHost host;

    /** A request for another node's replica. */
    @Format("net.to-replica")
    record ToReplica(ShardId shard, @Tagged Request<?> request) implements Request<Object>, Packed {
        ToReplica(Packed.In in) {
            this(ShardId.read(in.fields()), (Request<?>) in.readRecord(Request.class));
        }

        @Override
        public void pack(Packed.Out out) {
            shard.writeTo(out.fields());
            out.writeRecord(request);
        }

        @Override
        public Lane lane() {
            return request().lane();
        }
    }

    /** The same for a write with a ticket. */
    @Format(value = "net.with-ticket", since = 5)
    record WithTicket(
            ShardId shard,
            long ticket,
            boolean modest,
            @Tagged Request<?> write) implements Request<Object>, Packed {
        WithTicket(Packed.In in) {
            this(ShardId.read(in.fields()), in.fields().readSigned(), in.readInt() == 1, (Request<?>)
                    in.readRecord(Request.class));
        }

        @Override
        public void pack(Packed.Out out) {
            shard.writeTo(out.fields());
            out.fields().writeSigned(ticket);
            out.fields().writeUnsigned(modest ? 1 : 0);
            out.writeRecord(write);
        }

        Request<?> asSent() {
            return (modest ? ((Ticketed) write).asModest() : (Ticketed) write).withTicket(ticket);
        }
    }

    public Router(Transport transport, Peers peers, NodeLoop loop) {
        this.loop = loop;
        deadlines = new Deadlines(loop);
        this.transport = transport;
        this.peers = peers;
        witnessed = new WitnessedReads(transport, peers, loop);
        transport.serve(
                ToReplica.class,
                (_, message) -> handleHere(message.shard(), message.request()).thenApply(answer -> answer));
        transport.serve(
                WithTicket.class,
                (_, message) -> handleHere(message.shard(), message.asSent()).thenApply(answer -> answer));
        peers.onLeadersChanged(() -> unanswered.values().forEach(LeaderCall::followLeader));
    }

    /** Starts to hand requests to this node's replicas, and to tell the other nodes about them. */
    public void attach(ReplicaHost replicas) {
        host = replicas;
        peers.report(replicas);
    }

    @Override
    public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
        return callLeader(shard, request, timeoutMs, timeoutMs);
    }

    @Override
    public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs, long patienceMs) {
        long deadlineMs = loop.elapsedMs() + timeoutMs;
        long answerDeadlineMs = deadlineMs + Math.max(0, patienceMs - timeoutMs);
        if (request instanceof Query<R> query
                && query.request().mayBeWitnessed()
                && peers.directory().allows(FormatGate.WITNESSED_READS)) {
            return witnessed.read(
                    shard,
                    query,
                    claimed -> call(shard, claimed, deadlineMs, answerDeadlineMs),
                    () -> call(shard, request, deadlineMs, answerDeadlineMs));
        }
        return call(shard, request, deadlineMs, answerDeadlineMs);
    }

    private <R> CompletableFuture<R> call(ShardId shard, Request<R> request, long deadlineMs, long answerDeadlineMs) {
        long id = callIds.incrementAndGet();
        LeaderCall<R> call = new LeaderCall<>(shard, ticketed(request, id), deadlineMs, answerDeadlineMs);
        unanswered.put(id, call);
        call.attempt(0);
        return call.answer.whenComplete((_, _) -> unanswered.remove(id));
    }

    @Override
    @SuppressWarnings("unchecked") // A replica answers each request with its answer type.
    public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
        if (node == transport.self()) {
            return (CompletableFuture<R>) deadlines.bounded(handleHere(shard, request), node, timeoutMs);
        }
        Request<Object> message = request instanceof Ticketed write && write.ticket() != Ticketed.NONE
                ? new WithTicket(shard, write.ticket(), write.modest(), request)
                : new ToReplica(shard, request);
        return (CompletableFuture<R>) transport.call(node, message, timeoutMs);
    }

    @Override
    public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
        return transport.call(node, request, timeoutMs);
    }

    @Override
    public List<Integer> servingNodes(ShardId shard) {
        return nodesWhere(shard, ReplicaReport::serving);
    }

    @Override
    public List<Integer> computingNodes(ShardId shard) {
        return nodesWhere(shard, ReplicaReport::computes);
    }

    @Override
    public boolean lacksOldFiles(int node, ShardId shard) {
        return peers.lacksOldFiles(node, shard);
    }

    private List<Integer> nodesWhere(ShardId shard, Predicate<ReplicaReport> wanted) {
        return peers.replicas(shard).entrySet().stream()
                .filter(replica -> wanted.test(replica.getValue()))
                .map(Map.Entry::getKey)
                .sorted(peers.roundTrips().nearestFirst())
                .toList();
    }

    @Override
    public List<Integer> votingNodes(ShardId shard) {
        return peers.replicas(shard).values().stream()
                .filter(ReplicaReport::leading)
                .max(Comparator.comparingLong(ReplicaReport::term))
                .map(ReplicaReport::voters)
                .orElse(List.of());
    }

    @Override
    public boolean hasKnownLeader(ShardId shard) {
        return peers.hasKnownLeader(shard);
    }

    @Override
    public long roundTripMs(int node) {
        return peers.roundTrips().recentMs(node);
    }

    @Override
    public long writeWayMs(ShardId shard) {
        OptionalInt leader = peers.leader(shard);
        return leader.isEmpty() ? 0 : peers.roundTrips().writeWayMs(leader.getAsInt(), votingNodes(shard), peers::isUp);
    }

    @Override
    public boolean isUp(int node) {
        return peers.isUp(node);
    }

    @Override
    public Optional<ShardMap> heardMap() {
        return peers.directory().shardMap();
    }

    @Override
    public boolean isAvoided(int node) {
        return peers.avoided().contains(node);
    }

    @SuppressWarnings("unchecked") // It is the same write.
    private <R> Request<R> ticketed(Request<R> request, long callId) {
        return request instanceof Ticketed write && peers.directory().allows(FormatGate.TICKETS)
                ? (Request<R>) write.withTicket(write.ticketFor(peers.bootId(), callId))
                : request;
    }

    private CompletableFuture<?> handleHere(ShardId shard, Request<?> request) {
        ReplicaHost replicas = host;
        return replicas == null
                ? CompletableFuture.failedFuture(
                        new Refusal(Refusal.Code.UNAVAILABLE, "node " + transport.self() + " is starting"))
                : replicas.handle(shard, request);
    }

    /** One request's tries. Only the newest try may fail the call, though any may answer it. */
    private final class LeaderCall<R> {
        final CompletableFuture<R> answer = new CompletableFuture<>();
        private final ShardId shard;
        private final Request<R> request;
        private final long deadlineMs;
        private final long answerDeadlineMs;
        private int tries;
        private OptionalInt asked = OptionalInt.empty();
        private boolean inFlight;
        private boolean maybeStored;
        private boolean answered;

        LeaderCall(ShardId shard, Request<R> request, long deadlineMs, long answerDeadlineMs) {
            this.shard = shard;
            this.request = request;
            this.deadlineMs = deadlineMs;
            this.answerDeadlineMs = answerDeadlineMs;
        }

        /** Doesn't wait for a deposed leader, which may be paused or cut off. */
        void followLeader() {
            int seen;
            synchronized (this) {
                OptionalInt leader = peers.leader(shard);
                if (tries == 0 || leader.isEmpty() || leader.equals(asked)) {
                    return;
                }
                seen = tries;
            }
            attempt(seen);
        }

        /** Tries again, unless another try has begun since the caller saw {@code triesSeen}. */
        void attempt(int triesSeen) {
            OptionalInt leader;
            synchronized (this) {
                if (tries != triesSeen || answered || answer.isDone()) {
                    return;
                }
                tries++;
                leader = peers.leader(shard);
                asked = leader;
                maybeStored |= inFlight;
                inFlight = leader.isPresent();
            }
            if (leader.isEmpty()) {
                failed(triesSeen + 1, new Refusal(Refusal.Code.UNAVAILABLE, shard + " has no leader in reach"));
                return;
            }
            Futures.whenDone(
                    callReplica(leader.getAsInt(), shard, request, Math.max(1, answerDeadlineMs - loop.elapsedMs())),
                    (value, failure) -> {
                        if (failure == null) {
                            succeeded(value);
                        } else {
                            failed(triesSeen + 1, Refusal.of(failure));
                        }
                    });
        }

        private void follow(Refusal moved) {
            Moves moves = new Moves(Router.this, peers.directory(), loop, deadlineMs);
            Futures.whenDone(moves.follow(shard, request, moved), (value, failure) -> {
                if (failure == null) {
                    succeeded(value);
                    return;
                }
                Refusal refusal = Refusal.of(failure);
                answer.completeExceptionally(
                        isUnsure() ? new Refusal(Refusal.Code.UNKNOWN, String.valueOf(refusal.getMessage())) : refusal);
            });
        }

        private synchronized boolean isUnsure() {
            return maybeStored;
        }

        private void succeeded(R value) {
            boolean unsure;
            synchronized (this) {
                answered = true;
                unsure = maybeStored;
            }
            answer.complete(unsure ? request.despiteAnotherTry(value) : value);
        }

        private void failed(int attempt, Refusal refusal) {
            boolean unsure;
            synchronized (this) {
                if (attempt != tries) {
                    return;
                }
                inFlight = false;
                maybeStored |= refusal.code() == Refusal.Code.UNKNOWN;
                answered |= refusal.code() == Refusal.Code.MOVED;
                unsure = maybeStored;
            }
            if (refusal.code() == Refusal.Code.MOVED) {
                follow(refusal);
                return;
            }
            long pauseMs = Math.min(MAX_PAUSE_MS, FIRST_PAUSE_MS * attempt);
            Refusal.Code code = refusal.code() == Refusal.Code.NOT_LEADER ? Refusal.Code.UNAVAILABLE : refusal.code();
            boolean passing = code == Refusal.Code.UNAVAILABLE || code == Refusal.Code.UNKNOWN;
            if (passing && loop.elapsedMs() + pauseMs < deadlineMs) {
                loop.schedule(pauseMs, () -> attempt(attempt));
                return;
            }
            boolean claimsNotStored = code == Refusal.Code.UNAVAILABLE || code == Refusal.Code.OVERLOADED;
            answer.completeExceptionally(new Refusal(
                    unsure && claimsNotStored ? Refusal.Code.UNKNOWN : code, String.valueOf(refusal.getMessage())));
        }
    }
}
