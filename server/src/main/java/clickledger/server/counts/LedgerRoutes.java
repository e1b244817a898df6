package clickledger.server.counts;

import clickledger.core.ledger.EntryReads;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Reason;
import clickledger.core.model.ClusterSpec;
import clickledger.core.tokens.Role;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Route;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads of an advertiser's ledger. */
public final class LedgerRoutes {
    private final NodeServices node;

    record Ledger(
            Instant watermark,
            List<Entry> entries,
            @Nullable String nextCursor) {}

    /** One revision of one window. */
    public record Entry(
            String entryId,
            Id advertiserId,
            Id adId,
            Instant windowStart,
            long revision,
            Reason reason,
            long clicksDelta,
            long voidedDelta,
            BigInteger costDeltaMicros,
            long clicks,
            long voided,
            BigInteger costMicros,
            LocalDate billingPeriod,
            Instant watermark,
            Instant recordedAt) {

        public static Entry of(LedgerEntry entry, ClusterSpec spec) {
            return new Entry(
                    entry.entryId(spec),
                    new Id(entry.advertiserId()),
                    new Id(entry.adId()),
                    Instant.ofEpochMilli(entry.windowStartMs()),
                    entry.revision(),
                    entry.reason(),
                    entry.delta().clicks(),
                    entry.delta().voided(),
                    entry.delta().costMicros(),
                    entry.total().clicks(),
                    entry.total().voided(),
                    entry.total().costMicros(),
                    LocalDate.ofEpochDay(entry.billingPeriod()),
                    Instant.ofEpochMilli(entry.watermarkMs()),
                    Instant.ofEpochMilli(entry.recordedAtMs()));
        }
    }

    public LedgerRoutes(NodeServices node) {
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(Route.get("/v1/advertisers/{advertiser}/ledger", "Every revision of an advertiser's windows")
                .allow(Role.ADVERTISER, Role.FRAUD, Role.FINANCE)
                .query(
                        Parameter.optional("ad_id", "Only this ad."),
                        AskedRange.FROM.asOptional(),
                        AskedRange.TO.asOptional(),
                        Parameter.optional("period", "Only entries that are billed to this period."))
                .paged()
                .json(Ledger.class, this::ledger));
    }

    private CompletableFuture<Ledger> ledger(Call call) {
        long advertiserId = call.id("advertiser");
        EntryReads.ReadEntries read = new EntryReads.ReadEntries(
                advertiserId,
                call.optionalId("ad_id"),
                AskedRange.optional(call, node.spec().calendar()),
                call.optionalPeriod("period"),
                LedgerQueries.page(call));
        return node.forCall(call)
                .askLedger(advertiserId, read)
                .thenCompose(page -> LedgerQueries.view(
                        page.entries(),
                        () -> new Ledger(
                                Instant.ofEpochMilli(page.watermarkMs()),
                                page.entries().stream()
                                        .map(entry -> Entry.of(entry, node.spec()))
                                        .toList(),
                                page.nextCursor())));
    }
}
