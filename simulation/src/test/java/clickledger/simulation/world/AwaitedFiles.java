package clickledger.simulation.world;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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
        final Member member;
        final FileRef file;

        /** An older copy of that disk may lack it still. */
        SimulatedDisk cameTo;

        long cameAtMs;

        Excuse(Member member, FileRef file) {
            this.member = member;
            this.file = file;
        }

        boolean holds() {
            return !member.node().dataDisk().equals(cameTo);
        }
    }

    private final World world;
    private final List<Excuse> excuses = new ArrayList<>();
    private final Map<FileRef, List<FileRef>> parts = new HashMap<>();

    AwaitedFiles(World world) {
        this.world = world;
    }

    /** Excuses the absent file if it was asked for long enough ago, a harmed disk lacks it, and no node that has it is in reach. */
    void judge(Member member, FileRef file, long askedAtMs) {
        List<Member> all = world.nodes().stream()
                .map(node -> new Member(node, member.shard()))
                .toList();
        List<Member> holders = all.stream().filter(any -> any.disk().has(file)).toList();
        if (world.elapsedMs() - askedAtMs < COPY_WAITS_MS
                || all.stream().noneMatch(any -> any.node().mayHoldDamage() && !holders.contains(any))
                || holders.stream().anyMatch(holder -> isInReach(holder.node(), member.node()))) {
            return;
        }
        member.node().trace("does without " + file.name() + " of " + member.shard() + ", which it has waited for");
        excuses.add(new Excuse(member, file));
        // Without a part it can't ask for what that names.
        Optional<Member> holder = holders.stream().findFirst();
        parts.put(
                file,
                holder.map(any -> CheckpointPart.namedBy(any.disk().files(), file))
                        .orElse(List.of()));
        parts.get(file).stream()
                .filter(named -> !member.disk().has(named))
                .forEach(named -> excuses.add(new Excuse(member, named)));
    }

    /** What the excused files name, since they can't be read where they are absent. */
    Map<FileRef, List<FileRef>> parts() {
        return parts;
    }

    void came(Member member, FileRef file) {
        for (Excuse excuse : excuses) {
            if (excuse.member.equals(member) && excuse.file.equals(file)) {
                excuse.cameTo = member.node().dataDisk();
                excuse.cameAtMs = world.scheduler().nowMs();
            }
        }
    }

    boolean mayLack(Member member, FileRef file) {
        return excuses.stream()
                .anyMatch(excuse -> excuse.member.equals(member) && excuse.file.equals(file) && excuse.holds());
    }

    boolean mayFailToRead(Node node, String name) {
        return excuses.stream()
                .anyMatch(excuse -> excuse.member.node().equals(node)
                        && excuse.file.name().equals(name)
                        && (excuse.holds() || world.scheduler().nowMs() - excuse.cameAtMs <= LAST_ERRORS_MS));
    }

    /** Whether this text of a mend is about such a file. */
    public boolean explain(Member member, String mend) {
        return excuses.stream()
                .anyMatch(excuse -> excuse.member.equals(member) && mend.startsWith(excuse.file.name() + " "));
    }

    /** Whether each replica that did without a file has a whole checkpoint again, or none. */
    public boolean haveCome() {
        return excuses.stream()
                .map(excuse -> excuse.member.disk())
                .allMatch(disk -> disk.checkpoint() == null || disk.isWhole());
    }

    private boolean isInReach(Node holder, Node asker) {
        return holder.ready()
                && Math.min(holder.calmForMs(), world.network().calmForMs(holder.id(), asker.id())) >= IN_REACH_MS;
    }
}
