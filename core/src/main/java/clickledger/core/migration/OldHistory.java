package clickledger.core.migration;

import static clickledger.core.clicks.verdicts.HistoryCodec.readAge;
import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.ByteReader;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.HistoryCodec;
import clickledger.core.clicks.verdicts.Moment;
import clickledger.core.clicks.verdicts.ToldVerdict;
import clickledger.core.clicks.verdicts.VerdictHistory;
import clickledger.core.clicks.verdicts.VerdictKey;
import clickledger.core.clicks.verdicts.VerdictKey.State;
import clickledger.core.model.ItemStatus;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads a history as release 0.2.0 stored it: after its stamp, the void clicks, the keys and the first verdicts with their
 * text. Runs are immutable and last two months, so each history is translated when it is read, and none ahead of that.
 */
final class OldHistory {
    private static final int RETRACTION = 1;
    private static final int HAS_REASON = 2;
    private static final int HAS_EVENT_TIME = 4;
    private static final int STATUS_SHIFT = 3;
    private static final int STATUS_MASK = 7;
    private static final int HAS_FOUND = 1 << 6;

    /** A key's void is in one of these states, or else keeps void the click whose number is added to the last. */
    private static final int WAITING = 1;

    private static final int FIRST_TARGET = 2;

    private final ByteReader in;
    private final long stampMs;
    private final VerdictHistory history = new VerdictHistory();
    private final List<Charge> clicks = new ArrayList<>();
    private final List<VerdictKey> keys = new ArrayList<>();

    private OldHistory(byte[] old) {
        in = new ByteReader(old);
        stampMs = in.readSigned();
    }

    /** An old one starts with its stamp, which is never zero. */
    static byte[] translate(byte[] stored) {
        return stored[0] == 0 ? stored : new OldHistory(stored).read();
    }

    private byte[] read() {
        for (long left = in.readUnsigned(); left > 0; left--) {
            clicks.add(HistoryCodec.readCharge(in, stampMs));
            history.standing.put(clicks.getLast(), in.readUnsigned());
        }
        for (long left = in.readUnsigned(); left > 0; left--) {
            readKey();
        }
        long told = in.readUnsigned();
        int[] latestVoids = new int[keys.size()];
        for (int place = 0; place < told; place++) {
            readTold(latestVoids);
        }
        return HistoryCodec.encode(history, stampMs);
    }

    private void readKey() {
        VerdictKey key = history.key(VerdictKey.idOf(readText()));
        key.lastVoidMs = readAge(in, stampMs);
        key.lastRetractionMs = readAge(in, stampMs);
        key.voidMs = readAge(in, stampMs);
        key.takesAnyClick = true;
        int state = (int) in.readUnsigned();
        key.state = state == WAITING ? State.WAITING : state < FIRST_TARGET ? State.WITHDRAWN : State.STANDING;
        key.click = state < FIRST_TARGET ? null : clicks.get(state - FIRST_TARGET);
        keys.add(key);
    }

    /** {@code latestVoids} has for each key the place of its latest void that was no duplicate. */
    private void readTold(int[] latestVoids) {
        int number = (int) in.readUnsigned();
        int flags = in.readByte();
        if ((flags & HAS_REASON) != 0) {
            readText();
        }
        Long eventTimeMs = (flags & HAS_EVENT_TIME) == 0 ? null : stampMs - in.readSigned();
        readText();
        long storedMs = readAge(in, stampMs);
        Moment stored = new Moment(in.readUnsigned(), storedMs);
        Charge click = (flags & HAS_FOUND) == 0 ? null : chargeAt(stampMs - in.readSigned());
        ItemStatus status = ItemStatus.of(flags >> STATUS_SHIFT & STATUS_MASK);
        boolean isFreshVoid = (flags & RETRACTION) == 0 && status != ItemStatus.DUPLICATE;
        if (isFreshVoid) {
            latestVoids[number] = history.told.size();
            keys.get(number).voidPosition = stored.position();
            keys.get(number).eventTimeMs = eventTimeMs;
        } else if (status == ItemStatus.ACCEPTED) {
            history.told.set(
                    latestVoids[number], history.told.get(latestVoids[number]).withdrawnAt(stored));
        }
        boolean waited = isFreshVoid && status == ItemStatus.PENDING;
        history.told.add(new ToldVerdict(stored, status, click, click == null ? null : stored, null, waited));
    }

    /** Of a click that is no longer void, only the event time was kept. No advertiser has the id 0. */
    private Charge chargeAt(long eventTimeMs) {
        return clicks.stream()
                .filter(click -> click.eventTimeMs() == eventTimeMs)
                .findAny()
                .orElse(new Charge(0, 0, eventTimeMs, 0));
    }

    private String readText() {
        int length = (int) in.readUnsigned();
        in.seek(in.position() + length);
        return new String(in.array(), in.position() - length, length, UTF_8);
    }
}
