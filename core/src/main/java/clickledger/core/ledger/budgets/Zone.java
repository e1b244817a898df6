package clickledger.core.ledger.budgets;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.model.BillingCalendar;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/** A time zone's offsets, as the leader knew them at its first use in a shard. So no replica consults its own time zone data. */
record Zone(String name, byte[] offsets) {
    /** @throws java.time.DateTimeException if this node doesn't know it */
    static Zone of(String name, long nowMs) {
        ByteWriter packed = new ByteWriter(64);
        long lastSecond = 0;
        for (BillingCalendar.Offset offset :
                BillingCalendar.of(ZoneId.of(name), 0, nowMs).offsets()) {
            packed.writeSigned(offset.fromMs() / 1000 - lastSecond);
            packed.writeSigned(offset.offsetMs() / 1000);
            lastSecond = offset.fromMs() / 1000;
        }
        return new Zone(name, packed.toArray());
    }

    BillingCalendar calendar() {
        List<BillingCalendar.Offset> all = new ArrayList<>();
        long second = 0;
        for (ByteReader packed = new ByteReader(offsets); packed.hasMore(); ) {
            second += packed.readSigned();
            all.add(new BillingCalendar.Offset(second * 1000, (int) packed.readSigned() * 1000));
        }
        return new BillingCalendar(name, 0, List.copyOf(all));
    }
}
