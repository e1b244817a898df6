package clickledger.core.clicks;

import clickledger.core.clicks.backfill.BackfillNotice;
import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.clicks.verdicts.LineageRead;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.Done;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A request that the leader has admitted and not yet answered. */
sealed interface Pending {
    /** About how much it adds to a log entry. */
    int bytes();

    default int rows() {
        return switch (this) {
            case Attempts some -> some.request().count();
            case Verdicts some -> some.group().verdicts().size();
            case Advance _ -> 0;
        };
    }

    default boolean isModest() {
        return this instanceof Attempts some && some.request().modest();
    }

    CompletableFuture<?> answer();

    /** A request that may have to wait for a search of its ids' lineages. */
    sealed interface Write extends Pending {
        /** What was read for it off the loop. */
        List<LineageRead> lineages();

        Write with(List<LineageRead> lineages);

        Set<String> clickIds();

        /** Whose turns its searches take. */
        String author();
    }

    /** It has a {@code notice} if any row is backfilled. */
    record Attempts(
            StoreAttempts request,
            @Nullable BackfillNotice notice,
            IdIndex.Probe probe,
            List<LineageRead> lineages,
            int bytes,
            CompletableFuture<Stored> answer)
            implements Write {
        @Override
        public Write with(List<LineageRead> lineages) {
            return new Attempts(request, notice, probe, lineages, bytes, answer);
        }

        @Override
        public Set<String> clickIds() {
            return AttemptRows.unpack(request.rows()).stream()
                    .map(Attempt::clickId)
                    .collect(Collectors.toSet());
        }

        /** A message joins the attempts of many tokens. No token's name has a space. */
        @Override
        public String author() {
            return new AttemptRows(request.rows()).hasBackfilled() ? "all backfills" : "all clicks";
        }
    }

    /** It has its request's {@code ticket} if the group is all of that request. */
    record Verdicts(
            Writes.VerdictGroup group,
            long ticket,
            Map<String, FiledClick> filed,
            List<LineageRead> lineages,
            int bytes,
            CompletableFuture<Stored> answer)
            implements Write {
        @Override
        public Write with(List<LineageRead> lineages) {
            return new Verdicts(group, ticket, filed, lineages, bytes, answer);
        }

        @Override
        public Set<String> clickIds() {
            return group.verdicts().stream().map(FraudVerdict::clickId).collect(Collectors.toSet());
        }

        @Override
        public String author() {
            return group.verdicts().getFirst().author();
        }
    }

    record Advance(long nowMs, CompletableFuture<Done> answer) implements Pending {
        @Override
        public int bytes() {
            return Long.BYTES;
        }
    }
}
