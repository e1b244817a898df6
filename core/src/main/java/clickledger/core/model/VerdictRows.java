package clickledger.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The packed form of a verdict: a byte of flags; verdict id, click id, reason and author, each as its length plus one
 * (0 for none) and its UTF-8; then any event time, advertiser and public reason. The flags' upper half is the rules'
 * version less one. It spares the garbage collector nine objects a verdict.
 */
public final class VerdictRows {
    private static final int RETRACTS = 1;
    private static final int HAS_EVENT_TIME = 2;
    private static final int HAS_ADVERTISER = 4;
    private static final int HAS_PUBLIC_REASON = 8;
    private static final int VERSION_SHIFT = 4;

    private VerdictRows() {}

    public static void append(ByteWriter rows, FraudVerdict verdict) {
        Long eventTimeMs = verdict.eventTimeMs();
        int action = verdict.action() == FraudVerdict.Action.RETRACT ? RETRACTS : 0;
        Long advertiserId = verdict.advertiserId();
        rows.writeByte(action
                | (eventTimeMs == null ? 0 : HAS_EVENT_TIME)
                | (advertiserId == null ? 0 : HAS_ADVERTISER)
                | (verdict.publicReason() == null ? 0 : HAS_PUBLIC_REASON)
                | (verdict.rulesVersion() - 1) << VERSION_SHIFT);
        writeText(rows, verdict.verdictId());
        writeText(rows, verdict.clickId());
        writeText(rows, verdict.reason());
        writeText(rows, verdict.author());
        if (eventTimeMs != null) {
            rows.writeSigned(eventTimeMs);
        }
        if (advertiserId != null) {
            rows.writeUnsigned(advertiserId);
        }
        if (verdict.publicReason() != null) {
            writeText(rows, verdict.publicReason());
        }
    }

    public static FraudVerdict read(ByteReader rows) {
        int flags = rows.readByte();
        String verdictId = requireNonNull(readText(rows));
        String clickId = requireNonNull(readText(rows));
        String reason = readText(rows);
        String author = requireNonNull(readText(rows));
        Long eventTimeMs = (flags & HAS_EVENT_TIME) == 0 ? null : rows.readSigned();
        FraudVerdict.Action action = (flags & RETRACTS) == 0 ? FraudVerdict.Action.VOID : FraudVerdict.Action.RETRACT;
        Long advertiserId = (flags & HAS_ADVERTISER) == 0 ? null : rows.readUnsigned();
        String publicReason = (flags & HAS_PUBLIC_REASON) == 0 ? null : readText(rows);
        int rulesVersion = 1 + (flags >> VERSION_SHIFT);
        return new FraudVerdict(
                verdictId, clickId, action, reason, eventTimeMs, author, advertiserId, publicReason, rulesVersion);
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
