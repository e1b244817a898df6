package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The click that a row means now: the one at its time, or else its id's latest.
 *
 * @param verdictIds those that are taken for its id
 */
record NamedClick(Instant eventTime, boolean isVoid, long costMicros, String billingPeriod, List<String> verdictIds) {
    /**
     * Null if there is none, if it is too old for a story, or if it is another advertiser's. It blocks.
     *
     * @throws ApiException also if the id {@link #hasTooManyAttempts}
     */
    static @Nullable NamedClick find(ClickLedgerClient client, Verdict row) {
        try {
            return storyOf(client, row).map(NamedClick::ofStory).orElse(null);
        } catch (ApiException tie) {
            if (row.advertiserId() == null || !"conflict".equals(tie.code())) {
                throw tie;
            }
            // A story is asked for with no advertiser, and the row's may settle the tie.
            return ClickNames.lookUp(client, List.of(row)).values().stream()
                    .findAny()
                    .orElseThrow(() -> tie)
                    .orElse(null);
        }
    }

    static NamedClick ofLookup(JsonNode click) {
        return of(
                click,
                click.required("cost_micros").longValue(),
                click.required("verdict_ids").valueStream());
    }

    private static Optional<JsonNode> storyOf(ClickLedgerClient client, Verdict row) {
        JsonNode story;
        try {
            story = client.get("/v1/clicks?click_id=" + URLEncoder.encode(row.clickId(), UTF_8)
                    + (row.eventTime() == null
                            ? ""
                            : "&event_time=" + row.eventTime().toEpochMilli()));
        } catch (ApiException failure) {
            if (isNotFound(failure) && !hasTooManyAttempts(failure)) {
                return Optional.empty();
            }
            throw failure;
        }
        return story.hasNonNull("event_time")
                        && clickIn(story).noneMatch(click -> isAnothers(click, row.advertiserId()))
                ? Optional.of(story)
                : Optional.empty();
    }

    private static NamedClick ofStory(JsonNode story) {
        return of(
                story,
                clickIn(story)
                        .mapToLong(click -> click.required("cost_micros").longValue())
                        .findFirst()
                        .orElse(0),
                story.required("verdicts")
                        .valueStream()
                        .filter(NamedClick::holdsItsKey)
                        .map(verdict -> verdict.required("verdict_id")));
    }

    private static boolean holdsItsKey(JsonNode verdict) {
        return !verdict.required("status").asString().equals("rejected")
                || verdict.path("code").asString("").equals("too_old");
    }

    private static NamedClick of(JsonNode click, long costMicros, Stream<JsonNode> verdictIds) {
        return new NamedClick(
                Instant.parse(click.required("event_time").asString()),
                click.required("void").asBoolean(),
                costMicros,
                click.required("billing_period").asString(),
                verdictIds.map(JsonNode::asString).toList());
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

    private static boolean isAnothers(JsonNode click, @Nullable Long advertiserId) {
        return advertiserId != null
                && !click.required("advertiser_id").asString().equals(advertiserId.toString());
    }
}
