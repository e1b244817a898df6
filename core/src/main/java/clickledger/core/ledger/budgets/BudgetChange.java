package clickledger.core.ledger.budgets;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.io.Texts;
import clickledger.core.ledger.store.Row;
import java.util.ArrayList;
import java.util.List;

/**
 * A campaign's new limits, or an ad's new campaign. What follows {@code setting} is zero or empty until a ledger shard enters it.
 *
 * @param id the campaign's or the ad's
 * @param number among its shard's changes, from 1, with no gaps, in order of stamp
 * @param firstStampMs of the first change of this campaign or ad
 * @param author the name of the token that sent it
 */
public record BudgetChange(
        long advertiserId,
        long id,
        long version,
        Setting setting,
        long number,
        long stampMs,
        long firstStampMs,
        String author) {
    /** In the place of a limit. */
    public static final long NO_LIMIT = Long.MAX_VALUE;

    /** What a change is of. */
    public enum Kind {
        CAMPAIGN(0),
        AD(1);

        final int stored;

        Kind(int stored) {
            this.stored = stored;
        }
    }

    /** What a change sets. */
    public sealed interface Setting {}

    /** Of a campaign. */
    public record Limits(String zone, long dailyMicros, long lifetimeMicros) implements Setting {}

    /** Of an ad. */
    public record Membership(long campaignId) implements Setting {}

    public BudgetChange(long advertiserId, long id, long version, Setting setting) {
        this(advertiserId, id, version, setting, 0, 0, 0, "");
    }

    /** The first minute whose clicks follow a change with this stamp. */
    public static long effectiveAtMs(long stampMs) {
        return (stampMs / Row.MINUTE_MS + 1) * Row.MINUTE_MS;
    }

    public Kind kind() {
        return setting instanceof Limits ? Kind.CAMPAIGN : Kind.AD;
    }

    /** Only of a campaign's change. */
    public Limits limits() {
        return (Limits) setting;
    }

    /** Only of an ad's change. */
    public long campaignId() {
        return ((Membership) setting).campaignId();
    }

    BudgetChange entered(long asNumber, long atMs, long firstAtMs, String by) {
        return new BudgetChange(advertiserId, id, version, setting, asNumber, atMs, firstAtMs, by);
    }

    /** In the columns of an export. */
    void writeLine(TableLine line) {
        line.add(advertiserId).add(id).add(number).add(version).add(stampMs);
        switch (setting) {
            case Limits limits ->
                line.add(firstStampMs)
                        .add(limits.zone())
                        .addLimit(limits.dailyMicros())
                        .addLimit(limits.lifetimeMicros());
            case Membership(long campaignId) -> line.add(campaignId);
        }
    }

    static byte[] pack(List<BudgetChange> changes) {
        ByteWriter rows = new ByteWriter(256);
        for (BudgetChange change : changes) {
            rows.writeUnsigned(change.advertiserId);
            rows.writeUnsigned(change.id);
            rows.writeUnsigned(change.number);
            change.writeValue(rows);
        }
        return rows.toArray();
    }

    static List<BudgetChange> unpack(byte[] packed) {
        List<BudgetChange> changes = new ArrayList<>();
        for (ByteReader rows = new ByteReader(packed); rows.hasMore(); ) {
            changes.add(read(rows.readUnsigned(), rows.readUnsigned(), rows.readUnsigned(), rows));
        }
        return changes;
    }

    /** The newest change of a campaign or ad comes first in a table. */
    void addTo(KeyedFile.TableWriter table) {
        table.add(advertiserId, id, -number, this::writeValue);
    }

    static BudgetChange at(KeyedCursor row) {
        return read(row.advertiserId(), row.id(), -row.order(), row.value());
    }

    private void writeValue(ByteWriter into) {
        into.writeUnsigned(version);
        into.writeByte(kind().stored);
        switch (setting) {
            case Limits limits -> {
                Texts.write(into, limits.zone());
                writeLimit(into, limits.dailyMicros());
                writeLimit(into, limits.lifetimeMicros());
            }
            case Membership(long campaignId) -> into.writeUnsigned(campaignId);
        }
        into.writeUnsigned(stampMs);
        into.writeUnsigned(firstStampMs == 0 ? 0 : stampMs - firstStampMs + 1);
        Texts.write(into, author);
    }

    private static BudgetChange read(long advertiserId, long id, long number, ByteReader from) {
        long version = from.readUnsigned();
        Setting setting = from.readByte() == Kind.CAMPAIGN.stored
                ? new Limits(Texts.read(from), readLimit(from), readLimit(from))
                : new Membership(from.readUnsigned());
        long stampMs = from.readUnsigned();
        long age = from.readUnsigned();
        return new BudgetChange(
                advertiserId,
                id,
                version,
                setting,
                number,
                stampMs,
                age == 0 ? 0 : stampMs - age + 1,
                Texts.read(from));
    }

    static void writeLimit(ByteWriter into, long micros) {
        into.writeUnsigned(micros == NO_LIMIT ? 0 : micros + 1);
    }

    static long readLimit(ByteReader from) {
        long stored = from.readUnsigned();
        return stored == 0 ? NO_LIMIT : stored - 1;
    }
}
