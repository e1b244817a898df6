package clickledger.core.clicks;

import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.clicks.salting.RowCounts;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.io.ByteReader;
import clickledger.core.io.ByteWriter;
import clickledger.core.model.Verdict;
import clickledger.core.model.VerdictRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * {@link Writes} in a log entry: their components in order, as variable-length integers, each list after its
 * length. As CBOR, one verdict in a hundred attempts cost every replica as much as parsing the attempts.
 */
final class WritesCodec {
    private static final int ROLLS = 1;
    private static final int INFERRED = 2;

    private WritesCodec() {}

    static byte[] encode(Writes writes) {
        ByteWriter out = new ByteWriter(256);
        Boundaries boundaries = writes.boundaries();
        out.writeByte((boundaries.rolls() ? ROLLS : 0) | (boundaries.inferred() ? INFERRED : 0));
        write(out, boundaries.batchEnds());
        out.writeSigned(writes.digest().sum());
        out.writeSigned(writes.digest().indexedSum());
        out.writeSigned(writes.stampMs());
        out.writeByte(writes.tick() ? 1 : 0);
        out.writeUnsigned(writes.verdicts().size());
        for (Writes.VerdictGroup group : writes.verdicts()) {
            out.writeUnsigned(group.verdicts().size());
            group.verdicts().forEach(verdict -> VerdictRows.append(out, verdict));
            out.writeSigned(group.lookedUpAtMs());
            write(out, group.found(), group.verdicts());
        }
        out.writeUnsigned(writes.delivered().length);
        for (long number : writes.delivered()) {
            out.writeUnsigned(number);
        }
        IdDecisions findings = writes.findings();
        out.writeUnsigned(findings.position());
        out.writeUnsigned(findings.segment());
        out.writeSigned(findings.stampMs());
        write(out, findings.repeats().duplicates());
        write(out, findings.repeats().previous());
        write(out, findings.repeats().outlived());
        write(out, findings.clicks(), verdictsOf(writes.verdicts()));
        // Last and optional, since the entries of 0.2.0 end here.
        if (!writes.summed().isNone()) {
            out.writeUnsigned(writes.summed().saltedChanges());
            out.writeUnsigned(writes.summed().rows());
        }
        return out.toArray();
    }

    static Writes decode(ByteReader in) {
        int flags = in.readByte();
        Boundaries boundaries = new Boundaries(readInts(in), (flags & ROLLS) != 0, (flags & INFERRED) != 0);
        EntryDigest digest = new EntryDigest(in.readSigned(), in.readSigned());
        long stampMs = in.readSigned();
        boolean tick = in.readByte() != 0;
        List<Writes.VerdictGroup> groups = readList(in, WritesCodec::readGroup);
        long[] delivered = new long[(int) in.readUnsigned()];
        for (int i = 0; i < delivered.length; i++) {
            delivered[i] = in.readUnsigned();
        }
        IdDecisions findings = new IdDecisions(
                in.readUnsigned(),
                in.readUnsigned(),
                in.readSigned(),
                new Repeats(readInts(in), readInts(in), readInts(in)),
                readFound(in, verdictsOf(groups)));
        RowCounts summed = in.hasMore() ? new RowCounts(in.readUnsigned(), in.readUnsigned()) : RowCounts.NONE;
        return new Writes(boundaries, digest, stampMs, tick, groups, delivered, findings, summed);
    }

    private static void write(ByteWriter out, int[] values) {
        out.writeUnsigned(values.length);
        for (int value : values) {
            out.writeSigned(value);
        }
    }

    private static void write(ByteWriter out, List<Writes.Found> clicks, List<Verdict> verdicts) {
        out.writeUnsigned(clicks.size());
        for (Writes.Found found : clicks) {
            Charge click = found.click();
            out.writeUnsigned(found.index());
            out.writeUnsigned(click.advertiserId());
            out.writeUnsigned(click.adId());
            out.writeUnsigned(click.eventTimeMs());
            out.writeUnsigned(click.costMicros());
            if (hasDistance(verdicts.get(found.index()))) {
                out.writeUnsigned(found.distanceMs());
            }
        }
    }

    /** Version 1 of the rules knows no distances. */
    private static boolean hasDistance(Verdict verdict) {
        return verdict.rulesVersion() > 1;
    }

    private static List<Verdict> verdictsOf(List<Writes.VerdictGroup> groups) {
        List<Verdict> all = new ArrayList<>();
        for (Writes.VerdictGroup group : groups) {
            all.addAll(group.verdicts());
        }
        return all;
    }

    private static Writes.VerdictGroup readGroup(ByteReader in) {
        List<Verdict> verdicts = readList(in, VerdictRows::read);
        return new Writes.VerdictGroup(verdicts, in.readSigned(), readFound(in, verdicts));
    }

    private static List<Writes.Found> readFound(ByteReader in, List<Verdict> verdicts) {
        return readList(in, _ -> {
            int index = (int) in.readUnsigned();
            Charge click = new Charge(in.readUnsigned(), in.readUnsigned(), in.readUnsigned(), in.readUnsigned());
            return new Writes.Found(index, click, hasDistance(verdicts.get(index)) ? in.readUnsigned() : 0);
        });
    }

    private static int[] readInts(ByteReader in) {
        int[] values = new int[(int) in.readUnsigned()];
        for (int i = 0; i < values.length; i++) {
            values[i] = (int) in.readSigned();
        }
        return values;
    }

    private static <T> List<T> readList(ByteReader in, Function<ByteReader, T> element) {
        List<T> list = new ArrayList<>();
        for (long left = in.readUnsigned(); left > 0; left--) {
            list.add(element.apply(in));
        }
        return list;
    }
}
