package clickledger.core.clicks.verdicts;

import static clickledger.core.clicks.verdicts.HistoryCodec.readAge;
import static clickledger.core.clicks.verdicts.HistoryCodec.writeAgeOf;
import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.clicks.verdicts.Version1History.Told;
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
 * The stored form of a {@link Version1History}: its stamp, then the void clicks, the keys and the verdicts to tell,
 * each list after its length. Times are stored as ages, which are short.
 */
final class Version1Codec {
    private static final int RETRACTION = 1;
    private static final int HAS_REASON = 2;
    private static final int HAS_EVENT_TIME = 4;
    private static final int STATUS_SHIFT = 3;
    private static final int STATUS_MASK = 7;
    private static final int HAS_FOUND = 1 << 6;

    /** A key's void is in one of these states, or else keeps void the click whose number is added to the last. */
    private static final int IDLE = 0;

    private static final int WAITING = 1;
    private static final int FIRST_TARGET = 2;

    private Version1Codec() {}

    static byte[] encode(Version1History history, long stampMs) {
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
            writeAgeOf(out, key.lastVoidMs, stampMs);
            writeAgeOf(out, key.lastRetractionMs, stampMs);
            writeAgeOf(out, key.voidMs, stampMs);
            int idle = key.waiting ? WAITING : IDLE;
            out.writeUnsigned(key.target == null ? idle : FIRST_TARGET + clicks.indexOf(key.target));
        });
        out.writeUnsigned(history.told.size());
        for (Told told : history.told) {
            out.writeUnsigned(keyNumbers.getOrDefault(told.verdict().verdictId(), 0));
            writeTold(out, told, stampMs);
        }
        return out.toArray();
    }

    static @Nullable Version1History decode(String clickId, byte[] stored, long nowMs) {
        Version1History history = new Version1History();
        ByteReader in = new ByteReader(stored);
        long stampMs = in.readSigned();
        if (nowMs - stampMs > VerdictStore.RETENTION_MS) {
            return null;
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
            Version1History.Key key = new Version1History.Key();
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

    private static void writeTold(ByteWriter out, Told told, long stampMs) {
        Verdict verdict = told.verdict();
        String reason = verdict.reason();
        Long eventTimeMs = verdict.eventTimeMs();
        out.writeByte((verdict.action() == Verdict.Action.RETRACT ? RETRACTION : 0)
                | (reason == null ? 0 : HAS_REASON)
                | (eventTimeMs == null ? 0 : HAS_EVENT_TIME)
                | (told.foundMs() == null ? 0 : HAS_FOUND)
                | told.status().code() << STATUS_SHIFT);
        if (reason != null) {
            writeText(out, reason);
        }
        if (eventTimeMs != null) {
            out.writeSigned(stampMs - eventTimeMs);
        }
        writeText(out, verdict.author());
        writeAgeOf(out, told.stampMs(), stampMs);
        out.writeUnsigned(told.position());
        if (told.foundMs() != null) {
            out.writeSigned(stampMs - told.foundMs());
        }
    }

    private static Told readTold(ByteReader in, String verdictId, String clickId, long stampMs) {
        int flags = in.readByte();
        Verdict.Action action = (flags & RETRACTION) == 0 ? Verdict.Action.VOID : Verdict.Action.RETRACT;
        String reason = (flags & HAS_REASON) == 0 ? null : readText(in);
        Long eventTimeMs = (flags & HAS_EVENT_TIME) == 0 ? null : stampMs - in.readSigned();
        Verdict verdict = new Verdict(verdictId, clickId, action, reason, eventTimeMs, readText(in), null, null, 1);
        return new Told(
                verdict,
                readAge(in, stampMs),
                in.readUnsigned(),
                ItemStatus.of(flags >> STATUS_SHIFT & STATUS_MASK),
                (flags & HAS_FOUND) == 0 ? null : stampMs - in.readSigned());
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
