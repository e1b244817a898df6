package clickledger.core.clicks.verdicts;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.clicks.verdicts.VerdictKey.State;
import clickledger.core.io.FormatException;
import clickledger.core.model.ItemStatus;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link VerdictHistory}: a zero, its stamp, then the clicks, the keys and the verdicts to tell, each
 * list after its length. Times are stored as ages and positions as steps, which are short.
 */
public final class HistoryCodec {
    private static final List<State> STATES = List.of(State.WITHDRAWN, State.WAITING, State.STANDING);
    private static final int STATE_MASK = 3;
    private static final int HAS_EVENT_TIME = 4;
    private static final int TAKES_ANY_CLICK = 8;

    private static final int STATUS_MASK = 15;
    private static final int TOOK_EFFECT_LATER = 16;
    private static final int WITHDRAWN = 32;
    private static final int WAITED_UNTOLD = 64;

    private HistoryCodec() {}

    public static byte[] encode(VerdictHistory history, long stampMs) {
        return new Writer(history, stampMs).write();
    }

    /** A history that has outlived the store's retention reads as empty, whether or not its file is gone yet. */
    static VerdictHistory decode(byte @Nullable [] stored, long nowMs) {
        if (stored == null) {
            return new VerdictHistory();
        }
        if (stored[0] != 0) {
            throw new FormatException("a verdict history of 0.2.0 was not translated");
        }
        ByteReader in = new ByteReader(stored, 1, stored.length);
        long stampMs = in.readSigned();
        if (nowMs - stampMs > VerdictStore.RETENTION_MS) {
            return new VerdictHistory();
        }
        return new Reader(in, stampMs).read();
    }

    public static Charge readCharge(ByteReader in, long stampMs) {
        return new Charge(in.readUnsigned(), in.readUnsigned(), stampMs - in.readSigned(), in.readUnsigned());
    }

    public static long readAge(ByteReader in, long stampMs) {
        long age = in.readUnsigned();
        return age == 0 ? VerdictKey.NEVER : 1 + stampMs - age;
    }

    private static final class Writer {
        private final ByteWriter out = new ByteWriter(96);
        private final VerdictHistory history;
        private final long stampMs;
        private final List<Charge> clicks;

        Writer(VerdictHistory history, long stampMs) {
            this.history = history;
            this.stampMs = stampMs;
            clicks = new ArrayList<>(history.standing.keySet());
            history.keys.values().forEach(key -> list(key.click));
            history.told.forEach(told -> list(told.click()));
        }

        private void list(@Nullable Charge click) {
            if (click != null && !clicks.contains(click)) {
                clicks.add(click);
            }
        }

        byte[] write() {
            out.writeByte(0);
            out.writeSigned(stampMs);
            writeAge(history.shedMs);
            out.writeUnsigned(clicks.size());
            for (Charge click : clicks) {
                out.writeUnsigned(click.advertiserId());
                out.writeUnsigned(click.adId());
                out.writeSigned(stampMs - click.eventTimeMs());
                out.writeUnsigned(click.costMicros());
                out.writeUnsigned(history.standing.getOrDefault(click, 0L));
            }
            out.writeUnsigned(history.keys.size());
            history.keys.forEach(this::writeKey);
            out.writeUnsigned(history.told.size());
            Moment previous = new Moment(0, stampMs);
            for (ToldVerdict told : history.told) {
                writeTold(told, previous);
                previous = told.stored();
            }
            return out.toArray();
        }

        private void writeKey(UUID id, VerdictKey key) {
            int at = out.extend(2 * Long.BYTES);
            ByteBuffer.wrap(out.array(), at, 2 * Long.BYTES)
                    .putLong(id.getMostSignificantBits())
                    .putLong(id.getLeastSignificantBits());
            out.writeByte(STATES.indexOf(key.state)
                    | (key.eventTimeMs == null ? 0 : HAS_EVENT_TIME)
                    | (key.takesAnyClick ? TAKES_ANY_CLICK : 0));
            writeAge(key.lastVoidMs);
            writeAge(key.lastRetractionMs);
            writeAge(key.voidMs);
            out.writeUnsigned(key.voidPosition);
            if (key.eventTimeMs != null) {
                out.writeSigned(stampMs - key.eventTimeMs);
            }
            out.writeUnsigned(Objects.requireNonNullElse(key.advertiserId, 0L));
            writeClick(key.click);
        }

