package clickledger.cluster.members;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.SmallFile;
import clickledger.cluster.net.Directory;
import clickledger.cluster.net.Transport;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.Format;
import clickledger.core.io.FormatVersion;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the roster, kept beside its configuration. It spreads from node to node rather than from the control
 * shard, because a node that was away may know none of the nodes that hold that shard now.
 */
public final class RosterCopy {
    private static final Logger LOG = LoggerFactory.getLogger(RosterCopy.class);
    private static final String FILE = "roster";
    private static final int FORMAT = 1;
    private static final long ASK_EVERY_MS = 2000;

    private final Directory directory;
    private final Machine machine;
    private final ClusterSpec spec;
    private final int self;
    private final int generation;
    private volatile Roster roster;
    private final CompletableFuture<List<ShardId>> assigned = new CompletableFuture<>();
    private Roster durable;
    private boolean saving;
    private int turn;

    @Format("roster.offer")
    record Offer(Roster roster) implements Request<Done> {}

    @Format("roster.ask")
    record Ask(long knownVersion) implements Request<Newer>, Directory.Unguarded {}

    @Format("roster.newer")
    record Newer(@Nullable Roster roster) {}

    public RosterCopy(NodeConfig config, Machine machine) throws IOException {
        this.machine = machine;
        roster = read(config, machine.config());
        directory = new Directory(config.nodeId(), config.generation(), roster.members());
        directory.update(roster.members(), roster.lastId());
        spec = config.spec();
        directory.update(roster.shardMap(spec));
        if (roster.formatVersion() > FormatVersion.newest()) {
            throw new ConfigException(Directory.whyTooOld(roster.formatVersion()));
        }
        directory.allowFormat(roster.formatVersion());
        directory.setDrained(roster.drains(config.nodeId()));
        self = config.nodeId();
        generation = config.generation();
        durable = roster;
        assignUnlessOld();
    }

    /** The last roster that the node has heard of. */
    public static Roster read(NodeConfig config) throws IOException {
        return read(config, new LocalDisk(config.stateDir()));
    }

    private static Roster read(NodeConfig config, Disk disk) throws IOException {
        Roster founding = Roster.founding(config.definition());
        try {
            return SmallFile.read(disk, FILE, FORMAT, Roster.class)
                    .filter(stored -> !standsFor(founding, stored, config))
                    .orElse(founding);
        } catch (DamagedFileException e) {
            LOG.warn("{}; asking the founding nodes for it", e.getMessage());
            return founding;
        }
    }

    /** Release 0.2.0 replaced a founder at its address with no change of the roster, so no newer one would reach that machine. */
    private static boolean standsFor(Roster founding, Roster stored, NodeConfig config) {
        return isForNewNode(stored)
                && config.generation() == 0
                && stored.members().equals(founding.members());
    }

    public static void write(Path configDir, Roster roster) throws IOException {
        write(new LocalDisk(configDir), roster);
    }

    public static void write(Disk config, Roster roster) throws IOException {
        SmallFile.write(config, FILE, FORMAT, roster);
    }

    public Directory directory() {
        return directory;
    }

    public Roster current() {
        return roster;
    }

    /**
     * Completes with this node's shards once its disk holds a roster that names it. A new machine must not vote before: after a
     * restart it may be the only one of a majority that can tell the others where it is. A roster of an old format version
     * also waits for the {@link OldFormatFence}.
     */
    public CompletableFuture<List<ShardId>> assigned() {
        return assigned;
    }

    ReleaseReport release() {
        return new ReleaseReport(ReleaseReport.THIS_RELEASE, FormatVersion.newest(), roster.formatVersion());
    }

    /** The transport for all that needs the other node to write the same formats as this one. */
    public Transport fenced(Transport transport) {
        return OldFormatFence.around(transport, machine.loop(), this::current, this::assign);
    }

