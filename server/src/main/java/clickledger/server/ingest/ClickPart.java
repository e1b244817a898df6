package clickledger.server.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import clickledger.blocks.AttemptPacker;
import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A request's attempts for one shard. */
final class ClickPart extends Part {
    /** What the numbers of a usual row count for, as in {@link AttemptRows#plainBytes}. */
    private static final int NUMBER_BYTES = 16;

    /** A packer's buffers stay as large as its largest message. */
    private static final int MAX_KEPT_BYTES = 512 << 10;

    /** Not one for each thread, since any of dozens may end a round, and a packer keeps the buffer of its largest message. */
    private static final AtomicReference<@Nullable AttemptPacker> IDLE_PACKER = new AtomicReference<>();

    /** Null once the part is packed, so that rows under way are held only once. */
    private @Nullable ParsedClicks clicks;

    private @Nullable StoreAttempts message;
    private int bytes;

    ClickPart(ParsedClicks clicks, int expectedItems) {
        super(expectedItems);
        this.clicks = clicks;
    }

    /** All of a request, in its sender's blocks. */
    ClickPart(StoreAttempts checked) {
        super(checked.count());
        for (int index = 0; index < checked.count(); index++) {
            addIndex(index);
        }
        message = checked;
        bytes = new AttemptRows(checked.rows()).plainBytes();
    }

    static StoreAttempts join(List<ClickPart> parts) {
        if (parts.size() == 1 && parts.getFirst().clicks == null) {
            return parts.getFirst().message();
        }
        // A packer that fails halfway must not give its rows to the next message.
        AttemptPacker packer = requireNonNullElseGet(IDLE_PACKER.getAndSet(null), AttemptPacker::new);
        EntryDigest digest = EntryDigest.NONE;
        int count = 0;
        for (ClickPart part : parts) {
            digest = digest.followedBy(part.packInto(packer), count);
            count += part.items();
        }
        StoreAttempts message = new StoreAttempts(packer.finish(), count, digest);
        IDLE_PACKER.set(message.rows().length <= MAX_KEPT_BYTES ? packer : null);
        for (ClickPart part : parts) {
            part.clicks = null;
            part.message = message;
        }
        return message;
    }

    private EntryDigest packInto(AttemptPacker packer) {
        if (clicks != null) {
            return clicks.packInto(packer, this);
        }
        packer.addBlocks(message().rows());
        return message().digest();
    }

    /** Packs it by itself, as rows of a backfill. */
    List<Attempt> backfilledAs(String name) {
        List<Attempt> attempts = new ArrayList<>();
        for (AttemptRows row = new AttemptRows(join(List.of(this)).rows()); row.next(); ) {
            attempts.add(row.toAttempt().backfilledAs(name));
        }
        message = new StoreAttempts(AttemptRows.pack(attempts), attempts.size());
        return attempts;
    }

    StoreAttempts message() {
        return requireNonNull(message);
    }

    /** Takes the click that has that index among the request's. */
    void add(int index, int textBytes) {
        addIndex(index);
        bytes += NUMBER_BYTES + textBytes;
    }

    @Override
    int bytes() {
        return bytes;
    }

    @Override
    void explain(Stored stored, int first, List<ItemResult> results) {
        AttemptRows row = null;
        int rowsRead = 0;
        for (int item = 0; item < items(); item++) {
            ItemStatus status = stored.status(first + item);
            if (status == ItemStatus.TOO_OLD || status == ItemStatus.IN_FUTURE) {
                row = row == null ? new AttemptRows(requireNonNull(message).rows()) : row;
                while (rowsRead < first + item) {
                    rowsRead += row.nextRun(first + item - rowsRead);
                }
                rowsRead += row.nextRun(1);
                results.add(ItemResult.untimely(
                        indexOf(item),
                        status,
                        row.eventTimeMs(),
                        row.backfill() != null,
                        stored.stampMs(first + item)));
            } else if (status == ItemStatus.EARLY) {
                // An earlier try, whose answer was lost, may have stored it.
                results.add(ItemResult.retry(
                        indexOf(item), new Refusal(Refusal.Code.UNKNOWN, stored.whyEarly(first + item))));
            } else if (status != ItemStatus.ACCEPTED) {
                results.add(ItemResult.stored(indexOf(item), status));
            }
        }
    }
}
