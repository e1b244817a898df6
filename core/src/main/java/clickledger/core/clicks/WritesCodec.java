package clickledger.core.clicks;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.clicks.salting.RowCounts;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.Links;
import clickledger.core.clicks.verdicts.Lull;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.VerdictRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * {@link Writes} in a log entry: their components in order, as variable-length integers, each list after its
 * length. As CBOR, one verdict in a hundred attempts cost every replica as much as parsing the attempts.
 */
final class WritesCodec {
    private static final int ROLLS = 1;
    private static final int INFERRED = 2;

    /** The rest of the flags' byte has {@link IdDecisions#inFlight}, which is 0 before format version 5. */
    private static final int IN_FLIGHT_SHIFT = 2;

    private static final int TICK = 1;

    /** In the tick's byte, from format version 5: each group ends with its lulls. */
    private static final int LULLS = 2;

    private WritesCodec() {}

    static byte[] encode(Writes writes) {
        ByteWriter out = new ByteWriter(256);
        Boundaries boundaries = writes.boundaries();
        out.writeByte((boundaries.rolls() ? ROLLS : 0)
                | (boundaries.inferred() ? INFERRED : 0)
                | (writes.findings().inFlight() << IN_FLIGHT_SHIFT));
        write(out, boundaries.batchEnds());
        out.writeSigned(writes.digest().sum());
        out.writeSigned(writes.digest().indexedSum());
        out.writeSigned(writes.stampMs());
        boolean hasLulls = writes.hasLulls();
        out.writeByte((writes.tick() ? TICK : 0) | (hasLulls ? LULLS : 0));
        out.writeUnsigned(writes.verdicts().size());
        for (Writes.VerdictGroup group : writes.verdicts()) {
            out.writeUnsigned(group.verdicts().size());
            group.verdicts().forEach(verdict -> VerdictRows.append(out, verdict));
            out.writeSigned(group.lookedUpAtMs());
            write(out, group.found(), group.verdicts());
            if (hasLulls) {
                writeLulls(out, group.lulls());
            }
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
        if (findings.links() != null) {
            write(out, findings.links());
        }
        // Last and optional, since the entries of 0.2.0 end here.
        if (!writes.summed().isNone()) {
            out.writeUnsigned(writes.summed().saltedChanges());
            out.writeUnsigned(writes.summed().rows());
        }
        return out.toArray();
    }

    static Writes decode(ByteReader in, boolean hasLinks) {
        int flags = in.readByte();
        Boundaries boundaries = new Boundaries(readInts(in), (flags & ROLLS) != 0, (flags & INFERRED) != 0);
        EntryDigest digest = new EntryDigest(in.readSigned(), in.readSigned());
        long stampMs = in.readSigned();
        int tickFlags = in.readByte();
        boolean tick = (tickFlags & TICK) != 0;
        List<Writes.VerdictGroup> groups = readList(in, _ -> readGroup(in, (tickFlags & LULLS) != 0));
        long[] delivered = new long[(int) in.readUnsigned()];
        for (int i = 0; i < delivered.length; i++) {
            delivered[i] = in.readUnsigned();
        }
        IdDecisions findings = new IdDecisions(
                in.readUnsigned(),
                flags >> IN_FLIGHT_SHIFT,
                in.readUnsigned(),
                in.readSigned(),
                new Repeats(readInts(in), readInts(in), readInts(in)),
                readFound(in, verdictsOf(groups)),
                hasLinks ? readLinks(in) : null);
        RowCounts summed = in.hasMore() ? new RowCounts(in.readUnsigned(), in.readUnsigned()) : RowCounts.NONE;
        return new Writes(boundaries, digest, stampMs, tick, groups, delivered, findings, summed);
    }

    private static void write(ByteWriter out, int[] values) {
        out.writeUnsigned(values.length);
        for (int value : values) {
            out.writeSigned(value);
        }
    }

    private static void write(ByteWriter out, List<Writes.Found> clicks, List<FraudVerdict> verdicts) {
        out.writeUnsigned(clicks.size());
        for (Writes.Found found : clicks) {
            out.writeUnsigned(found.index());
            write(out, found.click());
            if (hasDistance(verdicts.get(found.index()))) {
                out.writeUnsigned(found.distanceMs());
            }
        }
    }

    /** Each click once, with the places of its duplicates. */
    private static void write(ByteWriter out, Links links) {
        Map<Charge, IntArrayList> places = new LinkedHashMap<>();
        links.clicks()
                .forEach((place, click) ->
                        places.computeIfAbsent(click, _ -> new IntArrayList(1)).add(place.intValue()));
        out.writeUnsigned(places.size());
        places.forEach((click, ofClick) -> {
            write(out, click);
            write(out, ofClick.toIntArray());
        });
    }

    private static Links readLinks(ByteReader in) {
        SortedMap<Integer, Charge> clicks = new TreeMap<>();
        for (long left = in.readUnsigned(); left > 0; left--) {
            Charge click = readClick(in);
            for (int place : readInts(in)) {
                clicks.put(place, click);
            }
        }
        return new Links(clicks);
    }

    private static void write(ByteWriter out, Charge click) {
        out.writeUnsigned(click.advertiserId());
        out.writeUnsigned(click.adId());
        out.writeUnsigned(click.eventTimeMs());
        out.writeUnsigned(click.costMicros());
    }

    private static Charge readClick(ByteReader in) {
        return new Charge(in.readUnsigned(), in.readUnsigned(), in.readUnsigned(), in.readUnsigned());
    }

    /** Version 1 of the rules knows no distances. */
    private static boolean hasDistance(FraudVerdict verdict) {
        return verdict.rulesVersion() > 1;
    }

    private static List<FraudVerdict> verdictsOf(List<Writes.VerdictGroup> groups) {
        List<FraudVerdict> all = new ArrayList<>();
        for (Writes.VerdictGroup group : groups) {
            all.addAll(group.verdicts());
        }
        return all;
    }

    private static Writes.VerdictGroup readGroup(ByteReader in, boolean hasLulls) {
        List<FraudVerdict> verdicts = readList(in, VerdictRows::read);
        return new Writes.VerdictGroup(
                verdicts, in.readSigned(), readFound(in, verdicts), hasLulls ? readLulls(in) : List.of());
    }

    /** Their end, and for each a zero if its id had no history, or else its length plus one. */
    private static void writeLulls(ByteWriter out, List<Lull> lulls) {
        out.writeSigned(lulls.isEmpty() ? 0 : lulls.getFirst().beforeMs());
        out.writeUnsigned(lulls.size());
        lulls.forEach(
                lull -> out.writeUnsigned(lull.afterMs() == Lull.EVER ? 0 : 1 + lull.beforeMs() - lull.afterMs()));
    }

    private static List<Lull> readLulls(ByteReader in) {
        Lull never = new Lull(Lull.EVER, in.readSigned());
        return readList(in, _ -> {
            long length = in.readUnsigned();
            return length == 0 ? never : new Lull(1 + never.beforeMs() - length, never.beforeMs());
        });
    }

    private static List<Writes.Found> readFound(ByteReader in, List<FraudVerdict> verdicts) {
        return readList(in, _ -> {
            int index = (int) in.readUnsigned();
            Charge click = readClick(in);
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
