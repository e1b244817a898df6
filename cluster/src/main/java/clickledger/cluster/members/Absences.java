package clickledger.cluster.members;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * For how long this node has missed each active one. Every node counts, so no count is lost with the control shard's leader. Time
 * counts only while this node runs and sees no {@link Outage}, so after one of those the last node to start gets its full time.
 */
public final class Absences {
    private static final long TICK_MS = 1000;

    private final RosterCopy copy;
    private final IntPredicate isUp;
    private final NodeLoop loop;
    private volatile List<Absence> absences = List.of();

    @Format(value = "roster.read-absences", since = 5)
    record Read() implements Request<Report> {}

    /** @param healAfterMs the node's setting */
    @Format(value = "roster.absences", since = 5)
    record Report(List<Absence> absences, long healAfterMs, ReleaseReport runs) {}

    /** Of one machine, so that the count begins anew for its replacement. */
    record Absence(Member member, long forMs) {}

    public Absences(RosterCopy copy, IntPredicate isUp, NodeLoop loop) {
        this.copy = copy;
        this.isUp = isUp;
        this.loop = loop;
    }

    public void start(Transport transport, Duration healAfter) {
        transport.serve(
                Read.class,
                (_, _) -> CompletableFuture.completedFuture(new Report(
                        absences.stream()
                                .filter(absence -> !isUp.test(absence.member().id()))
                                .toList(),
                        healAfter.toMillis(),
                        copy.release())));
        loop.execute(this::tick);
    }

    /** Nothing if the machine is not among them. */
    static OptionalLong msOf(Member member, List<Absence> absences) {
        return absences.stream()
                .filter(absence -> absence.member().equals(member))
                .mapToLong(Absence::forMs)
                .findAny();
    }

    private void tick() {
        loop.schedule(TICK_MS, this::tick);
        Roster roster = copy.current();
        long passedMs = Outage.of(roster, isUp).isPresent() ? 0 : TICK_MS;
        absences = Roster.active(roster.seats()).stream()
                .filter(member -> !isUp.test(member.id()))
                .map(member -> new Absence(member, msOf(member, absences).orElse(-passedMs) + passedMs))
                .toList();
    }
}
