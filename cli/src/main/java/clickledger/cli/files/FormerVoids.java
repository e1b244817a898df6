package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import clickledger.core.model.ClickRules;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds the voids that a file gave a click while its row read otherwise. A verdict id holds the row's time, and a time
 * that is near enough names the same click. So a mended file has voided it twice, under an id that can't be guessed. And an
 * id that can be guessed may be that of a void on another click with the same click id.
 *
 * @param undone the files that are retracted whole, this one among them, or none. A single row that retracts may well be followed by a new void
 */
record FormerVoids(ClickLedgerClient client, VerdictIds ids, UndoneFiles undone) {
    private static final String NOT_FOUND = "not_found";
    private static final String TOO_OLD = "over 62 days old";
    private static final String TOO_MANY = "too many attempts";
    private static final String RULE_AUTHOR = "rule:";

    /**
     * The voids on a click.
     *
     * @param own the ids of the file's that stand
     * @param inEffect those of them that keep the click void
     * @param withdrawn the ids of the file's that are retracted
     * @param doubtful one that stands under another stem, and that the file may have given
     * @param hasUnlisted whether one stands that the cluster no longer lists, so that it may be anyone's
     */
    record Standing(
            List<String> own,
            List<String> inEffect,
            List<String> withdrawn,
            @Nullable Other doubtful,
            boolean hasUnlisted) {}

    /** A void under another stem, or under none. */
    record Other(String verdictId, String author, @Nullable VerdictIds ids) {}

    /** It blocks. */
    Standing of(Verdict row) {
        JsonNode named = storyAtAnyAge(row.clickId(), row.eventTime());
        JsonNode story = storyOfClickOf(row, named);
        Set<String> retracted = retractedIn(named);
        List<JsonNode> fromPath = voidsFromPath(story, row);
        List<String> own = fromPath.stream()
                .filter(verdict -> hasIdFrom(ids, verdict))
                .map(FormerVoids::idOf)
                .distinct()
                .toList();
        return new Standing(
                own.stream().filter(id -> !retracted.contains(id)).toList(),
                fromPath.stream()
                        .filter(verdict -> mayKeepVoid(story, verdict, retracted))
                        .map(FormerVoids::idOf)
                        .filter(own::contains)
                        .toList(),
                own.stream().filter(retracted::contains).toList(),
                Stream.concat(fromPath.stream(), givenAgain(named, row, fromPath).stream())
                        .filter(verdict -> !hasIdFrom(ids, verdict) && !retracted.contains(idOf(verdict)))
                        .filter(verdict ->
                                !verdict.required("status").asString().equals("rejected"))
                        .map(verdict -> new Other(idOf(verdict), authorOf(verdict), idsOf(verdict)))
                        .findFirst()
                        .orElse(null),
                hasUnlistedVoid(story));
    }

    /** Whether a void under the stem of the file's path, and of any token, stands or waits for the click. It blocks. */
    boolean hasVoidFromPath(Verdict row) {
        JsonNode named = storyAtAnyAge(row.clickId(), row.eventTime());
        JsonNode story = storyOfClickOf(row, named);
        Set<String> retracted = retractedIn(named);
        boolean mayMeanAComingClick = row.eventTime() == null || timeOf(story) == null;
        return voidsFromPath(story, row).stream()
                .anyMatch(verdict -> mayKeepVoid(story, verdict, retracted)
                        || (mayMeanAComingClick && mayStillWait(named, verdict) && !retracted.contains(idOf(verdict))));
    }

    /** A retraction that came too late for its void is stored too, and withdraws nothing. */
    private static Set<String> retractedIn(JsonNode story) {
        Set<String> given = new HashSet<>();
        Set<String> retracted = new HashSet<>();
        for (JsonNode verdict : story.path("verdicts")) {
            if (isVoid(verdict)) {
                if (tookEffectOrWaited(verdict)) {
                    given.add(idOf(verdict));
                }
            } else if (!given.contains(idOf(verdict))
                    || verdict.required("status").asString().equals("accepted")) {
                retracted.add(idOf(verdict));
            }
        }
        return retracted;
    }

