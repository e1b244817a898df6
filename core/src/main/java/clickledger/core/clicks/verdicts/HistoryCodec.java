package clickledger.core.clicks.verdicts;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.ByteReader;
import clickledger.core.io.ByteWriter;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link VerdictHistory}: its stamp, then the void clicks, the keys and the verdicts to tell,
 * each list after its length. Times are stored as ages, which are short. The file that holds it has the version.
 */
final class HistoryCodec {
    private static final int RETRACTION = 1;
    private static final int HAS_REASON = 2;
    private static final int HAS_EVENT_TIME = 4;
    private static final int STATUS_SHIFT = 3;
    private static final int STATUS_MASK = 7;
    private static final int HAS_FOUND = 1 << 6;
    private static final int HAS_PUBLIC_REASON = 1 << 7;

    /** A key's void is in one of these states, or else keeps void the click whose number is added to the last. */
    private static final int IDLE = 0;

    private static final int WAITING = 1;
    private static final int FIRST_TARGET = 2;

    private HistoryCodec() {}

    static byte[] encode(VerdictHistory history, long stampMs) {
        ByteWriter out = new ByteWriter(128);
        out.writeSigned(stampMs);
        out.writeUnsigned(history.standing.size());
        history.standing.forEach((click, voids) -> {
            out.writeUnsigned(click.advertiserId());
            out.writeUnsigned(click.adId());
            out.writeSigned(stampMs - click.eventTimeMs());
            out.writeUnsigned(click.costMicros());
            out.writeUnsigned(voids);
        });
        List<Charge> clicks = List.copyOf(history.standing.keySet());
        Map<String, Integer> keyNumbers = new HashMap<>();
        out.writeUnsigned(history.keys.size());
        history.keys.forEach((verdictId, key) -> {
            keyNumbers.put(verdictId, keyNumbers.size());
            writeText(out, verdictId);
            writeAge(out, key.lastVoidMs, stampMs);
            writeAge(out, key.lastRetractionMs, stampMs);
            writeAge(out, key.voidMs, stampMs);
            int idle = key.waiting ? WAITING : IDLE;
            out.writeUnsigned(key.target == null ? idle : FIRST_TARGET + clicks.indexOf(key.target));
        });
        out.writeUnsigned(history.told.size());
        for (AnsweredVerdict told : history.told) {
            out.writeUnsigned(keyNumbers.getOrDefault(told.verdict().verdictId(), 0));
            writeTold(out, told, stampMs);
        }
        return out.toArray();
    }

    /** A history that has outlived the store's retention reads as empty, whether or not its file is gone yet. */
    static VerdictHistory decode(String clickId, byte @Nullable [] stored, long nowMs) {
        VerdictHistory history = new VerdictHistory();
        if (stored == null) {
            return history;
        }
        ByteReader in = new ByteReader(stored);
        long stampMs = in.readSigned();
        if (nowMs - stampMs > VerdictStore.RETENTION_MS) {
            return history;
        }
        for (long left = in.readUnsigned(); left > 0; left--) {
            Charge click =
                    new Charge(in.readUnsigned(), in.readUnsigned(), stampMs - in.readSigned(), in.readUnsigned());
            history.standing.put(click, in.readUnsigned());
        }
        List<Charge> clicks = List.copyOf(history.standing.keySet());
        List<String> verdictIds = new ArrayList<>();
        for (long left = in.readUnsigned(); left > 0; left--) {
            verdictIds.add(readText(in));
            VerdictHistory.Key key = new VerdictHistory.Key();
            key.lastVoidMs = readAge(in, stampMs);
            key.lastRetractionMs = readAge(in, stampMs);
            key.voidMs = readAge(in, stampMs);
            int state = (int) in.readUnsigned();
            key.waiting = state == WAITING;
            key.target = state < FIRST_TARGET ? null : clicks.get(state - FIRST_TARGET);
            history.keys.put(verdictIds.getLast(), key);
        }
        for (long left = in.readUnsigned(); left > 0; left--) {
            history.told.add(readTold(in, verdictIds.get((int) in.readUnsigned()), clickId, stampMs));
        }
        return history;
    }

    private static void writeTold(ByteWriter out, AnsweredVerdict told, long stampMs) {
        Verdict verdict = told.verdict();
        String reason = verdict.reason();
        String publicReason = verdict.publicReason();
        Long eventTimeMs = verdict.eventTimeMs();
        out.writeByte((verdict.action() == Verdict.Action.RETRACT ? RETRACTION : 0)
                | (reason == null ? 0 : HAS_REASON)
                | (eventTimeMs == null ? 0 : HAS_EVENT_TIME)
                | (told.foundMs() == null ? 0 : HAS_FOUND)
                | (publicReason == null ? 0 : HAS_PUBLIC_REASON)
                | told.status().code() << STATUS_SHIFT);
        if (reason != null) {
            writeText(out, reason);
        }
        if (eventTimeMs != null) {
            out.writeSigned(stampMs - eventTimeMs);
        }
        if (publicReason != null) {
            writeText(out, publicReason);
        }
        writeText(out, verdict.author());
        writeAge(out, told.stampMs(), stampMs);
        out.writeUnsigned(told.position());
        if (told.foundMs() != null) {
            out.writeSigned(stampMs - told.foundMs());
        }
    }

    private static AnsweredVerdict readTold(ByteReader in, String verdictId, String clickId, long stampMs) {
        int flags = in.readByte();
        Verdict.Action action = (flags & RETRACTION) == 0 ? Verdict.Action.VOID : Verdict.Action.RETRACT;
        String reason = (flags & HAS_REASON) == 0 ? null : readText(in);
        Long eventTimeMs = (flags & HAS_EVENT_TIME) == 0 ? null : stampMs - in.readSigned();
        String publicReason = (flags & HAS_PUBLIC_REASON) == 0 ? null : readText(in);
        Verdict verdict =
                new Verdict(verdictId, clickId, action, reason, eventTimeMs, readText(in), null, publicReason, 1);
        return new AnsweredVerdict(
                verdict,
                readAge(in, stampMs),
                in.readUnsigned(),
                ItemStatus.of(flags >> STATUS_SHIFT & STATUS_MASK),
                (flags & HAS_FOUND) == 0 ? null : stampMs - in.readSigned());
    }

    private static void writeAge(ByteWriter out, long timeMs, long stampMs) {
        out.writeUnsigned(timeMs == VerdictHistory.NEVER ? 0 : 1 + stampMs - timeMs);
    }

    private static long readAge(ByteReader in, long stampMs) {
        long age = in.readUnsigned();
        return age == 0 ? VerdictHistory.NEVER : 1 + stampMs - age;
    }

    private static void writeText(ByteWriter out, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        out.writeUnsigned(bytes.length);
        out.write(bytes, 0, bytes.length);
    }

    private static String readText(ByteReader in) {
        int length = (int) in.readUnsigned();
        in.seek(in.position() + length);
        return new String(in.array(), in.position() - length, length, UTF_8);
    }
}
