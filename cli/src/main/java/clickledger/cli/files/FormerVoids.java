package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Finds the voids that a file gave a click while its row read otherwise. A verdict id holds the row's time, and a time
 * that is near enough names the same click. So a mended file has voided it twice, under an id that can't be guessed.
 */
record FormerVoids(ClickLedgerClient client, VerdictIds ids) {
    private static final int NOT_FOUND = 404;

    /** The ids of those that are not retracted. It blocks. */
    List<String> of(Verdict row) {
        JsonNode story = story(row.clickId(), row.eventTime());
        Set<String> retracted = story.path("verdicts")
                .valueStream()
                .filter(verdict -> !isVoid(verdict))
                .map(FormerVoids::idOf)
                .collect(Collectors.toSet());
        return story.path("verdicts")
                .valueStream()
                .filter(verdict -> isVoid(verdict) && !retracted.contains(idOf(verdict)))
                .filter(verdict -> idOf(verdict).equals(ids.of(advertiserOf(verdict), timeOf(verdict))))
                .filter(verdict -> row.advertiserId() == null
                        || advertiserOf(verdict) == null
                        || row.advertiserId().equals(advertiserOf(verdict)))
                // An id may have named several clicks.
                .filter(verdict -> Objects.equals(timeOf(story), timeOf(story(row.clickId(), timeOf(verdict)))))
                .map(FormerVoids::idOf)
                .distinct()
                .toList();
    }

    private JsonNode story(String clickId, @Nullable Instant eventTime) {
        try {
            return client.get("/v1/clicks?click_id=" + URLEncoder.encode(clickId, UTF_8)
                    + (eventTime == null ? "" : "&event_time=" + eventTime.toEpochMilli()));
        } catch (ApiException failure) {
            if (failure.status() != NOT_FOUND) {
                throw failure;
            }
            return MissingNode.getInstance();
        }
    }

    private static boolean isVoid(JsonNode verdict) {
        return verdict.required("action").asString().equals("void");
    }

    private static String idOf(JsonNode verdict) {
        return verdict.required("verdict_id").asString();
    }

    private static @Nullable Long advertiserOf(JsonNode verdict) {
        return verdict.hasNonNull("advertiser_id")
                ? Long.valueOf(verdict.get("advertiser_id").asString())
                : null;
    }

    private static @Nullable Instant timeOf(JsonNode clickOrVerdict) {
        return clickOrVerdict.hasNonNull("event_time")
                ? Instant.parse(clickOrVerdict.get("event_time").asString())
                : null;
    }
}
