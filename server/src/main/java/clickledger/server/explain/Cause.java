package clickledger.server.explain;

import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.explain.Change;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.server.http.Caller;
import clickledger.server.http.CsvGuard;
import clickledger.server.http.Money;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One click being counted, voided or reinstated.
 *
 * @param at the stamp of the change
 * @param salt the click shard that counted it
 */
public record Cause(
        Change.Kind change,
        Instant at,
        String salt,
        String clickId,
        Instant eventTime,
        Instant receivedAt,
        long costMicros,
        @Nullable String source,
        @Nullable CausingVerdict verdict) {

    public static final List<String> COLUMNS = List.of(
            "change",
            "at",
            "salt",
            "click_id",
            "event_time",
            "received_at",
            "source",
            "cost_delta",
            "verdict_id",
            "reason",
            "author",
            "public_reason");

    /** Only staff are told who gave it, and its {@code reason}. */
    public record CausingVerdict(
            String verdictId,
            FraudVerdict.Action action,
            @Nullable String reason,
            @Nullable String publicReason,
            Instant receivedAt,
            @Nullable String author) {
        static CausingVerdict of(VerdictRow stored, Caller caller) {
            FraudVerdict verdict = stored.verdict();
            boolean isStaff = caller.role() != Role.ADVERTISER;
            return new CausingVerdict(
                    verdict.verdictId(),
                    verdict.action(),
                    isStaff ? verdict.reason() : null,
                    verdict.publicReason(),
                    Instant.ofEpochMilli(stored.stampMs()),
                    isStaff ? verdict.author() : null);
        }
    }

    static Cause of(Change change, ShardId shard, Caller caller) {
        Attempt click = change.click();
        return new Cause(
                change.kind(),
                Instant.ofEpochMilli(change.stampMs()),
                shard.toString(),
                click.clickId(),
                Instant.ofEpochMilli(click.eventTimeMs()),
                Instant.ofEpochMilli(change.clickStampMs()),
                click.costMicros(),
                click.source(),
                change.verdict() == null ? null : CausingVerdict.of(change.verdict(), caller));
    }

    /** With its texts guarded, so that {@code void} reads the same click from it. */
    List<@Nullable Object> row() {
        List<@Nullable Object> row = Arrays.asList(
                change,
                at,
                salt,
                clickId,
                eventTime,
                receivedAt,
                source,
                Money.ofMicros(BigInteger.valueOf(change == Change.Kind.VOID ? -costMicros : costMicros)),
                verdict == null ? null : verdict.verdictId(),
                verdict == null ? null : verdict.reason(),
                verdict == null ? null : verdict.author(),
                verdict == null ? null : verdict.publicReason());
        return CsvGuard.guardedRow(COLUMNS, row);
    }
}
