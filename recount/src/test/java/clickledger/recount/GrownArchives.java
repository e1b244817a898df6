package clickledger.recount;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.recount.Model.Sums;
import clickledger.recount.PeriodRecount.Window;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** The archives in which one log ends up if at each of some stamps the youngest shard hands half its ids to a new one. */
final class GrownArchives {
    private static final PeriodRecount.Scope EVERYTHING =
            new PeriodRecount.Scope(IntStream.range(0, 512).boxed().toList(), 1, List.of(0, 1));

    private final Path folder;
    private final List<Shard> shards = new ArrayList<>();

    interface Writer {
        List<SegmentFiles> write(List<SegmentFiles> before, String tag, List<LogRow> log);
    }

    /** Its methods give what a simpler rule would recount. */
    record Shard(ShardShare share, List<SegmentFiles> manifest) {
        Shard countingInheritedRows() {
            return new Shard(share.withInherited(), manifest);
        }

        Shard withoutInheritedRows() {
            return new Shard(
                    share,
                    manifest.stream()
                            .filter(segment -> segment.firstStampMs() >= share.fromMs())
                            .toList());
        }

        Shard reportingAllUnmatched() {
            return new Shard(new ShardShare(0, 1, List.of(), share.fromMs()), manifest);
        }

        Shard fencedAtItsLastRow() {
            KeyTransfer real = share.handOvers().getFirst();
            long lastMs = manifest.stream()
                    .filter(segment -> segment.endPosition() == real.position())
                    .findAny()
                    .orElseThrow()
                    .lastStampMs();
            KeyTransfer early =
                    new KeyTransfer(0, 1, real.fromKey(), real.borderKey(), real.endKey(), lastMs, real.position());
            return new Shard(new ShardShare(share.index(), 1, List.of(early)), manifest);
        }
    }

    /** The files are those of an export, which has an inherited one once for each shard that read it. */
    record Outcome(Counts counts, Map<Window, Sums> windows, List<String> files) {}

    GrownArchives(List<LogRow> log, Path folder, long... birthsMs) {
        this(log, folder, (before, tag, rows) -> TestArchive.write(before, tag, rows, folder, () -> 1000), birthsMs);
    }

    GrownArchives(List<LogRow> log, Path folder, Writer writer, long... birthsMs) {
        this.folder = folder;
        List<KeyTransfer> history = new ArrayList<>();
        List<LogRow> rows = new ArrayList<>();
        List<SegmentFiles> manifest = List.of();
        for (int shard = 0; shard <= birthsMs.length; shard++) {
            ShardShare young = new ShardShare(shard, 1, List.copyOf(history));
            long fenceMs = shard < birthsMs.length ? birthsMs[shard] : Long.MAX_VALUE;
            ShardShare.Keys keys = young.lastKeys();
            rows.addAll(stored(log, keys, young.fromMs(), fenceMs));
            manifest = writer.write(manifest, "-" + shard, rows);
            if (shard < birthsMs.length) {
                history.add(new KeyTransfer(
                        shard,
                        shard + 1,
                        keys.from(),
                        (keys.from() + keys.end()) / 2,
                        keys.end(),
                        fenceMs,
                        rows.size()));
            }
            ShardShare share = new ShardShare(shard, 1, List.copyOf(history));
            List<LogRow> all = new ArrayList<>(rows);
            all.addAll(stored(log, share.lastKeys(), fenceMs, Long.MAX_VALUE));
            shards.add(new Shard(share, writer.write(manifest, "-" + shard, all)));
        }
    }

    List<Shard> shards() {
        return shards;
    }

    Outcome recount(PeriodBorders borders, UnaryOperator<Shard> rule) {
        return recount(rule, share -> new PeriodRecount(borders, share, folder::resolve, TestArchive.LIMITS, folder));
    }

    Outcome recount(UnaryOperator<Shard> rule, Function<ShardShare, PeriodRecount> start) {
        Counts counts = Counts.ZERO;
        Map<Window, Sums> windows = new HashMap<>();
        List<String> files = new ArrayList<>();
        for (Shard shard : shards.stream().map(rule).toList()) {
            try (PeriodRecount recount = start.apply(shard.share())) {
                recount.advance(_ -> shard.manifest(), Long.MAX_VALUE);
                counts = counts.plus(recount.counts());
                recount.windows(
                        EVERYTHING,
                        new Window(0, 0, 0),
                        Integer.MAX_VALUE,
                        (window, sum) -> windows.merge(
                                window,
                                new Sums(
                                        sum.clicks(),
                                        sum.voided(),
                                        sum.costMicros().longValueExact()),
                                Sums::plus));
                files.addAll(recount.filesRead().keySet());
            }
        }
        windows.values().removeIf(new Sums(0, 0, 0)::equals);
        return new Outcome(counts, windows, files);
    }

    private static List<LogRow> stored(List<LogRow> log, ShardShare.Keys keys, long fromMs, long toMs) {
        return log.stream()
                .filter(row -> {
                    CRC32C crc = new CRC32C();
                    crc.update(row.clickId().getBytes(UTF_8));
                    return row.stampMs() >= fromMs && row.stampMs() < toMs && keys.hold(crc.getValue());
                })
                .toList();
    }
}
