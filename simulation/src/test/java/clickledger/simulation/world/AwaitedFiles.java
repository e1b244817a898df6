package clickledger.simulation.world;

import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The files without which a sound node may store a copied checkpoint, since it has waited for them in vain. Only those files are
 * excused, only on that node, and only until they have come.
 */
public final class AwaitedFiles {
    /** For how long a copy must wait for a node that is away, as docs/internals/replication.md says. */
    private static final long COPY_WAITS_MS = 600_000;

    /** The others have heard of a node that has run soundly for this long. */
    private static final long IN_REACH_MS = 2000;

    /** A read that failed just before the file came has been told by then. */
    private static final long LAST_ERRORS_MS = 2000;

    private static final class Excuse {
        final SimulatedMember member;
        final FileRef file;

        boolean holds = true;
        long cameAtMs = Long.MIN_VALUE / 2;

        Excuse(SimulatedMember member, FileRef file) {
            this.member = member;
            this.file = file;
        }
    }

    private final World world;
    private final List<Excuse> excuses = new ArrayList<>();
    private final Map<FileRef, List<FileRef>> parts = new HashMap<>();

    /** A failure names only the file, and the shards' files have the same names. */
    private final Map<DamagedFileException, ShardId> origins = new WeakHashMap<>();

    AwaitedFiles(World world) {
        this.world = world;
    }

    /** Excuses the absent file if it was asked for long enough ago, a harmed disk lacks it, and no node that has it is in reach. */
    void judge(SimulatedMember member, FileRef file, long askedAtMs) {
        List<SimulatedMember> all = world.nodes().stream()
                .map(node -> new SimulatedMember(node, member.shard()))
                .toList();
        List<SimulatedMember> holders =
                all.stream().filter(any -> any.disk().has(file)).toList();
        if (world.elapsedMs() - askedAtMs < COPY_WAITS_MS
                || all.stream().noneMatch(any -> any.node().mayHoldDamage() && !holders.contains(any))
                || holders.stream().anyMatch(holder -> isInReach(holder.node(), member.node()))) {
            return;
        }
        member.node().trace("does without " + file.name() + " of " + member.shard() + ", which it has waited for");
        excuses.add(new Excuse(member, file));
        // Without a part it can't ask for what that names.
        Optional<SimulatedMember> holder = holders.stream().findFirst();
        parts.put(
                file,
                holder.map(any -> CheckpointPart.namedBy(any.disk().files(), file))
                        .orElse(List.of()));
        parts.get(file).stream()
                .filter(named -> !member.disk().has(named))
                .forEach(named -> excuses.add(new Excuse(member, named)));
    }

    /** For an old file, which a replica gives up at once if every other voter lacks it. Only a fault may have brought that about. */
    boolean excuseIfNobodyHas(SimulatedMember member, FileRef file) {
        boolean isLost = world.nodes().stream().anyMatch(SimulatedNode::mayHoldDamage)
                && world.group(member.shard()).members().stream()
                        .noneMatch(voter -> voter.disk().has(file));
        if (isLost) {
            excuses.add(new Excuse(member, file));
        }
        return isLost;
    }

    /** What the excused files name, since they can't be read where they are absent. */
    Map<FileRef, List<FileRef>> parts() {
        return parts;
    }

    void came(SimulatedMember member, FileRef file) {
        for (Excuse excuse : excuses) {
            if (excuse.holds && excuse.member.equals(member) && excuse.file.equals(file)) {
                excuse.holds = false;
                excuse.cameAtMs = world.scheduler().nowMs();
            }
        }
    }

    /** Only a disk from the time of the wait has the excuse: its checkpoint names the file, and it lacks it. */
    void mounted(SimulatedNode node) {
        for (Excuse excuse : excuses) {
            if (excuse.member.node().equals(node)) {
                excuse.holds = lacks(excuse.member, excuse.file::equals);
            }
        }
    }

    void arose(DamagedFileException damage, ShardId shard) {
        origins.put(damage, shard);
    }

    boolean mayLack(SimulatedMember member, FileRef file) {
        return excuses.stream()
                .anyMatch(excuse -> excuse.member.equals(member) && excuse.file.equals(file) && excuse.holds);
    }

    /** A failure that no shard's store has thrown is put down to each replica that lacks a file of that name. */
    boolean mayFailToRead(SimulatedNode node, DamagedFileException damage) {
        Predicate<FileRef> named = file -> file.name().equals(damage.file());
        ShardId origin = origins.get(damage);
        if (origin != null) {
            return excuses(new SimulatedMember(node, origin), named);
        }
        List<SimulatedMember> replicas = world.shards().stream()
                .map(shard -> new SimulatedMember(node, shard))
                .toList();
        return replicas.stream().anyMatch(replica -> excuses(replica, named))
                && replicas.stream().allMatch(replica -> excuses(replica, named) || !lacks(replica, named));
    }

    /** Whether this text of a mend, which is told now, is about such a file. */
    boolean explain(SimulatedMember member, String mend) {
        return excuses(member, file -> mend.startsWith(file.name() + " "));
    }

    /** Whether each replica that did without a file has a whole checkpoint again, or none. */
    public boolean haveCome() {
        return excuses.stream()
                .map(excuse -> excuse.member.disk())
                .allMatch(disk -> disk.checkpoint() == null || disk.isWhole());
    }

    private boolean excuses(SimulatedMember member, Predicate<FileRef> file) {
        return excuses.stream()
                .anyMatch(excuse -> excuse.member.equals(member)
                        && file.test(excuse.file)
                        && (excuse.holds || world.scheduler().nowMs() - excuse.cameAtMs <= LAST_ERRORS_MS));
    }

    private boolean lacks(SimulatedMember member, Predicate<FileRef> wanted) {
        return member.disk().absentFiles().stream()
                .flatMap(file -> Stream.concat(Stream.of(file), parts.getOrDefault(file, List.of()).stream()))
                .anyMatch(file -> wanted.test(file) && !member.disk().has(file));
    }

    private boolean isInReach(SimulatedNode holder, SimulatedNode asker) {
        return holder.ready()
                && Math.min(holder.calmForMs(), world.network().calmForMs(holder.id(), asker.id())) >= IN_REACH_MS;
    }
}
