package clickledger.server.billing;

import clickledger.core.io.Cursors;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.ListPeriods;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.sealing.Reconciliation;
import clickledger.core.sealing.Seal;
import clickledger.core.tokens.Role;
import clickledger.server.http.Call;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Route;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads of billing periods. */
public final class PeriodRoutes {
    private final NodeServices node;

    record Periods(List<Period> periods, @Nullable String nextCursor) {}

    /** What may be null is there once the period is sealed. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Period(
            LocalDate period,
            PeriodStatus.State state,
            List<String> waitingFor,
            Instant start,
            Instant end,
            Instant cut,
            @Nullable Long clicks,
            @Nullable BigInteger costMicros,
            @Nullable Long creditCount,
            @Nullable BigInteger creditsMicros,
            @Nullable BigInteger overdeliveryMicros,
            @Nullable Reconciliation recount,
            @Nullable String sealHash,
            @Nullable String previousSealHash) {}

    record PeriodCursor(int period) {}

    public PeriodRoutes(NodeServices node) {
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/periods", "The billing periods up to today's, oldest first")
                        .allow(Role.FRAUD, Role.FINANCE, Role.BACKUP)
                        .query(Parameter.optional("from", "The first period to list."))
                        .paged()
                        .json(Periods.class, this::periods),
                Route.get("/v1/periods/{period}", "Where one period stands, and once sealed its totals")
                        .allow(Role.FRAUD, Role.FINANCE)
                        .json(Period.class, this::period));
    }

    private CompletableFuture<Periods> periods(Call call) {
        PeriodCursor cursor = call.cursor(PeriodCursor.class);
        int from = cursor != null
                ? cursor.period()
                : Objects.requireNonNullElse(
                        call.optionalPeriod("from"), node.spec().firstPeriod());
        return node.ask(ShardId.CONTROL, new ListPeriods(from, call.limit()))
                .thenApply(page -> new Periods(
                        page.periods().stream().map(this::view).toList(),
                        page.nextPeriod() == null ? null : Cursors.encode(new PeriodCursor(page.nextPeriod()))));
    }

    private CompletableFuture<Period> period(Call call) {
        return node.ask(ShardId.CONTROL, new GetPeriod(call.period("period"))).thenApply(this::view);
    }

    private Period view(PeriodStatus status) {
        BillingCalendar calendar = node.spec().calendar();
        Seal seal = status.seal();
        return new Period(
                LocalDate.ofEpochDay(status.period()),
                status.state(),
                status.waitingFor(),
                Instant.ofEpochMilli(calendar.startMs(status.period())),
                Instant.ofEpochMilli(calendar.startMs(status.period() + 1)),
                Instant.ofEpochMilli(calendar.cutMs(status.period())),
                seal == null ? null : seal.clicks(),
                seal == null ? null : seal.costMicros(),
                seal == null ? null : seal.creditSum().count(),
                seal == null ? null : seal.creditSum().micros(),
                seal == null || !seal.hasBudgets() ? null : seal.overdelivery().micros(),
                seal == null ? null : seal.recount(),
                seal == null ? null : seal.hash(),
                seal == null ? null : seal.previousHash());
    }
}