    private static boolean mayKeepVoid(JsonNode story, JsonNode verdict, Set<String> retracted) {
        return isVoid(verdict)
                && !retracted.contains(idOf(verdict))
                && (verdict.hasNonNull("click_event_time")
                        || (tookEffectOrWaited(verdict) && story.path("void").asBoolean(false)));
    }

    private static boolean hasUnlistedVoid(JsonNode story) {
        Set<String> retracted = retractedIn(story);
        return story.path("unlisted_voids")
                        .valueStream()
                        .anyMatch(time -> Instant.parse(time.asString()).equals(timeOf(story)))
                || (story.path("void").asBoolean(false)
                        && story.path("verdicts")
                                .valueStream()
                                .noneMatch(verdict -> mayKeepVoid(story, verdict, retracted)));
    }

    /**
     * The voids that may be the file's, sent again under another stem: all since it was retracted, and before that the
     * later ones of its tokens that no known path explains. A rule's never is, and a user who names the stem means no other.
     */
    private List<JsonNode> givenAgain(JsonNode story, Verdict row, List<JsonNode> fromPath) {
        if (undone.files().isEmpty() || ids.file() == null) {
            return List.of();
        }
        Set<String> fileIds = Stream.concat(
                        Stream.of(row.verdictId()), fromPath.stream().map(FormerVoids::idOf))
                .collect(Collectors.toSet());
        Set<String> senders = new HashSet<>();
        boolean wasRetracted = false;
        List<JsonNode> again = new ArrayList<>();
        for (JsonNode verdict : story.path("verdicts")) {
            if (fileIds.contains(idOf(verdict))) {
                senders.add(authorOf(verdict));
                wasRetracted |= !isVoid(verdict);
            } else if (isVoid(verdict)
                    && !verdict.required("status").asString().equals("duplicate")
                    && !isOfARule(verdict)
                    && (wasRetracted || (senders.contains(authorOf(verdict)) && !isFromAPath(verdict)))
                    && fitsAdvertiser(row, verdict)
                    && (row.eventTime() == null || isOnClickOf(story, verdict))) {
                again.add(verdict);
            }
        }
        return again;
    }

    private boolean isFromAPath(JsonNode verdict) {
        VerdictIds its = idsOf(verdict);
        return its != null && its.isOfAFileNear(undone, authorOf(verdict));
    }

    private static @Nullable VerdictIds idsOf(JsonNode verdict) {
        return VerdictIds.behind(idOf(verdict), advertiserOf(verdict), timeOf(verdict));
    }

    private static boolean fitsAdvertiser(Verdict row, JsonNode verdict) {
        return row.advertiserId() == null
                || advertiserOf(verdict) == null
                || row.advertiserId().equals(advertiserOf(verdict));
    }

    private List<JsonNode> voidsFromPath(JsonNode story, Verdict row) {
        if (isAnothers(story, row)) {
            return List.of();
        }
        return givenVoids(story)
                .filter(verdict -> !isOfARule(verdict))
                .filter(verdict -> hasIdFrom(ids, verdict) || hasIdFrom(ids.under(authorOf(verdict)), verdict))
                .filter(verdict -> fitsAdvertiser(row, verdict))
                .filter(verdict -> isOnClickOf(story, verdict))
                .toList();
    }

    /**
     * One void for each verdict id: the one that a retraction would withdraw, or else the first. A repeat names no
     * click, so it says nothing of where its id's void is.
     */
    private static Stream<JsonNode> givenVoids(JsonNode story) {
        return story
                .path("verdicts")
                .valueStream()
                .filter(FormerVoids::isVoid)
                .collect(Collectors.toMap(
                        FormerVoids::idOf,
                        verdict -> verdict,
                        (earlier, later) -> tookEffectOrWaited(later) ? later : earlier,
                        LinkedHashMap::new))
                .values()
                .stream();
    }

