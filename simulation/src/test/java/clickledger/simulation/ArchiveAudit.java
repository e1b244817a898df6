package clickledger.simulation;

import static clickledger.simulation.world.Invariant.ARCHIVE_IS_WHOLE;
import static clickledger.simulation.world.Invariant.CONFIRMED_IS_KEPT;
import static clickledger.simulation.world.Invariant.COUNTED_EXACTLY_ONCE;
import static clickledger.simulation.world.Invariant.REPLICAS_AGREE;
import static java.util.stream.Collectors.groupingBy;

import clickledger.core.clicks.ClickShardStatus;
import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.SimulatedMember;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Checks a healed cluster's archive against itself and against what the clients were told. */
record ArchiveAudit(Inspector inspector, ArchiveRows archive, Writers writers) {
    /** Returns each click shard's truth. Nothing may have been stamped at or after {@code endMs}. */
    List<Truth> run(long endMs) {
        List<Truth> truths = truths(endMs);
        checkAnswers(truths);
        return truths;
    }

    /** The same, whatever the clients were told. */
    List<Truth> truths(long endMs) {
        ShardMap map = inspector.world().shardMap();
        List<List<ArchiveRows.Row>> histories = new ArrayList<>();
        List<List<ArchiveRows.Row>> stored = new ArrayList<>();
        for (ShardId shard : map.clickShards()) {
            List<ArchiveRows.Row> rows = rowsOf(shard, agreedManifest(shard, endMs));
            int inherited = (int) map.ancestryOf(shard).firstPosition();
            map.ancestryOf(shard)
                    .birth()
                    .ifPresent(birth -> inspector.checkEqual(
                            rows.stream().limit(inherited).toList(),
                            histories.get(birth.parent().index()).subList(0, inherited),
                            ARCHIVE_IS_WHOLE,
                            "what " + shard + " has inherited"));
            histories.add(rows);
            stored.add(rows.subList(inherited, rows.size()));
            checkCounters(shard, rows.size() - inherited);
        }
        BillingCalendar calendar = inspector.world().spec().calendar();
        return map.version() == 0
                ? stored.stream().map(rows -> Truth.of(calendar, rows)).toList()
                : Truth.ofAll(calendar, stored);
    }

    /** The same for one shard, whatever its replicas have counted. */
    Truth truthOf(ShardId shard, long endMs) {
        return Truth.of(inspector.world().spec().calendar(), rowsOf(shard, agreedManifest(shard, endMs)));
    }

    private List<ArchivedSegment> agreedManifest(ShardId shard, long endMs) {
        List<ArchivedSegment> agreed = null;
        for (SimulatedMember member : inspector.world().group(shard).members()) {
            ArchiveManifest manifest = inspector.await(
                    shard,
                    member,
                    new ReadManifest(Long.MIN_VALUE, Long.MAX_VALUE),
                    found -> found.archivedThroughMs() >= endMs
                            && found.missing().isEmpty());
            agreed = agreed == null ? manifest.segments() : agreed;
            inspector.checkEqual(manifest.segments(), agreed, REPLICAS_AGREE, "a manifest of " + shard);
            agreed.stream()
                    .flatMap(segment -> segment.files().stream())
                    .forEach(file -> inspector.check(
                            member.disk().has(file.ref()),
                            ARCHIVE_IS_WHOLE,
                            () -> "node " + member.node().id() + " claims to hold " + file));
        }
        return agreed;
    }

    private List<ArchiveRows.Row> rowsOf(ShardId shard, List<ArchivedSegment> segments) {
        BillingCalendar calendar = inspector.world().spec().calendar();
        SimulatedMember holder = inspector.world().group(shard).members().getFirst();
        List<ArchiveRows.Row> rows = new ArrayList<>(
                archive.droppedBefore(segments, inspector.world().shardMap().ancestryOf(shard)));
        for (ArchivedSegment segment : segments) {
            inspector.check(
                    calendar.firstUncutPeriod(segment.firstStampMs())
                            == calendar.firstUncutPeriod(segment.lastStampMs()),
                    ARCHIVE_IS_WHOLE,
                    () -> segment + " spans a cut");
            for (ArchiveRows.Row row : archive.of(segment, holder.disk().files())) {
                long earliestMs = Math.max(
                        segment.firstStampMs(),
                        rows.isEmpty() ? 0 : rows.getLast().stampMs());
                inspector.check(
                        row.position() == rows.size()
                                && row.stampMs() >= earliestMs
                                && row.stampMs() <= segment.lastStampMs(),
                        ARCHIVE_IS_WHOLE,
                        () -> row + " is out of place in " + segment);
                rows.add(row);
            }
        }
        return rows;
    }

    private void checkCounters(ShardId shard, int archivedRows) {
        ClickShardStatus.Counters leaders =
                inspector.ask(shard, new ReadClickStatus()).counters();
        inspector.checkEqual(
                leaders.attempts() + leaders.verdicts(), (long) archivedRows, ARCHIVE_IS_WHOLE, shard + "'s row count");
        for (SimulatedMember member : inspector.world().group(shard).members()) {
            ClickShardStatus own = inspector.await(shard, member, new ReadClickStatus(), _ -> true);
            inspector.checkEqual(own.counters(), leaders, REPLICAS_AGREE, "a follower's count of " + shard);
        }
    }

    /** A delivery is archived more than once if its router sent it again after losing an answer. */
    private void checkAnswers(List<Truth> truths) {
        Map<Object, List<Truth.Judged>> archived =
                truths.stream().flatMap(truth -> truth.rows().stream()).collect(groupingBy(Truth.Judged::item));
        for (Truth.Judged told : writers.confirmed) {
            List<Truth.Judged> copies = archived.getOrDefault(told.item(), List.of());
            inspector.check(
                    copies.stream().anyMatch(copy -> copy.stampMs() == told.stampMs()),
                    CONFIRMED_IS_KEPT,
                    () -> told + " was confirmed, and the archive has " + copies);
            inspector.check(
                    copies.contains(told), COUNTED_EXACTLY_ONCE, () -> told + " was answered; the rules say " + copies);
        }
        for (Object item : writers.certainlyNotStored) {
            inspector.check(!archived.containsKey(item), CONFIRMED_IS_KEPT, () -> item + " was refused, yet stored");
        }
        for (Object item : archived.keySet()) {
            inspector.check(writers.sent.contains(item), ARCHIVE_IS_WHOLE, () -> "nobody sent " + item);
        }
    }
}
