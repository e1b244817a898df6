package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.client.ClickLedgerClient;
import clickledger.core.model.ClickRules;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The voids on one click id, as the cluster reports them at one moment.
 *
 * @param voids those that took effect or waited, so no repeats and no rejected ones
 * @param unlisted how many more stand or wait
 * @param isFull whether later verdicts may be missing from the list, withdrawn voids too
 * @param listsRepeats whether {@link #sendersOf} knows all who sent a void
 */
record ListedVoids(
        String clickId,
        List<Listed> voids,
        List<Listed> withRepeats,
        long unlisted,
        boolean isFull,
        boolean listsRepeats) {
    private static final int MAX_LISTED = 200;

    /** Repeats are listed only among so many of an id's first verdicts. */
    static final int MAX_WITH_REPEATS = 100;

    /**
     * {@code eventTime} and {@code advertiserId} are what the void gave, and {@code clickEventTime} is of the click that it found.
     * Only a list that was {@link #read} by itself has {@code receivedAt}.
     */
    record Listed(
            String verdictId,
            String author,
            @Nullable String state,
            @Nullable Instant eventTime,
            @Nullable Long advertiserId,
            @Nullable Instant clickEventTime,
            @Nullable Instant receivedAt) {

        private static Listed of(JsonNode verdict) {
            String advertiser = verdict.required("advertiser_id").stringValue(null);
            return new Listed(
                    verdict.required("verdict_id").asString(),
                    verdict.required("author").asString(),
                    verdict.path("state").stringValue(null),
                    time(verdict, "event_time"),
                    advertiser == null ? null : Long.valueOf(advertiser),
                    time(verdict, "click_event_time"),
                    time(verdict, "received_at"));
        }

        boolean waits() {
            return "waiting".equals(state);
        }

        /** Whether its time is so far ahead that it can take no click which had happened when it was sent. */
        boolean namesTheFuture() {
            return eventTime != null
                    && receivedAt != null
                    && eventTime.isAfter(receivedAt.plusMillis(ClickRules.MAX_AHEAD_MS + ClickRules.HORIZON_MS));
        }

        boolean standsOrWaits() {
            return "standing".equals(state) || waits();
        }

        boolean isWithdrawn() {
            return "withdrawn".equals(state);
        }

        boolean hasEnded() {
            return isWithdrawn() || "expired".equals(state);
        }

        boolean isOfARule() {
            return author.startsWith("rule:");
        }
    }

    /** It blocks. */
    static ListedVoids read(ClickLedgerClient client, String clickId) {
        return of(client.get("/v1/verdicts?click_id=" + URLEncoder.encode(clickId, UTF_8)));
    }

    static ListedVoids of(JsonNode answer) {
        JsonNode verdicts = answer.required("verdicts");
        List<Listed> voids = withStatus(verdicts, "accepted", "pending");
        long unlisted = answer.required("standing_voids").longValue()
                + answer.required("waiting_voids").longValue()
                - voids.stream().filter(Listed::standsOrWaits).count();
        return new ListedVoids(
                answer.required("click_id").asString(),
                voids,
                withStatus(verdicts, "accepted", "pending", "duplicate"),
                unlisted,
                verdicts.size() >= MAX_LISTED,
                answer.required("lists_repeats").booleanValue());
    }

    /** The tokens that have given this void, or repeated it. */
    List<String> sendersOf(Listed given) {
        return withRepeats.stream()
                .filter(sent -> sent.verdictId().equals(given.verdictId()))
                .map(Listed::author)
                .distinct()
                .toList();
    }

    boolean mayLackSome() {
        return isFull || unlisted > 0;
    }

    boolean mayLackLiveOnes() {
        return unlisted > 0;
    }

    private static List<Listed> withStatus(JsonNode verdicts, String... statuses) {
        return verdicts.valueStream()
                .filter(verdict -> verdict.required("action").asString().equals("void"))
                .filter(verdict ->
                        List.of(statuses).contains(verdict.required("status").asString()))
                .map(Listed::of)
                .toList();
    }

    private static @Nullable Instant time(JsonNode verdict, String field) {
        return verdict.hasNonNull(field) ? Instant.parse(verdict.required(field).asString()) : null;
    }
}
