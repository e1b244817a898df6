package clickledger.core.clicks.archive;

import static clickledger.blocks.Digests.code;
import static clickledger.blocks.Digests.ofValue;
import static clickledger.blocks.Digests.weight;

import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What this replica's log says that the unlisted segments must hold. It is summed from the entries themselves, and
 * shares nothing with the rows from which files are written. On the loop only.
 */
public final class LogDigests {
    private static final long STAMP = code("stamp_ms");
    private static final long VERDICT_ID = code("verdict_id");
    private static final long CLICK_ID = code("click_id");
    private static final long ACTION = code("action");
    private static final long REASON = code("reason");
    private static final long EVENT_TIME = code("event_time_ms");
    private static final long AUTHOR = code("author");
    private static final long ADVERTISER = code("advertiser_id");
    private static final long PUBLIC_REASON = code("public_reason");
    private static final long RULES_VERSION = code("rules_version");

    private static final long VOID = code("void");
    private static final long RETRACT = code("retract");

    private final NavigableMap<Long, RowsDigest> rolled = new TreeMap<>();
    private final Set<Long> doubted;
    private long openSegment;
    private long attempts;
    private long verdicts;

    /** @param doubted the segments for which it doesn't take the leader's word, since an earlier try to list them failed */
    public LogDigests(long openSegment, Set<Long> doubted) {
        this.openSegment = openSegment;
        this.doubted = doubted;
    }

    /** Adds the attempts of one entry, which carries {@code logged} as their digest. */
    public void addAttempts(EntryDigest logged, Supplier<AttemptRows> rows, long position, int count, long stampMs) {
        EntryDigest entry = doubts(openSegment) ? EntryDigest.of(rows.get()) : logged;
        long sumOfWeights = count * (2 * position + count);
        attempts += entry.sum() * weight(position) + 2 * entry.indexedSum() + ofValue(STAMP, stampMs) * sumOfWeights;
    }

    public void addVerdict(FraudVerdict verdict, long position, long stampMs) {
        long row = ofValue(STAMP, stampMs)
                + ofText(VERDICT_ID, verdict.verdictId())
                + ofText(CLICK_ID, verdict.clickId())
                + ofValue(ACTION, verdict.action() == FraudVerdict.Action.VOID ? VOID : RETRACT)
                + ofText(REASON, verdict.reason())
                + ofNumber(EVENT_TIME, verdict.eventTimeMs())
                + ofText(AUTHOR, verdict.author())
                + ofNumber(ADVERTISER, verdict.advertiserId())
                + ofText(PUBLIC_REASON, verdict.publicReason())
                + ofValue(RULES_VERSION, verdict.rulesVersion());
        verdicts += row * weight(position);
    }

    void roll() {
        rolled.put(openSegment++, new RowsDigest(attempts, verdicts));
        attempts = 0;
        verdicts = 0;
    }

    /** Of a segment that is rolled and not listed. */
    RowsDigest of(long segment) {
        return Objects.requireNonNull(rolled.get(segment));
    }

    boolean doubts(long segment) {
        return doubted.contains(segment);
    }

    void forgetBefore(long segment) {
        rolled.headMap(segment).clear();
    }

    private static long ofText(long column, @Nullable String text) {
        return text == null ? 0 : ofValue(column, code(text));
    }

    private static long ofNumber(long column, @Nullable Long number) {
        return number == null ? 0 : ofValue(column, number);
    }
}
