package clickledger.core.credits;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.io.Texts;
import clickledger.core.model.BillingCalendar;
import java.util.ArrayList;
import java.util.List;

/**
 * A credit as the ledger of credits has it. It never changes.
 *
 * @param number from 1, with no gaps, in order of stamp
 * @param author the name of the token that first sent it
 */
public record CreditEntry(long number, long stampMs, String author, GivenCredit credit) {
    public int billingPeriod(BillingCalendar calendar) {
        return calendar.firstUncutPeriod(stampMs);
    }

    static byte[] pack(List<CreditEntry> entries) {
        ByteWriter rows = new ByteWriter(256);
        entries.forEach(entry -> entry.write(rows));
        return rows.toArray();
    }

    static List<CreditEntry> unpack(byte[] packed) {
        List<CreditEntry> entries = new ArrayList<>();
        for (ByteReader rows = new ByteReader(packed); rows.hasMore(); ) {
            entries.add(
                    new CreditEntry(rows.readUnsigned(), rows.readSigned(), Texts.read(rows), GivenCredit.read(rows)));
        }
        return entries;
    }

    void write(ByteWriter rows) {
        rows.writeUnsigned(number);
        rows.writeSigned(stampMs);
        Texts.write(rows, author);
        credit.write(rows);
    }
}
