package clickledger.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.AttemptPacker;
import clickledger.blocks.ClickIds;
import clickledger.core.io.Since;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One well-formed delivery of a click. Hot paths use {@link AttemptRows} instead. */
public record Attempt(
        String clickId,
        long advertiserId,
        long adId,
        long eventTimeMs,
        long costMicros,
        @Nullable String source,
        @Since(3) @Nullable String backfill) {
    /** An ordinary one. */
    public Attempt(
            String clickId, long advertiserId, long adId, long eventTimeMs, long costMicros, @Nullable String source) {
        this(clickId, advertiserId, adId, eventTimeMs, costMicros, source, null);
    }

    /** The same, as a row of the backfill with this name. */
    public Attempt backfilledAs(String name) {
        return new Attempt(clickId, advertiserId, adId, eventTimeMs, costMicros, source, name);
    }

    public void addTo(AttemptPacker packer) {
        byte[] id = ClickIds.pack(clickId);
        byte[] utf8 = source == null ? new byte[0] : source.getBytes(UTF_8);
        byte[] texts = Arrays.copyOf(id, id.length + utf8.length);
        System.arraycopy(utf8, 0, texts, id.length, utf8.length);
        int sourceLength = source == null ? AttemptRows.NO_SOURCE : utf8.length;
        packer.setBackfill(backfill);
        packer.add(texts, 0, advertiserId, adId, eventTimeMs, costMicros, id.length, sourceLength);
    }

    /** Whether it is a duplicate of a valid attempt with its id that was stamped so long before it. */
    public boolean repeats(Attempt earlier, long laterByMs) {
        boolean isNear = ClickRules.areNear(eventTimeMs, earlier.eventTimeMs);
        return backfill != null ? isNear : laterByMs <= ClickRules.HORIZON_MS && (earlier.backfill == null || isNear);
    }

    public ItemStatus validityAt(long stampMs) {
        return ClickRules.validity(eventTimeMs, backfill != null, stampMs);
    }
}
