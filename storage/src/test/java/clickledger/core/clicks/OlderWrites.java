package clickledger.core.clicks;

import clickledger.blocks.ByteWriter;
import clickledger.blocks.ClickIds;
import clickledger.core.io.Header;
import clickledger.core.model.AttemptRows;
import java.util.Arrays;

/** Makes the entries that older releases logged, and that a killed log may still hold. */
public final class OlderWrites {
    private OlderWrites() {}

    /** Version 3 had no links, and version 2 no columns either. */
    public static byte[] inFormat(int version, byte[] entry) {
        if (version >= 4 || !(ClickEntry.decode(entry) instanceof ClickEntry decoded)) {
            return entry;
        }
        byte[] packed = WritesCodec.encode(withoutLinks(decoded.writes()));
        byte[] attempts = version == 3
                ? Arrays.copyOfRange(entry, decoded.attemptsOffset(), entry.length)
                : varintRows(decoded.attempts());
        return new Header(Header.read(entry, 0).id(), version == 3 ? 3 : 1)
                .start(Integer.BYTES + packed.length + attempts.length)
                .putInt(packed.length)
                .put(packed)
                .put(attempts)
                .array();
    }

    public static byte[] varintRows(AttemptRows row) {
        ByteWriter out = new ByteWriter(row.plainBytes());
        ByteWriter source = new ByteWriter(ClickIds.MAX_LENGTH);
        int[] sourceLength = new int[1];
        while (row.next()) {
            out.write(row.array(), row.start(), row.idLength());
            out.writeUnsigned(row.advertiserId());
            out.writeUnsigned(row.adId());
            out.writeUnsigned(row.eventTimeMs());
            out.writeUnsigned(row.costMicros());
            source.truncate(0);
            row.readSources(source, sourceLength);
            out.writeUnsigned(sourceLength[0] + 1L);
            out.write(source.array(), 0, source.size());
        }
        return out.toArray();
    }

    private static Writes withoutLinks(Writes writes) {
        IdDecisions found = writes.findings();
        return new Writes(
                writes.boundaries(),
                writes.digest(),
                writes.stampMs(),
                writes.tick(),
                writes.verdicts(),
                writes.delivered(),
                new IdDecisions(
                        found.position(), 0, found.segment(), found.stampMs(), found.repeats(), found.clicks(), null),
                writes.summed());
    }
}
