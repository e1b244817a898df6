package clickledger.simulation;

import static clickledger.simulation.world.Invariant.HEALED_IS_HEALTHY;
import static clickledger.simulation.world.Invariant.NOTHING_IS_LEFT_OVER;

import clickledger.cluster.members.Roster;
import clickledger.core.clicks.growth.SeedFile;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.server.admin.health.StatusProblems;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;

/** What an operator finds once the faults have healed, and all is sealed. */
record HealedAudit(World world) {
    private static final long POLL_MS = 1000;

    /** The audit has just warmed replicas. The days that they then close belong in the last checkpoint. */
    private static final long UPKEEP_MS = 3000;

    /** A dropped log's last write is kept for 48 h, also where its replica has left. */
    private static final Pattern OF_THE_NODE = Pattern.compile(
            "disk\\.label|arrival|mends|last-word|clock(\\.leaps)?|offloaded|offload-cache/[^/]+|[^/]+/log\\.dropped/\\d+/.*");

    /** All that a child may keep when its plan was called off. */
    private static final String OF_ANY_MEMBER = "log/.*|files/\\.work.*";

    /** A recount that doesn't lead to the seal leaves carried files, as docs/internals/sealing.md says. A saved table and an index of histories are in no checkpoint. */
    private static final String OF_A_REPLICA = OF_ANY_MEMBER
            + "|checkpoint|copied|scrubbed|parent/[^/]+|files/attempts_carried-.*|files/ids-table-\\d\\.cache"
            + "|files/histories-index-\\d-\\p{XDigit}+\\.cache";

    void run() {
        // It has passed the SetAsideAudit, and the archive has all that was confirmed.
        new SetAsideOperator(world).discardAll();
        awaitNone(HEALED_IS_HEALTHY, this::problems);
        world.scheduler().runFor(UPKEEP_MS);
        world.shardMap().allShards().forEach(shard -> new Inspector(world).ask(shard, new SaveCheckpoint()));
        awaitNone(NOTHING_IS_LEFT_OVER, this::leftOvers);
    }

    private void awaitNone(Invariant invariant, Function<SimulatedNode, List<String>> findings) {
        Scheduler scheduler = world.scheduler();
        long deadlineMs = scheduler.nowMs() + Inspector.PATIENCE_MS;
        for (SimulatedNode node : world.nodes()) {
            for (List<String> found = findings.apply(node); !found.isEmpty(); found = findings.apply(node)) {
                if (scheduler.nowMs() >= deadlineMs) {
                    throw scheduler.fail(invariant, "node " + node.id() + " still has " + found, null);
                }
                scheduler.runFor(POLL_MS);
            }
        }
    }

    private List<String> problems(SimulatedNode node) {
        CompletableFuture<List<String>> status = StatusProblems.of(node.services());
        return world.scheduler().runUntil(status::isDone, Inspector.PATIENCE_MS)
                ? status.join()
                : List.of("a status that hangs");
    }

    private List<String> leftOvers(SimulatedNode node) {
        List<ShardId> wanted = world.roster().targets().stream()
                .filter(target -> target.nodes().contains(node.id()))
                .map(Roster.Target::shard)
                .toList();
        List<String> paths = new ArrayList<>(node.dataDisk().paths(".*"));
        paths.removeIf(path -> OF_THE_NODE.matcher(path).matches());
        for (ShardId shard : wanted) {
            SimulatedMember replica = world.group(shard).on(node.id());
            if (replica.isLogWhole() && world.shardMap().has(shard)) {
                // A replay of the opening would read it.
                paths.removeIf(path -> path.startsWith(shard + "/files/" + SeedFile.PREFIX));
            }
            replica.disk().checkpointedFiles().forEach(file -> paths.remove(shard + "/files/" + file.name()));
            Pattern own =
                    Pattern.compile(shard + "/(" + (world.shardMap().has(shard) ? OF_A_REPLICA : OF_ANY_MEMBER) + ")");
            paths.removeIf(path -> own.matcher(path).matches());
        }
        node.reports().stream()
                .filter(replica -> !wanted.contains(replica.shard()))
                .forEach(replica -> paths.add("a replica of " + replica.shard()));
        return paths;
    }
}
