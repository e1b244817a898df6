package clickledger.server.explain;

import clickledger.blocks.ClickIds;
import clickledger.core.clicks.verdicts.AnsweredVerdict;
import clickledger.core.clicks.verdicts.VoidStates;
import clickledger.core.explain.ClickStory;
import clickledger.core.explain.ReadStory;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.tokens.Role;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Problem;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Route;
import clickledger.server.ingest.WriteAnswer;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A click's story. */
public final class StoryRoutes {
    public static final Parameter CLICK_ID = Parameter.required("click_id", "The id, compared exactly.");
    public static final Parameter EVENT_TIME =
            Parameter.optional("event_time", "The click's event time, which finds it past the horizon.");

    private static final Pattern WELL_FORMED_ID = Pattern.compile("[ -~]{1," + ClickIds.MAX_LENGTH + "}");

    private final NodeServices node;

    /** {@code eventTime} names the click that the other figures are of. They are null if no attempt was counted. */
    record Story(
            String clickId,
            List<StoredAttempt> attempts,
            List<StoredVerdict> verdicts,
            @JsonProperty("void") boolean isVoid,
            @Nullable Instant eventTime,
            @Nullable Instant windowStart,
            @Nullable LocalDate billingPeriod,
            @Nullable Boolean late) {

        static Story of(String clickId, ClickStory story) {
            ClickStory.Click click = story.click();
            return new Story(
                    clickId,
                    story.attempts().stream().map(StoredAttempt::of).toList(),
                    story.verdicts().stream().map(StoredVerdict::of).toList(),
                    click != null && click.isVoid(),
                    click == null ? null : Instant.ofEpochMilli(click.attempt().eventTimeMs()),
                    click == null ? null : Instant.ofEpochMilli(click.windowStartMs()),
                    click == null ? null : LocalDate.ofEpochDay(click.billingPeriod()),
                    click == null ? null : click.late());
        }
    }

    /**
     * The verdicts on a click id. The two counts include voids that are not listed.
     *
     * @param unlistedVoids the event times of the clicks on which a void stands that is not in the list
     * @param listsRepeats false once the id has so many verdicts that repeats are left out
     */
    record VerdictList(
            String clickId,
            List<ListedVerdict> verdicts,
            List<Instant> unlistedVoids,
            long standingVoids,
            long waitingVoids,
            boolean listsRepeats) {
        static VerdictList of(String clickId, ClickStory read) {
            VoidStates voids = Objects.requireNonNull(read.voids());
            return new VerdictList(
                    clickId,
                    read.verdicts().stream()
                            .map(stored -> new ListedVerdict(StoredVerdict.of(stored), voids.stateOf(stored)))
                            .toList(),
                    Objects.requireNonNull(read.unlistedVoidsMs()).stream()
                            .map(Instant::ofEpochMilli)
                            .toList(),
                    voids.standing(),
                    voids.waitingVoids(read.verdicts()),
                    voids.tellsRepeats());
        }
    }

    /** Only a void has a {@code state}, and not one that repeats another or was rejected for its key or a tie. */
    record ListedVerdict(@JsonUnwrapped StoredVerdict verdict, VoidStates.@Nullable State state) {}

    /** An attempt, and what its click shard decided. */
    public record StoredAttempt(
            Instant receivedAt,
            ItemStatus status,
            String clickId,
            Id advertiserId,
            Id adId,
            Instant eventTime,
            long costMicros,
            @Nullable String source,
            @Nullable String backfill) {

        public static StoredAttempt of(ClickStory.StoredAttempt stored) {
            Attempt attempt = stored.attempt();
            return new StoredAttempt(
                    Instant.ofEpochMilli(stored.stampMs()),
                    stored.status(),
                    attempt.clickId(),
                    new Id(attempt.advertiserId()),
                    new Id(attempt.adId()),
                    Instant.ofEpochMilli(attempt.eventTimeMs()),
                    attempt.costMicros(),
                    attempt.source(),
                    attempt.backfill());
        }
    }

    /**
     * A verdict, and what its click shard decided when it was stored.
     *
     * @param clickEventTime of the click that a void took effect on, if any and if that is known
     */
    public record StoredVerdict(
            Instant receivedAt,
            String status,
            WriteAnswer.@Nullable Code code,
            String verdictId,
            String clickId,
            FraudVerdict.Action action,
            @Nullable String reason,
            @Nullable String publicReason,
            @Nullable Instant eventTime,
            @Nullable Id advertiserId,
            String author,
            @Nullable Instant clickEventTime) {

        public static StoredVerdict of(AnsweredVerdict stored) {
            FraudVerdict verdict = stored.verdict();
            ItemResult answer = stored.status() == ItemStatus.ACCEPTED
                    ? null
                    : ItemResult.stored(0, stored.status(), verdict, stored.stampMs());
            return new StoredVerdict(
                    Instant.ofEpochMilli(stored.stampMs()),
                    answer == null ? "accepted" : answer.status().name().toLowerCase(Locale.ROOT),
                    answer == null ? null : answer.code(),
                    verdict.verdictId(),
                    verdict.clickId(),
                    verdict.action(),
                    verdict.reason(),
                    verdict.publicReason(),
                    verdict.eventTimeMs() == null ? null : Instant.ofEpochMilli(verdict.eventTimeMs()),
                    verdict.advertiserId() == null ? null : new Id(verdict.advertiserId()),
                    verdict.author(),
                    stored.clickEventTimeMs() == null ? null : Instant.ofEpochMilli(stored.clickEventTimeMs()));
        }
    }

    public StoryRoutes(NodeServices node) {
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/clicks", "Every attempt and verdict with one click id")
                        .allow(Role.FRAUD, Role.FINANCE)
                        .query(CLICK_ID, EVENT_TIME)
                        .costly()
                        .json(Story.class, this::story),
                Route.get("/v1/verdicts", "The verdicts with one click id, however old its clicks are")
                        .allow(Role.FRAUD, Role.FINANCE)
                        .query(CLICK_ID)
                        .costly()
                        .json(VerdictList.class, this::verdicts));
    }

    public static String clickId(Call call) {
        return wellFormed(call.text(CLICK_ID.name()));
    }

    static String wellFormed(@Nullable String clickId) {
        if (clickId == null || !WELL_FORMED_ID.matcher(clickId).matches()) {
            throw Problem.invalid("click_id must be 1 to " + ClickIds.MAX_LENGTH + " printable ASCII characters");
        }
        return clickId;
    }

    private CompletableFuture<VerdictList> verdicts(Call call) {
        String clickId = clickId(call);
        return node.forCall(call)
                .askOwner(clickId, new ReadStory(clickId, null, true, true))
                .thenApplyAsync(read -> VerdictList.of(clickId, read), RenderPool.EXECUTOR);
    }

    private CompletableFuture<Story> story(Call call) {
        String clickId = clickId(call);
        return node.forCall(call)
                .askOwner(clickId, new ReadStory(clickId, call.optionalTimeMs("event_time")))
                .thenApplyAsync(story -> Story.of(clickId, story), RenderPool.EXECUTOR);
    }
}
