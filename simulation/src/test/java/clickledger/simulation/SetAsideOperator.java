package clickledger.simulation;

import static clickledger.simulation.world.Invariant.LIVE_AFTER_HEALING;

import clickledger.cluster.aside.SetAside;
import clickledger.core.replica.Request;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Does what {@code clickledger set-aside} does, on the nodes that run. */
record SetAsideOperator(World world) {
    /** Once each node has compared all that it has dropped. */
    List<SetAside.Item> list() {
        return settled().stream().flatMap(report -> report.items().stream()).toList();
    }

    Map<SimulatedNode, List<SetAside.Item>> listByNode() {
        Iterator<SetAside.Report> reports = settled().iterator();
        Map<SimulatedNode, List<SetAside.Item>> items = new LinkedHashMap<>();
        world.nodes().stream()
                .filter(SimulatedNode::running)
                .forEach(node -> items.put(node, reports.next().items()));
        return items;
    }

    SetAside.Resent resend() {
        askAll(new SetAside.Resend(), _ -> true);
        return settled().stream().map(SetAside.Report::resent).reduce(SetAside.Resent.NONE, SetAside.Resent::plus);
    }

    /** It repeats the command after a read error, as an operator would. Nothing else may be left. */
    void resendAll() {
        List<SetAside.Item> left = list();
        for (int tries = 0;
                tries == 0 || (tries < 100 && left.stream().anyMatch(SetAsideOperator::isUnread));
                tries++) {
            resend();
            left = list();
        }
        String leftOver = left.toString();
        world.scheduler().check(left.isEmpty(), LIVE_AFTER_HEALING, () -> "a resend leaves " + leftOver);
    }

    void discardAll() {
        list().forEach(item -> askAll(new SetAside.Discard(item.id()), _ -> true));
    }

    private static boolean isUnread(SetAside.Item item) {
        return item.problem() == null
                || item.problem().contains("is damaged")
                || item.problem().startsWith("nothing need be lost");
    }

    private List<SetAside.Report> settled() {
        return askAll(new SetAside.Read(), report -> report.unchecked() == 0 && !report.resending());
    }

    private List<SetAside.Report> askAll(Request<SetAside.Report> request, Predicate<SetAside.Report> wanted) {
        return world.nodes().stream()
                .filter(SimulatedNode::running)
                .map(node -> new Inspector(world).await(node, request, wanted))
                .toList();
    }
}
