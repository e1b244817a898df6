package clickledger.server.admin.health;

import clickledger.cluster.config.Member;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.members.RosterCopy;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.server.http.Call;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Shows and finishes an upgrade that was made one node at a time. */
public record UpgradeRoutes(NodeServices node) {
    public List<Route> routes() {
        return List.of(
                Route.get("/v1/upgrade", "Each node's release, and the format version that the cluster writes")
                        .inspectsNodes()
                        .json(Upgrade.class, _ -> Upgrade.survey(node)),
                Route.post("/v1/upgrade/finish", "Write the newest formats that all nodes speak, for good")
                        .audited()
                        .json(Upgrade.class, this::finish));
    }

    /** The version that all nodes speak. Refuses if one is silent, or if finishing would leave some behind. */
    static int commonFormat(Upgrade upgrade, int written) {
        int lowest = Integer.MAX_VALUE;
        for (Upgrade.NodeRelease node : upgrade.nodes()) {
            Integer newest = node.newestFormat();
            if (newest == null) {
                throw conflict("node " + node.id() + " doesn't answer; start it on the new release, or remove it");
            }
            if (newest <= written && upgrade.state() == Upgrade.State.ROLLING) {
                throw conflict("node " + node.id() + " still runs release " + node.release() + "; upgrade it first");
            }
            lowest = Math.min(lowest, newest);
        }
        return lowest;
    }

    private CompletableFuture<Upgrade> finish(Call call) {
        return node.ask(ShardId.CONTROL, new RosterChange.Read()).thenCompose(roster -> {
            List<Integer> ids = roster.members().stream().map(Member::id).toList();
            return Upgrade.survey(node, ids).thenCompose(upgrade -> raise(call, roster, upgrade));
        });
    }

    private CompletableFuture<Upgrade> raise(Call call, Roster roster, Upgrade upgrade) {
        int format = commonFormat(upgrade, roster.formatVersion());
        call.noteForAudit("format version " + format);
        return node.ask(ShardId.CONTROL, new RosterChange.RaiseFormat(format, roster.version()))
                .thenCompose(raised -> RosterCopy.handToAll(node.transport(), raised)
                        .thenApply(_ -> new Upgrade(raised.formatVersion(), Upgrade.State.NONE, upgrade.nodes())));
    }

    private static Refusal conflict(String why) {
        return new Refusal(Refusal.Code.CONFLICT, why);
    }
}