    private static boolean tookEffectOrWaited(JsonNode verdict) {
        return hasWaited(verdict) || verdict.required("status").asString().equals("accepted");
    }

    /** Release 0.2.0 put nothing after a stem, whatever the row had. */
    private static boolean hasIdFrom(VerdictIds ids, JsonNode verdict) {
        return idOf(verdict).equals(ids.of(advertiserOf(verdict), timeOf(verdict)))
                || (ids.file() == null && idOf(verdict).equals(ids.stem()));
    }

    /** A row whose void has found a click means that click, whichever its id and time would name now. */
    private JsonNode storyOfClickOf(Verdict row, JsonNode story) {
        JsonNode own = givenVoids(story)
                .filter(verdict -> idOf(verdict).equals(row.verdictId()))
                .findFirst()
                .orElse(null);
        if (own == null || isOnClickOf(story, own)) {
            return story;
        }
        return own.hasNonNull("click_event_time")
                ? storyAtAnyAge(
                        row.clickId(), Instant.parse(own.get("click_event_time").asString()))
                : hasFoundNoClick(story, own) || namesNoClick(story, own) ? story : MissingNode.getInstance();
    }

    /** A repeat may outlast its void, and only a story's attempts could place it. */
    private static boolean namesNoClick(JsonNode story, JsonNode verdict) {
        return !tookEffectOrWaited(verdict) && !story.has("attempts");
    }

    private static boolean hasFoundNoClick(JsonNode story, JsonNode verdict) {
        return hasWaited(verdict) && awaitedClick(story, verdict).isEmpty();
    }

    /** Whether a row with no time repeats the void of an earlier click, and so leaves the id's latest billed. It blocks. */
    boolean missesLatestClick(Verdict row) {
        JsonNode story = story(row.clickId(), null);
        return timeOf(story) != null
                && !story.required("void").asBoolean()
                && !isAnothers(story, row)
                && givenVoids(story)
                        .filter(verdict -> idOf(verdict).equals(row.verdictId()))
                        .noneMatch(verdict -> isOnClickOf(story, verdict));
    }

    private static boolean isAnothers(JsonNode story, Verdict row) {
        return row.advertiserId() != null
                && clicksOf(story)
                        .anyMatch(click ->
                                isOf(story, click) && !row.advertiserId().equals(advertiserOf(click)));
    }

    /** Or on none. A story doesn't name a void's click in format version 1, nor if it waited in release 0.2.0. */
    private boolean isOnClickOf(JsonNode story, JsonNode verdict) {
        if (verdict.hasNonNull("click_event_time")) {
            return Instant.parse(verdict.get("click_event_time").asString()).equals(timeOf(story));
        }
        if (timeOf(verdict) != null) {
            return Objects.equals(
                    timeOf(story), timeOf(story(story.required("click_id").asString(), timeOf(verdict))));
        }
        Instant given = receivedAt(verdict);
        return awaitedClick(story, verdict)
                .or(() -> clicksOf(story)
                        .filter(click -> !receivedAt(click).isAfter(given))
                        .reduce((_, later) -> later))
                .map(click -> isOf(story, click))
                .orElse(hasWaited(verdict) && timeOf(story) == null);
    }

    private static boolean hasWaited(JsonNode verdict) {
        return verdict.required("status").asString().equals("pending");
    }

    /** The story's last verdict tells how late it is at the least. */
    private static boolean mayStillWait(JsonNode story, JsonNode verdict) {
        Instant end = receivedAt(verdict).plusMillis(ClickRules.VOID_WAIT_MS);
        return hasWaited(verdict)
                && story.path("verdicts")
                        .valueStream()
                        .noneMatch(other -> receivedAt(other).isAfter(end));
    }

    /** The click that came while a void waited. */
    private static Optional<JsonNode> awaitedClick(JsonNode story, JsonNode verdict) {
        Instant given = receivedAt(verdict);
        return clicksOf(story)
                .filter(click -> hasWaited(verdict)
                        && !receivedAt(click).isBefore(given)
                        && !receivedAt(click).isAfter(given.plusMillis(ClickRules.VOID_WAIT_MS)))
                .findFirst();
    }

