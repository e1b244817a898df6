package clickledger.simulation.world;

import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.net.Duty;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.util.Optional;

/** One shard on one node, through all its lives. */
public record SimulatedMember(SimulatedNode node, ShardId shard) {

    public ReplicaDisk disk() {
        return new ReplicaDisk(node::steadyDataDisk, shard, node.world().buckets());
    }

    public boolean believesItLeads() {
        return raft().filter(member -> member.status().leading()).isPresent()
                && report().filter(ReplicaReport::leading).isPresent();
    }

    public Optional<Long> term() {
        return raft().map(raft -> raft.status().term());
    }

    /** Whether its log still has its first entry. */
    public boolean isLogWhole() {
        return raft().filter(member -> member.log().baseIndex() < 0).isPresent();
    }

    public boolean serving() {
        return report().filter(ReplicaReport::serving).isPresent();
    }

    /** As a bug in the host would. A replica's own deletions are put off while a checkpoint names the file. */
    public void deleteFile(String name) {
        node.program()
                .orElseThrow()
                .data()
                .openStore(ShardFolder.filesOf(shard))
                .delete(name);
    }

    public Duty duty() {
        return report().map(ReplicaReport::duty).orElse(Duty.COMPUTING);
    }

    public Optional<ReplicaReport> report() {
        return node.program().stream()
                .flatMap(program -> program.host().reports().stream())
                .filter(report -> report.shard().equals(shard))
                .findAny();
    }

    public Optional<RaftMember> raft() {
        return node.program().flatMap(program -> program.host().member(shard));
    }

    void passLeadTo(MemberId heir) {
        node.program()
                .ifPresent(program -> program.loop()
                        .execute(() ->
                                raft().ifPresent(leader -> leader.leadership().transfer(heir))));
    }
}
