package clickledger.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import clickledger.core.io.ByteReader;
import clickledger.core.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The packed form of a verdict: a byte of flags; verdict id, click id, reason and author, each as its length plus one
 * (0 for none) and its UTF-8; then any event time. It spares the garbage collector nine objects a verdict.
 */
public final class VerdictRows {
    private static final int RETRACTS = 1;
    private static final int HAS_EVENT_TIME = 2;

    private VerdictRows() {}

    public static void append(ByteWriter rows, Verdict verdict) {
        Long eventTimeMs = verdict.eventTimeMs();
        int action = verdict.action() == Verdict.Action.RETRACT ? RETRACTS : 0;
        rows.writeByte(action | (eventTimeMs == null ? 0 : HAS_EVENT_TIME));
        writeText(rows, verdict.verdictId());
        writeText(rows, verdict.clickId());
        writeText(rows, verdict.reason());
        writeText(rows, verdict.author());
        if (eventTimeMs != null) {
            rows.writeSigned(eventTimeMs);
        }
    }

    public static Verdict read(ByteReader rows) {
        int flags = rows.readByte();
        String verdictId = requireNonNull(readText(rows));
        String clickId = requireNonNull(readText(rows));
        String reason = readText(rows);
        String author = requireNonNull(readText(rows));
        Long eventTimeMs = (flags & HAS_EVENT_TIME) == 0 ? null : rows.readSigned();
        Verdict.Action action = (flags & RETRACTS) == 0 ? Verdict.Action.VOID : Verdict.Action.RETRACT;
        return new Verdict(verdictId, clickId, action, reason, eventTimeMs, author);
    }

    private static void writeText(ByteWriter rows, @Nullable String text) {
        byte[] utf8 = text == null ? new byte[0] : text.getBytes(UTF_8);
        rows.writeUnsigned(text == null ? 0 : utf8.length + 1);
        rows.write(utf8, 0, utf8.length);
    }

    private static @Nullable String readText(ByteReader rows) {
        int length = (int) rows.readUnsigned() - 1;
        if (length < 0) {
            return null;
        }
        rows.seek(rows.position() + length);
        return new String(rows.array(), rows.position() - length, length, UTF_8);
    }
}
