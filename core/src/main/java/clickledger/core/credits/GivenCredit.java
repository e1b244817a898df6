package clickledger.core.credits;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.io.Texts;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A change to an advertiser's bill that no click causes, as its sender gave it. Two with one id are the same only if they are equal.
 *
 * @param amountMicros by which it lowers the bill; negative for a charge
 * @param reason for staff alone
 * @param publicReason null or not empty
 */
public record GivenCredit(
        String id,
        long advertiserId,
        long amountMicros,
        Kind kind,
        String reason,
        @Nullable String publicReason,
        @Nullable Long adId,
        @Nullable Integer servicePeriod) {
    /** A billion units of the currency. It is exact in floating point too. */
    public static final long MAX_AMOUNT_MICROS = 1_000_000_000_000_000L;

    /** By their stored numbers. */
    private static final List<Kind> KINDS = List.of(Kind.GOODWILL, Kind.PRICING, Kind.OVERDELIVERY, Kind.FRAUD);

    private static final int WEIGHT_OF_NUMBERS = 32;

    /** Why it was given. */
    public enum Kind {
        GOODWILL,
        PRICING,
        OVERDELIVERY,
        FRAUD;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Its size in characters. Packed, it takes at most three times as many bytes. Where volumes end follows from it, so it never changes. */
    public int weight() {
        return WEIGHT_OF_NUMBERS + id.length() + reason.length() + (publicReason == null ? 0 : publicReason.length());
    }

    /** With another amount, and one reason for staff and advertiser. */
    GivenCredit restated(long micros, String why) {
        return new GivenCredit(id, advertiserId, micros, kind, why, why, adId, servicePeriod);
    }

    /** The fields in which they differ, as the API names them. */
    List<String> differencesFrom(GivenCredit other) {
        List<String> fields = new ArrayList<>();
        BiConsumer<String, Function<GivenCredit, @Nullable Object>> compare = (name, field) -> {
            if (!Objects.equals(field.apply(this), field.apply(other))) {
                fields.add(name);
            }
        };
        compare.accept("advertiser_id", GivenCredit::advertiserId);
        compare.accept("amount_micros", GivenCredit::amountMicros);
        compare.accept("kind", GivenCredit::kind);
        compare.accept("reason", GivenCredit::reason);
        compare.accept("public_reason", GivenCredit::publicReason);
        compare.accept("ad_id", GivenCredit::adId);
        compare.accept("service_period", GivenCredit::servicePeriod);
        return fields;
    }

    static byte[] pack(List<GivenCredit> credits) {
        ByteWriter rows = new ByteWriter(256);
        credits.forEach(credit -> credit.write(rows));
        return rows.toArray();
    }

    static List<GivenCredit> unpack(byte[] packed) {
        List<GivenCredit> credits = new ArrayList<>();
        for (ByteReader rows = new ByteReader(packed); rows.hasMore(); ) {
            credits.add(read(rows));
        }
        return credits;
    }

    void write(ByteWriter rows) {
        Texts.write(rows, id);
        rows.writeUnsigned(advertiserId);
        rows.writeSigned(amountMicros);
        rows.writeByte(KINDS.indexOf(kind));
        Texts.write(rows, reason);
        rows.writeByte((publicReason == null ? 0 : 1) | (adId == null ? 0 : 2) | (servicePeriod == null ? 0 : 4));
        if (publicReason != null) {
            Texts.write(rows, publicReason);
        }
        if (adId != null) {
            rows.writeUnsigned(adId);
        }
        if (servicePeriod != null) {
            rows.writeSigned(servicePeriod);
        }
    }

    static GivenCredit read(ByteReader rows) {
        String id = Texts.read(rows);
        long advertiserId = rows.readUnsigned();
        long amountMicros = rows.readSigned();
        Kind kind = KINDS.get(rows.readByte());
        String reason = Texts.read(rows);
        int present = rows.readByte();
        return new GivenCredit(
                id,
                advertiserId,
                amountMicros,
                kind,
                reason,
                (present & 1) == 0 ? null : Texts.read(rows),
                (present & 2) == 0 ? null : rows.readUnsigned(),
                (present & 4) == 0 ? null : (int) rows.readSigned());
    }
}
