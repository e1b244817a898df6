package clickledger.core.clicks.verdicts;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.Sha256;
import clickledger.core.model.ClickRules;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What is known of one verdict id on one click id. */
public final class VerdictKey {
    /** The stamp of something that never happened. */
    static final long NEVER = Long.MIN_VALUE / 2;

    /** Making a digest costs twice as much as hashing an id with it. */
    private static final ThreadLocal<MessageDigest> DIGESTS = ThreadLocal.withInitial(Sha256::newDigest);

    public enum State {
        /** It was retracted, or there is no void. */
        WITHDRAWN,
        /** It has found no click, whether or not it may still take one. */
        WAITING,
        STANDING
    }

    public long lastVoidMs = NEVER;
    public long lastRetractionMs = NEVER;

    /** The stamp of the latest void that was no duplicate. The fields below describe that void. */
    public long voidMs = NEVER;

    public long voidPosition;

    public @Nullable Long eventTimeMs;

    @Nullable
    Long advertiserId;

    /** As a void of version 1 does while it waits. */
    public boolean takesAnyClick;

    public State state = State.WITHDRAWN;

    /** The click that it keeps void. While it waits, the one that a duplicate would repeat, if it may name that. */
    public @Nullable Charge click;

    /** 128 bits of its hash stand for a verdict id, which may have 512 bytes. */
    public static UUID idOf(String verdictId) {
        ByteBuffer hash = ByteBuffer.wrap(DIGESTS.get().digest(verdictId.getBytes(UTF_8)));
        return new UUID(hash.getLong(), hash.getLong());
    }

    boolean isWaitingAt(long stampMs) {
        return state == State.WAITING && stampMs - voidMs <= ClickRules.VOID_WAIT_MS;
    }

    /** Whether a valid attempt ends its wait, if it can name that attempt's click. A void of version 1 waits only for a new click. */
    boolean waitsFor(long attemptTimeMs, boolean backfilled, long stampMs) {
        boolean waits = backfilled
                ? state == State.WAITING && attemptTimeMs - voidMs <= ClickRules.HORIZON_MS
                : isWaitingAt(stampMs);
        return waits && !takesAnyClick && (eventTimeMs == null || ClickRules.areNear(eventTimeMs, attemptTimeMs));
    }

    boolean mayStillTakeAClick(long stampMs) {
        return takesAnyClick ? isWaitingAt(stampMs) : waitsForBackfillAt(stampMs);
    }

    boolean waitsForBackfillAt(long stampMs) {
        return state == State.WAITING
                && !takesAnyClick
                && ClickRules.mayBeBackfilled(eventTimeMs == null ? voidMs : Math.min(voidMs, eventTimeMs), stampMs);
    }

    boolean holdsVoidAt(long stampMs) {
        return stampMs - lastVoidMs <= ClickRules.KEY_MEMORY_MS;
    }

    boolean holdsRetractionAt(long stampMs) {
        return stampMs - lastRetractionMs <= ClickRules.KEY_MEMORY_MS;
    }

    boolean isRetractableAt(long stampMs) {
        return stampMs - voidMs <= ClickRules.VERDICT_REACH_MS;
    }

    /** Whether later rows would meet the same in both. */
    boolean actsLike(@Nullable VerdictKey other, long stampMs) {
        return other != null && effectsAt(stampMs).equals(other.effectsAt(stampMs));
    }

    private List<@Nullable Object> effectsAt(long stampMs) {
        List<@Nullable Object> effects =
                new ArrayList<>(List.of(holdsRetractionAt(stampMs) ? lastRetractionMs : NEVER));
        if (holdsVoidAt(stampMs)) {
            effects.addAll(Arrays.asList(lastVoidMs, voidMs, voidPosition, eventTimeMs, advertiserId, state));
            effects.add(state == State.STANDING || isWaitingAt(stampMs) ? click : null);
        }
        return effects;
    }
}
