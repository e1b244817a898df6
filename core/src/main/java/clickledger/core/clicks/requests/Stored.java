package clickledger.core.clicks.requests;

import clickledger.core.io.Format;
import clickledger.core.io.Packed;
import clickledger.core.model.ItemStatus;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What became of stored attempts or verdicts.
 *
 * @param stampMs that of all items, if one shard stored them
 * @param statuses one {@link ItemStatus#code} for each item, in the request's order
 * @param itemStampsMs each item's, if the write was {@link WritePart cut again}. Only the node that asked sets them, so they are never sent.
 */
@Format("click.stored")
public record Stored(
        long stampMs, byte[] statuses, @JsonIgnore long @Nullable [] itemStampsMs) implements Packed {
    /** For the sender of an item that is {@link ItemStatus#EARLY}. */
    public static final String WHY_EARLY =
            "an event_time is over 5 min ahead of the cluster time, which is behind the machines' clocks;"
                    + " send it again, and have an operator run: clickledger clock";

    private static final String WHY_IN_DOUBT =
            "one try between the nodes got no answer and may be stored, though another was rejected; send it again";

    private static final String WHY_UNREAD =
            "its shard has yet to read the earlier attempts of this click_id; send it again within a minute";

    /** In place of a status. Only the node that asked sets it, so it is never sent. */
    private static final byte IN_DOUBT = -1;

    /** In place of a status: the attempt is not stored, since the search of its id has not ended. */
    public static final byte UNREAD = -2;

    /** In place of {@link ItemStatus#UNMATCHED}: the retraction is not stored, since the shard can't tell whether it has missed before. */
    public static final byte MAY_HAVE_MISSED = -3;

    public Stored(long stampMs, byte[] statuses) {
        this(stampMs, statuses, null);
    }

    Stored(Packed.In in) {
        this(in.fields().readSigned(), in.readBytes());
    }

    @Override
    public void pack(Packed.Out out) {
        out.fields().writeSigned(stampMs);
        out.writeBytes(statuses);
    }

    /** The stamp by which that item's shard judged it. */
    public long stampMs(int index) {
        return itemStampsMs == null ? stampMs : itemStampsMs[index];
    }

    /** An item in doubt or unread is {@link ItemStatus#EARLY}: it is too early to tell, and it must be sent again. */
    public ItemStatus status(int index) {
        return switch (statuses[index]) {
            case IN_DOUBT, UNREAD -> ItemStatus.EARLY;
            case MAY_HAVE_MISSED -> ItemStatus.UNMATCHED;
            default -> ItemStatus.of(statuses[index]);
        };
    }

    public boolean mayHaveMissed(int index) {
        return statuses[index] == MAY_HAVE_MISSED;
    }

    public boolean isUnread(int index) {
        return statuses[index] == UNREAD;
    }

    /** For the sender of that item, which is {@link ItemStatus#EARLY}. */
    public String whyEarly(int index) {
        return switch (statuses[index]) {
            case IN_DOUBT -> WHY_IN_DOUBT;
            case UNREAD -> WHY_UNREAD;
            default -> WHY_EARLY;
        };
    }

    /** The answer to a write of so many items, of which this answers those at the places. The rest get the code {@code others}. */
    public Stored among(int items, List<Integer> places, byte others) {
        byte[] all = new byte[items];
        Arrays.fill(all, others);
        for (int item = 0; item < places.size(); item++) {
            all[places.get(item)] = statuses[item];
        }
        return new Stored(stampMs, all);
    }

    /** Takes back the rejections that a try at another moment need not get. The others hold as long as their key does. */
    Stored withRejectionsInDoubt() {
        byte[] held = statuses.clone();
        for (int item = 0; item < held.length; item++) {
            switch (status(item)) {
                case TOO_OLD, IN_FUTURE, AMBIGUOUS, TOO_MANY_WAITING -> held[item] = IN_DOUBT;
                default -> {}
            }
        }
        return new Stored(stampMs, held, itemStampsMs);
    }
}