    /** Starts to trade rosters with the other nodes. */
    public void spread(Transport transport) {
        transport.serve(ReleaseReport.Read.class, (_, _) -> CompletableFuture.completedFuture(release()));
        transport.serve(Ask.class, (_, ask) -> {
            Roster own = roster;
            return CompletableFuture.completedFuture(new Newer(own.version() > ask.knownVersion() ? own : null));
        });
        transport.serve(
                Offer.class,
                (from, offer) -> CompletableFuture.supplyAsync(
                        () -> {
                            adopt(offer.roster());
                            if (from == transport.self()) {
                                tellOthers(transport, offer);
                            }
                            return Done.DONE;
                        },
                        machine.loop()));
        // All are asked at a start, so that a machine that no longer counts learns it at once.
        machine.loop().execute(() -> roster.members().forEach(member -> trade(transport, member.id())));
        machine.loop().schedule(ASK_EVERY_MS, () -> tradeWithNext(transport));
    }

    /** Completes once each node has this roster, or has not answered in time. Such a node gets it with a later trade. */
    public static CompletableFuture<?> handToAll(Transport transport, Roster roster) {
        return CompletableFuture.allOf(roster.members().stream()
                .map(member -> transport
                        .call(member.id(), new Offer(roster), ASK_EVERY_MS)
                        .exceptionally(_ -> Done.DONE))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void tellOthers(Transport transport, Offer offer) {
        offer.roster().members().stream()
                .filter(member -> member.id() != transport.self())
                .forEach(member -> transport.send(member.id(), offer));
    }

    private void tradeWithNext(Transport transport) {
        machine.loop().schedule(ASK_EVERY_MS, () -> tradeWithNext(transport));
        save();
        Roster own = roster;
        trade(
                transport,
                own.members().get(Math.floorMod(turn++, own.seats().size())).id());
    }

    /** It offers as well as asks, since a node that missed a change cannot ask the machines that came with it. */
    private void trade(Transport transport, int node) {
        if (node == self) {
            return;
        }
        if (roster.version() > 0) {
            transport.send(node, new Offer(roster));
        }
        Futures.mayBeRefused(transport
                .call(node, new Ask(roster.version()), ASK_EVERY_MS)
                .thenAcceptAsync(
                        newer -> {
                            if (newer.roster() != null) {
                                adopt(newer.roster());
                            }
                        },
                        machine.loop()));
    }

    private void adopt(Roster offered) {
        if (offered.version() <= roster.version() || (isForNewNode(roster) && predatesThisMachine(offered))) {
            return;
        }
        roster = offered;
        directory.update(offered.members(), offered.lastId());
        directory.update(offered.shardMap(spec));
        directory.allowFormat(offered.formatVersion());
        directory.setDrained(offered.drains(self));
        save();
    }

    static boolean isForNewNode(Roster known) {
        return known.targets().isEmpty();
    }

    private boolean predatesThisMachine(Roster offered) {
        return offered.lastId() < self
                || offered.find(self)
                        .filter(seat -> seat.member().generation() < generation)
                        .isPresent();
    }

    /** If it fails, the next turn tries again. */
    private void save() {
        Roster next = roster;
        if (saving || next.version() == durable.version()) {
            return;
        }
        saving = true;
        Futures.whenDone(
                machine.loop().blocking(() -> {
                    write(machine.config(), next);
                    return Done.DONE;
                }),
                (_, failure) -> {
                    saving = false;
                    if (failure == null) {
                        durable = next;
                        assignUnlessOld();
                        save();
                    } else {
                        LOG.warn(
                                "cannot save the list of nodes, and tries again: {}",
                                Refusal.unwrap(failure).toString());
                    }
                });
    }

    private void assignUnlessOld() {
        if (durable.formatVersion() >= FormatVersion.OLDEST_WRITTEN) {
            assign();
        }
    }

    private void assign() {
        if (!isForNewNode(durable)) {
            assigned.complete(durable.targets().stream()
                    .filter(target -> target.nodes().contains(self))
                    .map(Roster.Target::shard)
                    .toList());
        }
    }
}
