package clickledger.server.admin;

import clickledger.cluster.config.LeastHeap;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.SettingText;
import clickledger.cluster.config.Tolerance;
import clickledger.cluster.members.Growth;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.Peers.NodeView;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.model.Partitions;
import clickledger.core.replica.ShardId;
import clickledger.server.http.Call;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.Route;
import clickledger.server.http.Values;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds, drains, removes and replaces nodes. A change is answered once it is decided; the replicas move afterwards. */
public final class NodeRoutes {
    /** Each costs CPU, and none can be taken away again. */
    private static final Pattern URL = Pattern.compile("https?://[\\w.:\\[\\]-]{1,255}");

    private static final Pattern ZONE = Pattern.compile("[\\w.-]{1,64}");

    private final NodeServices node;
    private final long heapBytes;

    /**
     * The nodes, and how far the shards are from where they ought to be.
     *
     * @param fewestNodes how many active nodes a removal must leave
     * @param wantedClickShards how many there will be when the cluster has finished growing
     * @param growthWaitsFor why the last step toward the next click shard failed, if it did
     * @param settled whether every shard is in place, none is yet to be added, and no node is still leaving
     */
    record Nodes(
            long version,
            int replicas,
            int fewestNodes,
            int formatVersion,
            int clickShards,
            int wantedClickShards,
            @Nullable String growthWaitsFor,
            boolean settled,
            List<NodeInfo> nodes,
            List<ShardPlace> shards) {}

    record NodeInfo(
            int id, String url, String peerAddress, String zone, int generation, Roster.Duty duty, Peers.State state) {}

    record ShardPlace(String shard, List<Integer> voters, List<Integer> target, boolean inPlace) {}

    /** @param afterId the highest id that the caller knows to have been given out */
    record Address(
            @Nullable String peerAddress,
            @Nullable String url,
            @Nullable String zone,
            @Nullable Integer afterId,
            @Nullable Long version) {}

    /** @param clickShards to grow to in the same plan */
    record Newcomers(
            @Nullable List<@Nullable Newcomer> nodes,
            @Nullable Integer clickShards,
            @Nullable Integer afterId,
            @Nullable Long version) {}

    record Newcomer(
            @Nullable String peerAddress,
            @Nullable String url,
            @Nullable String zone) {}

    /** With a generation, one above the node's, a new machine takes the node's place and the old one is shut out. */
    record Successor(
            @Nullable String peerAddress,
            @Nullable String url,
            @Nullable String zone,
            @Nullable Integer generation,
            @Nullable Long version) {}

    record DutySetting(@Nullable String duty, @Nullable Long version) {}

    record Leavers(
            @Nullable List<@Nullable Integer> nodes,
            @Nullable Long version) {}

    record ReplicaCount(
            @Nullable Integer replicas, @Nullable Long version) {}

    record ShardCount(
            @Nullable Integer clickShards, @Nullable Long version) {}

