package clickledger.core.replica;

import clickledger.core.model.ShardMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reaches any shard or node of the cluster. Futures fail with a {@link Refusal}, at the latest after the timeout. */
public interface Shards {
    /** Asks the shard's leader, and asks again across leader changes until the timeout. */
    <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs);

    /** The same, but a leader that has the request is awaited until {@code patienceMs} from now, so that its work is not lost. */
    default <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs, long patienceMs) {
        return callLeader(shard, request, timeoutMs);
    }

    /** Asks the shard's replica on one node, once, whether it leads or not. */
    <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs);

    /** Asks a service of a node that belongs to no replica, once. */
    <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs);

    /** The nodes last heard to run a serving replica of the shard, the nearest first. A hint: never count a majority from it. */
    List<Integer> servingNodes(ShardId shard);

    /** Those of them whose replicas apply the log. The others only store it, and hold the files. */
    default List<Integer> computingNodes(ShardId shard) {
        return servingNodes(shard);
    }

    /** The rest of those that serve. Some may be warming. */
    default List<Integer> storingNodes(ShardId shard) {
        List<Integer> computing = computingNodes(shard);
        return servingNodes(shard).stream()
                .filter(node -> !computing.contains(node))
                .toList();
    }

    /** The nodes that vote by the last word of the shard's leader, be they up or not. None if no leader is heard. Only a hint too. */
    default List<Integer> votingNodes(ShardId shard) {
        return servingNodes(shard);
    }

    /** Whether the node answered its last heartbeat. Only a hint too. */
    default boolean isUp(int node) {
        return true;
    }

    /** The quickest of the last minute's heartbeats to that node, or 0. Only a hint too. */
    default long roundTripMs(int node) {
        return 0;
    }

    /** How much of a write's time is distance, by the present routes. In one site it is 0. Only a hint too. */
    default long writeWayMs(ShardId shard) {
        return 0;
    }

    /** The map as this node has heard it, if it hears of any. Only a hint too: the shards' own logs decide who owns a key. */
    default Optional<ShardMap> heardMap() {
        return Optional.empty();
    }

    /** Whether the node is slow, draining or stopping, and so should get no work that another can do. Only a hint too. */
    default boolean isAvoided(int node) {
        return false;
    }

    /** Whether that node's replica has yet to copy its old files, so that work on those is better done elsewhere. Only a hint too. */
    default boolean lacksOldFiles(int node, ShardId shard) {
        return false;
    }

    /** The serving nodes in the order in which to try them. Different turns begin at different nodes, and avoided ones come last. */
    default List<Integer> servingNodesInTurn(ShardId shard, int turn) {
        List<Integer> nodes = new ArrayList<>(servingNodes(shard));
        Collections.sort(nodes);
        Collections.rotate(nodes, -turn);
        Map<Boolean, List<Integer>> avoided = nodes.stream().collect(Collectors.partitioningBy(this::isAvoided));
        return Stream.of(false, true)
                .flatMap(last -> avoided.getOrDefault(last, List.of()).stream())
                .toList();
    }

    /** Whether this node has known a leader of the shard since it started. */
    default boolean hasKnownLeader(ShardId shard) {
        return true;
    }
}
