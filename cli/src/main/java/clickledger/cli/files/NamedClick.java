package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The click that a row means now: the one at its time, or else its id's latest.
 *
 * @param lastAttemptAt the stamp of its id's last valid attempt
 * @param verdictIds those that are taken for its id
 */
record NamedClick(
        Instant eventTime,
        boolean isVoid,
        long costMicros,
        String billingPeriod,
        Instant lastAttemptAt,
        List<String> verdictIds) {
    /**
     * Null if there is none, if it is too old for a story, or if it is another advertiser's. It blocks.
     *
     * @throws ApiException also if the id {@link #hasTooManyAttempts}
     */
    static @Nullable NamedClick find(ClickLedgerClient client, Verdict row) {
        JsonNode story;
        try {
            story = client.get("/v1/clicks?click_id=" + URLEncoder.encode(row.clickId(), UTF_8)
                    + (row.eventTime() == null
                            ? ""
                            : "&event_time=" + row.eventTime().toEpochMilli()));
        } catch (ApiException failure) {
            if (isNotFound(failure) && !hasTooManyAttempts(failure)) {
                return null;
            }
            throw failure;
        }
        return story.hasNonNull("event_time") && !isAnothers(story, row.advertiserId()) ? of(story) : null;
    }

    private static NamedClick of(JsonNode story) {
        return new NamedClick(
                Instant.parse(story.required("event_time").asString()),
                story.required("void").asBoolean(),
                clickIn(story)
                        .mapToLong(click -> click.required("cost_micros").longValue())
                        .findFirst()
                        .orElse(0),
                story.required("billing_period").asString(),
                story.required("attempts")
                        .valueStream()
                        .filter(attempt -> Set.of("accepted", "duplicate")
                                .contains(attempt.required("status").asString()))
                        .map(attempt ->
                                Instant.parse(attempt.required("received_at").asString()))
                        .reduce(Instant.EPOCH, BinaryOperator.maxBy(Comparator.naturalOrder())),
                story.required("verdicts")
                        .valueStream()
                        .filter(verdict ->
                                !verdict.required("status").asString().equals("rejected"))
                        .map(verdict -> verdict.required("verdict_id").asString())
                        .toList());
    }

    /** The attempt that is the story's click. */
    private static Stream<JsonNode> clickIn(JsonNode story) {
        return story.required("attempts")
                .valueStream()
                .filter(each -> each.required("status").asString().equals("accepted"))
                .filter(each -> each.required("event_time").equals(story.required("event_time")));
    }

    /** The id's latest click can't be told then, however often it is asked for. */
    static boolean hasTooManyAttempts(ApiException failure) {
        return isNotFound(failure) && String.valueOf(failure.getMessage()).contains("too many attempts");
    }

    /** A proxy's 404 has no such code, and says nothing of the id. */
    private static boolean isNotFound(ApiException failure) {
        return "not_found".equals(failure.code());
    }

    private static boolean isAnothers(JsonNode story, @Nullable Long advertiserId) {
        return advertiserId != null
                && clickIn(story)
                        .anyMatch(click ->
                                !click.required("advertiser_id").asString().equals(advertiserId.toString()));
    }
}