    /** @param heapBytes this node's, which stands for the others' too */
    public NodeRoutes(NodeServices node, long heapBytes) {
        this.heapBytes = heapBytes;
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/nodes", "The nodes, and where each shard's replicas are and ought to be")
                        .json(Nodes.class, _ -> read().thenCompose(this::viewWithHindrance)),
                Route.post("/v1/nodes", "Add a node")
                        .audited()
                        .takes(Address.class)
                        .json(Nodes.class, this::add),
                Route.post("/v1/nodes/add", "Add several nodes in one plan, all or none")
                        .audited()
                        .takes(Newcomers.class)
                        .json(Nodes.class, this::addAll),
                Route.post("/v1/nodes/{node}/address", "Give a node's place to another machine")
                        .audited()
                        .takes(Successor.class)
                        .json(Nodes.class, this::readdress),
                Route.post("/v1/nodes/{node}/duty", "Make a node active, drained or leaving")
                        .audited()
                        .takes(DutySetting.class)
                        .json(Nodes.class, this::assign),
                Route.post("/v1/nodes/remove", "Make several nodes leave, all or none")
                        .audited()
                        .takes(Leavers.class)
                        .json(Nodes.class, this::remove),
                Route.post("/v1/replicas", "Set how many replicas each shard has")
                        .audited()
                        .takes(ReplicaCount.class)
                        .json(Nodes.class, this::setReplicas),
                Route.post("/v1/shards", "Raise the number of click shards")
                        .audited()
                        .takes(ShardCount.class)
                        .json(Nodes.class, this::setShards));
    }

    private CompletableFuture<Nodes> add(Call call) {
        Address address = call.json(Address.class);
        Newcomer only = new Newcomer(address.peerAddress(), address.url(), address.zone());
        return add(call, new Newcomers(Collections.singletonList(only), null, address.afterId(), address.version()));
    }

    private CompletableFuture<Nodes> add(Call call, Newcomers asked) {
        List<@Nullable Newcomer> nodes = asked.nodes();
        if (nodes == null
                || nodes.isEmpty()
                || nodes.size() > RosterChange.AddAll.MAX_NODES
                || nodes.stream().anyMatch(Objects::isNull)) {
            throw Problem.invalid("nodes must be a list of 1 to " + RosterChange.AddAll.MAX_NODES + " addresses");
        }
        List<RosterChange.Add> adds = nodes.stream()
                .map(each -> checked(Objects.requireNonNull(each)))
                .toList();
        int afterId = Objects.requireNonNullElse(asked.afterId(), 0);
        if (afterId < 0 || afterId > Setting.MAX_NODE_ID - adds.size()) {
            throw Problem.invalid("after_id must be from 0 to " + (Setting.MAX_NODE_ID - adds.size()));
        }
        return read().thenCompose(roster -> {
            boolean skips = afterId > roster.lastId();
            List<RosterChange.Add> numbered =
                    adds.stream().map(add -> skips ? add.after(afterId) : add).toList();
            Integer shards = asked.clickShards();
            if (adds.size() == 1 && shards == null) {
                return audited(call, numbered.getFirst(), asked.version());
            }
            if (shards != null) {
                long active = Stream.concat(
                                activeAddresses(roster), adds.stream().map(RosterChange.Add::peerAddress))
                        .distinct()
                        .count();
                shards = checkedShards(shards, roster, active);
            }
            return audited(call, new RosterChange.AddAll(numbered, shards), asked.version());
        });
    }

    private CompletableFuture<Nodes> addAll(Call call) {
        return add(call, call.json(Newcomers.class));
    }

    private CompletableFuture<Nodes> readdress(Call call) {
        Successor next = call.json(Successor.class);
        RosterChange.Add to = checked(new Newcomer(next.peerAddress(), next.url(), next.zone()));
        return audited(
                call,
                new RosterChange.Readdress(nodeId(call), to.peerAddress(), to.url(), to.zone(), next.generation()),
                next.version());
    }

    private CompletableFuture<Nodes> assign(Call call) {
        DutySetting setting = call.json(DutySetting.class);
        String duty = Values.required("duty", setting.duty());
        Roster.Duty chosen =
                Values.choice("duty", duty, List.of(Roster.Duty.ACTIVE, Roster.Duty.DRAINED, Roster.Duty.LEAVING));
        return audited(call, new RosterChange.Assign(nodeId(call), chosen), setting.version());
    }

    private CompletableFuture<Nodes> remove(Call call) {
        Leavers leavers = call.json(Leavers.class);
        List<@Nullable Integer> ids = leavers.nodes();
        if (ids == null || ids.isEmpty() || ids.stream().anyMatch(id -> id == null || id < 1)) {
            throw Problem.invalid("nodes must be a list of node ids");
        }
        RosterChange change = new RosterChange.Remove(
                ids.stream().map(Objects::requireNonNull).distinct().toList());
        return audited(call, change, leavers.version());
    }

    private CompletableFuture<Nodes> setReplicas(Call call) {
        ReplicaCount count = call.json(ReplicaCount.class);
        Integer replicas = count.replicas();
        if (replicas == null || replicas < 3 || replicas > Tolerance.MAX_REPLICAS) {
            throw Problem.invalid("replicas must be from 3 to " + Tolerance.MAX_REPLICAS);
        }
        return audited(call, new RosterChange.SetReplicas(replicas), count.version());
    }

    private CompletableFuture<Nodes> setShards(Call call) {
        ShardCount count = call.json(ShardCount.class);
        return read().thenCompose(roster -> {
            int shards = checkedShards(
                    count.clickShards(), roster, activeAddresses(roster).count());
            return audited(call, new RosterChange.WantClickShards(shards), count.version());
        });
    }

    private int checkedShards(@Nullable Integer shards, Roster roster, long activeNodes) {
        int present = roster.shardMap(node.spec()).clickShards().size();
        int most = Math.clamp(Growth.MAX_CLICK_SHARDS_A_NODE * activeNodes, present, Partitions.COUNT);
        if (shards == null || shards < present || shards > most) {
            throw Problem.invalid(
                    "click_shards must be from " + present + " to " + most + ": shards can't be taken away, and "
                            + Growth.MAX_CLICK_SHARDS_A_NODE + " for each active node is the most");
        }
        if (shards > present) {
            int replicasPerNode = Math.toIntExact(Math.ceilDiv((long) shards * roster.replicas(), activeNodes));
            LeastHeap.problem(heapBytes, replicasPerNode).ifPresent(problem -> {
                throw Problem.conflict(problem + "; raise it on every node first");
            });
        }
        return shards;
    }

    private static Stream<String> activeAddresses(Roster roster) {
        return roster.seats().stream()
                .filter(seat -> seat.duty() == Roster.Duty.ACTIVE)
                .map(seat -> seat.member().peerAddress());
    }

    private static int nodeId(Call call) {
        return (int) Math.min(call.id("node"), Integer.MAX_VALUE);
    }

    private static RosterChange.Add checked(Newcomer address) {
        String peerAddress = Values.required("peer_address", address.peerAddress());
        try {
            SettingText.address(peerAddress);
        } catch (IllegalArgumentException _) {
            throw Problem.invalid("peer_address must be like host:7450");
        }
        String url = Values.required("url", address.url());
        if (!URL.matcher(url).matches()) {
            throw Problem.invalid("url must be like https://host:7400");
        }
        if (address.zone() != null && !ZONE.matcher(address.zone()).matches()) {
            throw Problem.invalid("zone must be 1 to 64 letters, digits and ._-");
        }
        return new RosterChange.Add(peerAddress, url, address.zone());
    }

    /** @param version that of the roster which the client has seen. Without it, a request that is held up could undo a later one */
    private CompletableFuture<Nodes> audited(Call call, RosterChange change, @Nullable Long version) {
        call.noteForAudit(change.toString());
        if (version == null) {
            throw Problem.invalid("version is required; give the one that GET /v1/nodes shows");
        }
        return node.ask(ShardId.CONTROL, new RosterChange.AtVersion(version, change))
                .thenApply(roster -> view(roster, null));
    }

    private CompletableFuture<Roster> read() {
        return node.ask(ShardId.CONTROL, new RosterChange.Read());
    }

    private CompletableFuture<Nodes> viewWithHindrance(Roster roster) {
        return roster.growthOrNone().plan() == null
                ? CompletableFuture.completedFuture(view(roster, null))
                : node.ask(ShardId.CONTROL, new Growth.AskHindrance()).thenApply(why -> view(roster, why.text()));
    }

    private Nodes view(Roster roster, @Nullable String growthWaitsFor) {
        int clickShards = roster.shardMap(node.spec()).clickShards().size();
        int wantedShards = Math.max(clickShards, roster.growthOrNone().wantedShards());
        List<NodeView> heard = node.nodes().get();
        List<ShardPlace> shards =
                roster.targets().stream().map(target -> place(target, heard)).toList();
        boolean settled = shards.stream().allMatch(ShardPlace::inPlace)
                && clickShards == wantedShards
                && roster.growthOrNone().plan() == null
                && roster.seats().stream().noneMatch(seat -> seat.duty() == Roster.Duty.LEAVING);
        List<NodeInfo> nodes =
                roster.seats().stream().map(seat -> info(seat, heard)).toList();
        return new Nodes(
                roster.version(),
                roster.replicas(),
                roster.fewestNodes(),
                roster.formatVersion(),
                clickShards,
                wantedShards,
                growthWaitsFor,
                settled,
                nodes,
                shards);
    }

    private static NodeInfo info(Roster.Seat seat, List<NodeView> heard) {
        var member = seat.member();
        Peers.State state = heard.stream()
                .filter(view -> view.member().equals(member))
                .map(NodeView::state)
                .findAny()
                .orElse(Peers.State.DOWN);
        return new NodeInfo(
                member.id(),
                member.url(),
                member.peerAddress(),
                member.zone(),
                member.generation(),
                seat.duty(),
                state);
    }

    private static ShardPlace place(Roster.Target target, List<NodeView> heard) {
        List<Integer> voters = heard.stream()
                .flatMap(view -> view.replicas().stream())
                .filter(replica -> replica.leading() && replica.shard().equals(target.shard()))
                .max(Comparator.comparingLong(ReplicaReport::term))
                .map(ReplicaReport::voters)
                .orElse(List.of());
        // A leader names its voters by node, and that may be a machine which has been replaced.
        boolean served = heard.stream()
                .filter(view -> target.nodes().contains(view.member().id()) && view.state() != Peers.State.DOWN)
                .allMatch(view -> view.replicas().stream()
                        .anyMatch(replica -> replica.shard().equals(target.shard()) && replica.hasOldFiles()));
        return new ShardPlace(
                target.shard().toString(),
                voters,
                target.nodes(),
                served && Set.copyOf(voters).equals(Set.copyOf(target.nodes())));
    }
}
