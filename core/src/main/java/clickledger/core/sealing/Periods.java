package clickledger.core.sealing;

import clickledger.core.backup.GapKeeper;
import clickledger.core.credits.CreditKeeper;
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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The chain of seals. The seals are its only replicated state: every step before a seal can be repeated, so a new
 * leader simply starts on the first unsealed period from the top.
 */
public final class Periods implements Concern {
    private final ControlContext control;
    private final ClusterSpec spec;
    private final ClusterClock clock;
    private final GapKeeper gaps;
    private final CreditKeeper credits;
    private SealChain chain;
    private @Nullable Sealer sealer;

    /** No period starts to seal while a restore's gap is not accepted. */
    public Periods(
            ControlContext control, byte @Nullable [] saved, ClusterClock clock, GapKeeper gaps, CreditKeeper credits) {
        this.credits = credits;
        this.gaps = gaps;
        this.control = control;
        this.spec = control.replica().spec();
        this.clock = clock;
        chain = saved == null ? SealChain.EMPTY : Wire.decode(saved, SealChain.class);
    }

    @Override
    public Object apply(Object entry) {
        if (entry instanceof SealBasis.Withdraw(String hash)) {
            Optional<SealChain> shorter = chain.without(hash);
            shorter.ifPresent(this::goOnFrom);
            return shorter.isPresent();
        }
        Seal seal = (Seal) entry;
        if (seal.period() == firstUnsealed()) {
            goOnFrom(chain.plus(seal));
        }
        return Done.DONE;
    }

    private void goOnFrom(SealChain next) {
        chain = next;
        if (sealer != null) {
            leadershipChanged(true);
        }
    }

    @Override
    public byte[] state() {
        return Wire.encode(chain);
    }

    @Override
    public CompletableFuture<Saved> save() {
        SealChain captured = chain;
        if (!captured.isDueForFiling()) {
            return CompletableFuture.completedFuture(new Saved(state(), captured.files()));
        }
        return control.replica()
                .loop()
                .background(() -> captured.filed(control.replica().files()))
                .thenApply(filed -> {
                    chain = filed.followedBy(chain);
                    return new Saved(Wire.encode(filed), filed.files());
                });
    }

    @Override
    public @Nullable CompletableFuture<?> handle(Request<?> request) {
        return switch (request) {
            case GetPeriod(int period) -> control.replica().readBarrier().thenCompose(_ -> status(period));
            case Judged.Get get -> control.replica().readBarrier().thenCompose(_ -> judged(get));
            case GetNextSeal _ -> control.read(() -> unsealed(firstUnsealed()));
            case ListPeriods list -> control.replica().readBarrier().thenCompose(_ -> page(list));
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
        sealer = leading ? new Sealer(control, clock, gaps, credits, firstUnsealed(), chain) : null;
        if (sealer != null) {
            sealer.start();
        }
    }

    private CompletableFuture<ListPeriods.Page> page(ListPeriods request) {
        int today = today();
        int from = Math.max(request.fromPeriod(), spec.firstPeriod());
        int end = (int) Math.min(today + 1, (long) from + request.limit());
        List<PeriodStatus> open = IntStream.range(Math.max(from, firstUnsealed()), end)
                .mapToObj(this::unsealed)
                .toList();
        return readSeals(from, end)
                .thenApply(closed -> new ListPeriods.Page(
                        Stream.concat(closed.stream().map(Periods::statusOf), open.stream())
                                .toList(),
                        end <= today ? end : null));
    }

    private CompletableFuture<PeriodStatus> status(int period) {
        return period >= spec.firstPeriod() && period < firstUnsealed()
                ? readSeals(period, period + 1).thenApply(found -> statusOf(found.getFirst()))
                : CompletableFuture.completedFuture(unsealed(period));
    }

    /** Old seals are read off the loop. */
    private CompletableFuture<List<Seal>> readSeals(int fromPeriod, int endPeriod) {
        SealChain now = chain;
        Supplier<List<Seal>> read = () -> now.between(control.replica().files(), fromPeriod, endPeriod);
        return now.isFiled(fromPeriod)
                ? control.replica().loop().query(read::get)
                : CompletableFuture.completedFuture(read.get());
    }

    private static PeriodStatus statusOf(Seal seal) {
        return new PeriodStatus(seal.period(), State.SEALED, List.of(), seal);
    }

    private PeriodStatus unsealed(int period) {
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
        return new GetFirstOwnPeriod.Found(spec.firstPeriod() + chain.inheritedBy(spec.clusterId()));
    }

    private GetNumbering.Found numbering(GetNumbering request) {
        return new GetNumbering.Found(request.periods().stream()
                .map(period -> chain.numbering(period, request.ledgerShard()))
                .toList());
    }

    private CompletableFuture<Judged.Sealed> judged(Judged.Get request) {
        if (request.period() >= firstUnsealed()) {
            throw new Refusal(Refusal.Code.CONFLICT, BillingCalendar.name(request.period()) + " is not sealed yet");
        }
        // The digests of a history that the shard has lost would make its sound replicas seem wrong.
        return readSeals(request.period(), request.period() + 1)
                .thenCombine(
                        new SealBasis(control).requireKept(chain, List.of(request.shard())),
                        (found, _) -> found.getFirst().archives())
                .thenApply(cuts -> new Judged.Sealed(
                        cuts.has(request.shard()) ? cuts.get(request.shard()).judged() : null));
    }

    private int today() {
        return Math.max(spec.calendar().periodOf(clock.nowMsOrRefuse()), firstUnsealed());
    }

    private int firstUnsealed() {
        Seal last = chain.last();
        return last == null ? spec.firstPeriod() : last.period() + 1;
    }
}