    private static Stream<JsonNode> clicksOf(JsonNode story) {
        return story.path("attempts")
                .valueStream()
                .filter(attempt -> attempt.required("status").asString().equals("accepted"));
    }

    private static boolean isOf(JsonNode story, JsonNode click) {
        return Objects.equals(timeOf(story), timeOf(click));
    }

    private static Instant receivedAt(JsonNode stored) {
        return Instant.parse(stored.required("received_at").asString());
    }

    /** Missing if the id is unknown, or the click too old. */
    private JsonNode story(String clickId, @Nullable Instant eventTime) {
        return storyOr(clickId, eventTime, refusal -> {
            if (hasTooManyAttempts(refusal)) {
                throw refusal;
            }
            return MissingNode.getInstance();
        });
    }

    /** The id's latest click can't be told then, however often it is asked for. */
    static boolean hasTooManyAttempts(ApiException refusal) {
        return NOT_FOUND.equals(refusal.code())
                && String.valueOf(refusal.getMessage()).contains(TOO_MANY);
    }

    /** A click's story ends after 62 days, when its voids may still be new, or may have too many attempts. Then its voids tell which clicks there are. */
    private JsonNode storyAtAnyAge(String clickId, @Nullable Instant eventTime) {
        return storyOr(clickId, eventTime, _ -> {
            ObjectNode listed = client.get("/v1/verdicts?click_id=" + URLEncoder.encode(clickId, UTF_8))
                    .asObject();
            Stream<Instant> clicks = Stream.concat(
                            listed.required("unlisted_voids").valueStream(),
                            listed.required("verdicts").valueStream().map(verdict -> verdict.path("click_event_time")))
                    .filter(JsonNode::isString)
                    .map(time -> Instant.parse(time.asString()));
            Optional<Instant> named = eventTime == null
                    ? clicks.max(Comparator.naturalOrder())
                    : clicks.filter(click -> msBetween(click, eventTime) <= ClickRules.HORIZON_MS)
                            .min(Comparator.comparingLong(click -> msBetween(click, eventTime)));
            return listed.put("event_time", named.map(Instant::toString).orElse(null));
        });
    }

    private static long msBetween(Instant one, Instant other) {
        return Duration.between(one, other).abs().toMillis();
    }

    private JsonNode storyOr(String clickId, @Nullable Instant eventTime, Function<ApiException, JsonNode> ifUntold) {
        try {
            return client.get("/v1/clicks?click_id=" + URLEncoder.encode(clickId, UTF_8)
                    + (eventTime == null ? "" : "&event_time=" + eventTime.toEpochMilli()));
        } catch (ApiException failure) {
            // A proxy's 404 says nothing of the id. A node has one code for all stories that it can't tell.
            if (!NOT_FOUND.equals(failure.code())) {
                throw failure;
            }
            return String.valueOf(failure.getMessage()).contains(TOO_OLD) || hasTooManyAttempts(failure)
                    ? ifUntold.apply(failure)
                    : MissingNode.getInstance();
        }
    }

    private static boolean isVoid(JsonNode verdict) {
        return verdict.required("action").asString().equals("void");
    }

    private static boolean isOfARule(JsonNode verdict) {
        return authorOf(verdict).startsWith(RULE_AUTHOR);
    }

    private static String authorOf(JsonNode verdict) {
        return verdict.path("author").asString("");
    }

    private static String idOf(JsonNode verdict) {
        return verdict.required("verdict_id").asString();
    }

    private static @Nullable Long advertiserOf(JsonNode clickOrVerdict) {
        return clickOrVerdict.hasNonNull("advertiser_id")
                ? Long.valueOf(clickOrVerdict.get("advertiser_id").asString())
                : null;
    }

    private static @Nullable Instant timeOf(JsonNode clickOrVerdict) {
        return clickOrVerdict.hasNonNull("event_time")
                ? Instant.parse(clickOrVerdict.get("event_time").asString())
                : null;
    }
}
