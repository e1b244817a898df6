package clickledger.core.sealing;

import clickledger.core.backup.GapKeeper;
import clickledger.core.io.Format;
import clickledger.core.io.Wire;
import clickledger.core.mending.Judged;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Concern;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.sealing.PeriodStatus.State;
import clickledger.core.time.ClusterClock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The chain of seals. The seals are its only replicated state: every step before a seal can be repeated, so a new
 * leader simply starts on the first unsealed period from the top.
 */
public final class Periods implements Concern {
    @Format("periods.checkpoint")
    private record Saved(List<Seal> seals) {}

    private final ControlContext control;
    private final ClusterSpec spec;
    private final ClusterClock clock;
    private final GapKeeper gaps;
    private final List<Seal> seals = new ArrayList<>();
    private @Nullable Sealer sealer;

    /** No period starts to seal while a restore's gap is not accepted. */
    public Periods(ControlContext control, byte @Nullable [] saved, ClusterClock clock, GapKeeper gaps) {
        this.gaps = gaps;
        this.control = control;
        this.spec = control.replica().spec();
        this.clock = clock;
        if (saved != null) {
            seals.addAll(Wire.decode(saved, Saved.class).seals());
        }
    }

    @Override
    public Object apply(Object entry) {
        Seal seal = (Seal) entry;
        if (seal.period() == firstUnsealed()) {
            seals.add(seal);
            if (sealer != null) {
                leadershipChanged(true);
            }
        }
        return Done.DONE;
    }

    @Override
    public byte[] state() {
        return Wire.encode(new Saved(seals));
    }

    @Override
    public @Nullable CompletableFuture<?> handle(Request<?> request) {
        return switch (request) {
            case GetPeriod(int period) -> control.read(() -> status(period));
            case Judged.Get get -> control.read(() -> judged(get));
            case ListPeriods list -> control.read(() -> page(list));
            case GetNumbering get -> control.read(() -> numbering(get));
            case GetFirstOwnPeriod _ -> control.read(this::firstOwnPeriod);
            default -> null;
        };
    }

    @Override
    public void leadershipChanged(boolean leading) {
        if (sealer != null) {
            sealer.stop();
        }
        sealer = leading
                ? new Sealer(control, clock, gaps, firstUnsealed(), seals.isEmpty() ? null : seals.getLast())
                : null;
        if (sealer != null) {
            sealer.start();
        }
    }

    private ListPeriods.Page page(ListPeriods request) {
        int today = today();
        List<PeriodStatus> page = new ArrayList<>();
        int period = Math.max(request.fromPeriod(), spec.firstPeriod());
        for (; period <= today && page.size() < request.limit(); period++) {
            page.add(status(period));
        }
        return new ListPeriods.Page(page, period <= today ? period : null);
    }

    private PeriodStatus status(int period) {
        if (period >= spec.firstPeriod() && period < firstUnsealed()) {
            return new PeriodStatus(period, State.SEALED, List.of(), seals.get(period - spec.firstPeriod()));
        }
        if (period < spec.firstPeriod() || period > today()) {
            throw new Refusal(
                    Refusal.Code.NOT_FOUND,
                    "this cluster's periods run from " + BillingCalendar.name(spec.firstPeriod()) + " to "
                            + BillingCalendar.name(today()));
        }
        long cutMs = spec.calendar().cutMs(period);
        if (clock.nowMsOrRefuse() < cutMs) {
            return new PeriodStatus(period, State.OPEN, List.of("its cut at " + Instant.ofEpochMilli(cutMs)), null);
        }
        List<String> waitingFor = sealer != null && period == firstUnsealed()
                ? sealer.waitingFor()
                : List.of("the seal of " + BillingCalendar.name(firstUnsealed()));
        return new PeriodStatus(period, State.CLOSING, waitingFor, null);
    }

    private GetFirstOwnPeriod.Found firstOwnPeriod() {
        long restored = seals.stream()
                .takeWhile(seal -> !seal.clusterId().equals(spec.clusterId()))
                .count();
        return new GetFirstOwnPeriod.Found(spec.firstPeriod() + (int) restored);
    }

    private GetNumbering.Found numbering(GetNumbering request) {
        return new GetNumbering.Found(request.periods().stream()
                .map(period -> seals.get(period - spec.firstPeriod()))
                .map(seal -> new GetNumbering.Numbering(
                        ClusterSpec.seriesOf(seal.clusterId()),
                        seal.ledgers().get(request.ledgerShard()).firstInvoiceNumber()))
                .toList());
    }

    private Judged.Sealed judged(Judged.Get request) {
        if (request.period() >= firstUnsealed()) {
            throw new Refusal(Refusal.Code.CONFLICT, BillingCalendar.name(request.period()) + " is not sealed yet");
        }
        Seal seal = seals.get(request.period() - spec.firstPeriod());
        return new Judged.Sealed(seal.archives().get(request.shard().index()).judged());
    }

    private int today() {
        return Math.max(spec.calendar().periodOf(clock.nowMsOrRefuse()), firstUnsealed());
    }

    private int firstUnsealed() {
        return spec.firstPeriod() + seals.size();
    }
}
