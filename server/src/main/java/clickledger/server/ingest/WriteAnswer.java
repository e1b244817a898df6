package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.server.http.Json;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * What became of a request's items.
 *
 * @param pending for verdicts only
 * @param results every item that was not accepted, in order
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record WriteAnswer(
        int accepted, int duplicate, @Nullable Integer pending, int rejected, int retry, List<ItemResult> results) {
    private static final int USUAL_BYTES = 40;

    /** What became of an item that was not accepted. */
    public enum Status {
        DUPLICATE,
        PENDING,
        REJECTED,
        RETRY
    }

    /** Why an item was rejected, is to be sent again, or is a duplicate that its sender should know about. */
    public enum Code {
        INVALID,
        TOO_OLD,
        IN_FUTURE,
        CONFLICT,
        AMBIGUOUS,
        NO_VOID,
        VOID_CAME_LATER,
        MAY_BE_REPEAT,
        TOO_MANY_WAITING,
        PERIOD_FULL,
        RETRACTED,
        UNMATCHED,
        OVERLOADED,
        UNAVAILABLE,
        UNKNOWN
    }

    /** One item, by its position from 0. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record ItemResult(
            int index,
            Status status,
            @Nullable Code code,
            @Nullable String detail) {

        /** Of a verdict that its click shard did not simply accept at that stamp. */
        public static ItemResult stored(int index, ItemStatus status, FraudVerdict verdict, long stampMs) {
            Long eventTimeMs = verdict.eventTimeMs();
            if (status == ItemStatus.AMBIGUOUS && eventTimeMs == null) {
                return new ItemResult(
                        index,
                        Status.REJECTED,
                        Code.AMBIGUOUS,
                        "two clicks have this click_id, or its click has grown over 24 h old since the backup that"
                                + " was restored; send the void again with the click's event_time");
            }
            boolean foundNoClick = verdict.action() == FraudVerdict.Action.VOID
                    && (status == ItemStatus.PENDING || status == ItemStatus.UNMATCHED);
            // Under version 1 of the rules, a waiting void takes a click of any time.
            if (!foundNoClick || eventTimeMs == null || verdict.rulesVersion() == 1) {
                return stored(index, status);
            }
            if (stampMs - eventTimeMs > ClickRules.VERDICT_REACH_MS) {
                return new ItemResult(
                        index,
                        Status.REJECTED,
                        Code.TOO_OLD,
                        "event_time is over 60 days old, and no void reaches that far; if the time is wrong,"
                                + " send the right one under a new verdict_id");
            }
            if (status == ItemStatus.PENDING && !ClickRules.mayStillCome(eventTimeMs, stampMs)) {
                return new ItemResult(
                        index,
                        Status.PENDING,
                        Code.UNMATCHED,
                        "the void names no click, and one that old can come only by a backfill; check its click_id,"
                                + " event_time and advertiser_id");
            }
            return stored(index, status);
        }

        /** Of an item that its click shard did not simply accept. */
        static ItemResult stored(int index, ItemStatus status) {
            return switch (status) {
                case DUPLICATE -> new ItemResult(index, Status.DUPLICATE, null, null);
                case PENDING -> new ItemResult(index, Status.PENDING, null, null);
                case RETRACTED ->
                    new ItemResult(
                            index,
                            Status.DUPLICATE,
                            Code.RETRACTED,
                            "this verdict_id was retracted for this click, so the void has no effect; give it a new verdict_id");
                case UNMATCHED ->
                    new ItemResult(
                            index,
                            Status.DUPLICATE,
                            Code.UNMATCHED,
                            "it repeats a void that has found no click, or a retraction that has found no void");
                case OTHER_TIME -> conflict(index, "event_time");
                case OTHER_ADVERTISER -> conflict(index, "advertiser_id");
                case AMBIGUOUS ->
                    new ItemResult(
                            index,
                            Status.REJECTED,
                            Code.AMBIGUOUS,
                            "two clicks with this click_id are equally near the event_time; give the exact one");
                case NO_VOID ->
                    new ItemResult(
                            index,
                            Status.REJECTED,
                            Code.NO_VOID,
                            "no void of the last 60 days has this verdict_id and click_id");
                case TOO_MANY_WAITING ->
                    new ItemResult(
                            index,
                            Status.REJECTED,
                            Code.TOO_MANY_WAITING,
                            "it names no known click, and " + ClickRules.MAX_WAITING_VOIDS
                                    + " voids already wait for this click_id");
                default -> throw new IllegalArgumentException("an item that is " + status + " has no such result");
            };
        }

        private static ItemResult conflict(int index, String field) {
            return new ItemResult(
                    index,
                    Status.REJECTED,
                    Code.CONFLICT,
                    "an earlier void with this verdict_id and click_id differs in its " + field
                            + "; a changed verdict needs a new verdict_id");
        }

        static ItemResult mayBeRepeat(int index) {
            return new ItemResult(
                    index,
                    Status.REJECTED,
                    Code.MAY_BE_REPEAT,
                    "the shard has rebuilt its verdicts or lost history, and can't tell whether this retract_if_found came before its"
                            + " void too, so the void stands; the action retract withdraws it");
        }

        static ItemResult voidCameLater(int index) {
            return new ItemResult(
                    index,
                    Status.REJECTED,
                    Code.VOID_CAME_LATER,
                    "it may repeat a retract_if_found that found no void, so the void that has come since stands;"
                            + " the action retract withdraws it");
        }

        static ItemResult invalid(int index, String detail) {
            return new ItemResult(index, Status.REJECTED, Code.INVALID, detail);
        }

        static ItemResult untimely(int index, ItemStatus status, long eventTimeMs, boolean backfilled, long stampMs) {
            String distance = inWords(Duration.ofMillis(Math.abs(stampMs - eventTimeMs)));
            return status == ItemStatus.TOO_OLD
                    ? new ItemResult(
                            index,
                            Status.REJECTED,
                            Code.TOO_OLD,
                            "event_time is " + distance + " old; the limit is " + (backfilled ? "14 days" : "24 h"))
                    : new ItemResult(
                            index,
                            Status.REJECTED,
                            Code.IN_FUTURE,
                            "event_time is " + distance + " ahead of the cluster time, " + Instant.ofEpochMilli(stampMs)
                                    + "; the limit is 5 min");
        }

        static ItemResult retry(int index, Refusal refusal) {
            Code code = switch (refusal.code()) {
                case OVERLOADED -> Code.OVERLOADED;
                case UNAVAILABLE, NOT_LEADER, MOVED -> Code.UNAVAILABLE;
                // Any other refusal makes no promise that nothing was stored.
                case UNKNOWN, INVALID, NOT_FOUND, CONFLICT -> Code.UNKNOWN;
            };
            return new ItemResult(index, Status.RETRY, code, refusal.getMessage());
        }

        private static String inWords(Duration span) {
            long[] amounts = {span.toHours(), span.toMinutesPart(), span.toSecondsPart(), span.toMillisPart()};
            String[] units = {" h", " min", " s", " ms"};
            StringJoiner words = new StringJoiner(" ");
            for (int i = 0; i < amounts.length; i++) {
                if (amounts[i] != 0) {
                    words.add(amounts[i] + units[i]);
                }
            }
            return words.toString();
        }
    }

    /** Sorts the results in place. */
    static WriteAnswer of(int items, List<ItemResult> results, boolean countsPending) {
        results.sort(Comparator.comparingInt(ItemResult::index));
        int duplicate = 0;
        int pending = 0;
        int rejected = 0;
        int retry = 0;
        for (ItemResult result : results) {
            switch (result.status()) {
                case DUPLICATE -> duplicate++;
                case PENDING -> pending++;
                case REJECTED -> rejected++;
                case RETRY -> retry++;
            }
        }
        return new WriteAnswer(
                items - results.size(), duplicate, countsPending ? pending : null, rejected, retry, results);
    }

    /** Clicks that are all accepted or plain duplicates need no escapes, and are written without Jackson's overhead. */
    byte[] toJson() {
        if (pending != null || duplicate != results.size()) {
            return Json.write(this);
        }
        StringBuilder json = new StringBuilder(USUAL_BYTES * (2 + duplicate));
        json.append("{\"accepted\":").append(accepted).append(",\"duplicate\":").append(duplicate);
        json.append(",\"rejected\":0,\"retry\":0,\"results\":[");
        String comma = "";
        for (ItemResult result : results) {
            if (result.code() != null) {
                return Json.write(this);
            }
            json.append(comma).append("{\"index\":").append(result.index()).append(",\"status\":\"duplicate\"}");
            comma = ",";
        }
        return json.append("]}").toString().getBytes(ISO_8859_1);
    }

    /** 200 only if a client that reads nothing else loses nothing. */
    int httpStatus() {
        if (retry > 0) {
            boolean failing = results.stream()
                    .anyMatch(result -> result.code() == Code.UNAVAILABLE || result.code() == Code.UNKNOWN);
            return failing ? 503 : 429;
        }
        return rejected > 0 ? 422 : 200;
    }
}