        private void writeTold(ToldVerdict told, Moment previous) {
            Moment later = told.stored().equals(told.tookEffect()) ? null : told.tookEffect();
            out.writeByte(told.status().code()
                    | (later == null ? 0 : TOOK_EFFECT_LATER)
                    | (told.withdrawn() == null ? 0 : WITHDRAWN)
                    | (told.waitedUntold() ? WAITED_UNTOLD : 0));
            writeStep(previous, told.stored());
            writeClick(told.click());
            writeStep(told.stored(), later);
            writeStep(told.stored(), told.withdrawn());
        }

        private void writeStep(Moment from, @Nullable Moment to) {
            if (to != null) {
                out.writeUnsigned(to.position() - from.position());
                out.writeSigned(to.stampMs() - from.stampMs());
            }
        }

        private void writeClick(@Nullable Charge click) {
            out.writeUnsigned(click == null ? 0 : 1 + clicks.indexOf(click));
        }

        private void writeAge(long timeMs) {
            out.writeUnsigned(timeMs == VerdictKey.NEVER ? 0 : 1 + stampMs - timeMs);
        }
    }

    private static final class Reader {
        private final ByteReader in;
        private final long stampMs;
        private final List<Charge> clicks = new ArrayList<>();

        Reader(ByteReader in, long stampMs) {
            this.in = in;
            this.stampMs = stampMs;
        }

        VerdictHistory read() {
            VerdictHistory history = new VerdictHistory();
            history.shedMs = readAge(in, stampMs);
            for (long left = in.readUnsigned(); left > 0; left--) {
                clicks.add(readCharge(in, stampMs));
                long voids = in.readUnsigned();
                if (voids > 0) {
                    history.standing.put(clicks.getLast(), voids);
                }
            }
            for (long left = in.readUnsigned(); left > 0; left--) {
                ByteBuffer id = ByteBuffer.wrap(in.array(), in.position(), 2 * Long.BYTES);
                in.seek(id.limit());
                readKey(history.key(new UUID(id.getLong(), id.getLong())));
            }
            Moment previous = new Moment(0, stampMs);
            for (long left = in.readUnsigned(); left > 0; left--) {
                history.told.add(readTold(previous));
                previous = history.told.getLast().stored();
            }
            return history;
        }

        private void readKey(VerdictKey key) {
            int flags = in.readByte();
            key.state = STATES.get(flags & STATE_MASK);
            key.takesAnyClick = (flags & TAKES_ANY_CLICK) != 0;
            key.lastVoidMs = readAge(in, stampMs);
            key.lastRetractionMs = readAge(in, stampMs);
            key.voidMs = readAge(in, stampMs);
            key.voidPosition = in.readUnsigned();
            key.eventTimeMs = (flags & HAS_EVENT_TIME) == 0 ? null : stampMs - in.readSigned();
            long advertiserId = in.readUnsigned();
            key.advertiserId = advertiserId == 0 ? null : advertiserId;
            key.click = readClick();
        }

        private ToldVerdict readTold(Moment previous) {
            int flags = in.readByte();
            Moment stored = readStep(previous);
            Charge click = readClick();
            Moment tookEffect = (flags & TOOK_EFFECT_LATER) == 0 ? stored : readStep(stored);
            return new ToldVerdict(
                    stored,
                    ItemStatus.of(flags & STATUS_MASK),
                    click,
                    click == null ? null : tookEffect,
                    (flags & WITHDRAWN) == 0 ? null : readStep(stored),
                    (flags & WAITED_UNTOLD) != 0);
        }

        private Moment readStep(Moment from) {
            return new Moment(from.position() + in.readUnsigned(), from.stampMs() + in.readSigned());
        }

        private @Nullable Charge readClick() {
            int number = (int) in.readUnsigned();
            return number == 0 ? null : clicks.get(number - 1);
        }
    }
}
