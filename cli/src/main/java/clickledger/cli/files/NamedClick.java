package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import java.net.URLEncoder;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The click that a row means now: the one at its time, or else its id's latest. */
record NamedClick(Instant eventTime, boolean isVoid) {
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
        return story.hasNonNull("event_time") && !isAnothers(story, row.advertiserId())
                ? new NamedClick(
                        Instant.parse(story.required("event_time").asString()),
                        story.required("void").asBoolean())
                : null;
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
                && story.required("attempts")
                        .valueStream()
                        .filter(attempt -> attempt.required("status").asString().equals("accepted"))
                        .filter(click -> click.required("event_time").equals(story.required("event_time")))
                        .anyMatch(click ->
                                !click.required("advertiser_id").asString().equals(advertiserId.toString()));
    }
}
