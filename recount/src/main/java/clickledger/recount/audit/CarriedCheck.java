package clickledger.recount.audit;

import static java.util.stream.Collectors.joining;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.Database;
import clickledger.recount.FileContents;
import clickledger.recount.Hashing;
import clickledger.recount.OldRows;
import clickledger.recount.Scratch;
import clickledger.recount.SegmentFiles;
import clickledger.recount.SegmentFiles.Kind;
import clickledger.recount.ShardShare;
import java.nio.file.Path;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the old rows that an export carries for one click shard: by themselves, and against earlier exports. */
final class CarriedCheck {
    private final Export export;
    private final int shard;
    private final Database database;
    private final Map<Kind, SegmentFiles.File> files = new EnumMap<>(Kind.class);

    /** The database must be its own. */
    CarriedCheck(Export export, int shard, Database database) {
        this.export = export;
        this.shard = shard;
        this.database = database;
    }

    /** Returns the rows once they are those that the seal names, and could be rows of this shard's log. */
    OldRows.Carried checkAlone() {
        for (SealedPeriod.CarriedFile sealed :
                export.seal().clickShards().get(shard).carriedFiles()) {
            checkFile(sealed);
        }
        database.set(
                "rows",
                Stream.of(Kind.values()).map(kind -> tagged(kind, rows(kind))).collect(joining(" UNION ALL BY NAME ")));
        database.execute("CREATE TABLE carried AS ${rows}");
        refuseRow(
                "SELECT min(kind) AS kind, position FROM carried WHERE ${in_part} GROUP BY position HAVING count(*) > 1",
                "that is carried twice");
        return new OldRows.Carried(files.get(Kind.ATTEMPTS), files.get(Kind.VERDICTS));
    }

    /** The rows lie before the export's own files, and their stamps fit between those of all segments that are known. */
    void checkPlaces(List<SegmentFiles> own, Collection<SegmentFiles> known) {
        database.set("first_own", own.isEmpty() ? 0 : own.getFirst().firstPosition());
        refuseRow(
                "FROM carried WHERE ${in_part} AND position NOT BETWEEN 0 AND ${first_own} - 1",
                "that is not before the export's other rows");
        NavigableMap<Long, SegmentFiles> byPosition = byPosition(known);
        long[] previousMs = {Long.MIN_VALUE};
        database.stream("SELECT kind, position, stamp_ms FROM carried ORDER BY position", row -> {
            long position = row.getLong(2);
            long stampMs = row.getLong(3);
            Map.Entry<Long, SegmentFiles> before = byPosition.floorEntry(position);
            Map.Entry<Long, SegmentFiles> after = byPosition.higherEntry(position);
            boolean early = before != null
                    && position >= before.getValue().endPosition()
                    && stampMs < before.getValue().lastStampMs();
            if (early
                    || stampMs < previousMs[0]
                    || (after != null && stampMs > after.getValue().firstStampMs())) {
                throw wrongRow(row.getString(1), position, "whose stamp is out of order");
            }
            previousMs[0] = stampMs;
        });
    }

    /** Compares each row with the one that the segments hold at its position, if any. Returns how many it compared. */
    long compareWith(Collection<SegmentFiles> known) {
        NavigableMap<Long, SegmentFiles> byPosition = byPosition(known);
        Set<SegmentFiles> holding = new LinkedHashSet<>();
        database.stream("SELECT position FROM carried", row -> {
            Map.Entry<Long, SegmentFiles> segment = byPosition.floorEntry(row.getLong(1));
            if (segment != null && row.getLong(1) < segment.getValue().endPosition()) {
                holding.add(segment.getValue());
            }
        });
        database.execute("CREATE TABLE archived AS FROM carried LIMIT 0");
        for (Kind kind : Kind.values()) {
            List<Path> paths = holding.stream()
                    .flatMap(segment -> Stream.ofNullable(segment.file(kind)))
                    .map(file -> export.path(file.name()))
                    .toList();
            if (!paths.isEmpty()) {
                database.set("rows", tagged(kind, Database.parquet(paths, true)));
                // Files of the first rules don't say so.
                database.inParts("position", () -> database.execute("""
                        INSERT INTO archived BY NAME
                        SELECT * REPLACE (if(kind = 'verdicts', coalesce(rules_version, 1), NULL) AS rules_version)
                        FROM (FROM ${rows} UNION ALL BY NAME SELECT 0::BIGINT AS rules_version WHERE false)
                        SEMI JOIN (SELECT position FROM carried WHERE ${in_part}) USING (position)"""));
            }
        }
        refuseRow("""
                WITH held AS NOT MATERIALIZED (FROM archived WHERE ${in_part})
                FROM carried SEMI JOIN held USING (position) EXCEPT FROM held""", "that an earlier export holds otherwise");
        return database.number("SELECT count(*) FROM archived");
    }

    /** The rows that {@link #compareWith} found in no segment. */
    OldRows.Carried uncompared(Scratch scratch) {
        return new OldRows.Carried(uncompared(Kind.ATTEMPTS, scratch), uncompared(Kind.VERDICTS, scratch));
    }

    private SegmentFiles.@Nullable File uncompared(Kind kind, Scratch scratch) {
        if (!files.containsKey(kind)) {
            return null;
        }
        Path file = scratch.resolve("uncompared-" + kind.label()).toAbsolutePath();
        database.set("rows", rows(kind));
        database.set("file", Database.literal(file));
        database.execute("COPY (FROM ${rows} ANTI JOIN archived USING (position)) TO ${file} (FORMAT parquet)");
        return new SegmentFiles.File(file.toString(), Hashing.of(file));
    }

    private void checkFile(SealedPeriod.CarriedFile sealed) {
        String name = Export.clickFolder(shard) + sealed.name();
        String sha256 = export.under(Export.clickFolder(shard)).get(sealed.name());
        require(sha256 != null, name, "is missing, though the seal names it");
        require(sealed.sha256().equals(sha256), name, "doesn't have the hash that the seal gives it");
        Kind kind = sealed.name().startsWith("attempts") ? Kind.ATTEMPTS : Kind.VERDICTS;
        require(
                sealed.name().matches(kind.label() + "_carried-.+\\.parquet")
                        && files.put(kind, new SegmentFiles.File(name, sealed.sha256())) == null,
                name,
                "is not named like the one file of carried " + kind.label());
        database.set("rows", rows(kind));
        String columns = columns(
                kind,
                database.number("SELECT count(*) FROM (DESCRIBE FROM ${rows}) WHERE column_name = 'backfill'") > 0);
        require(
                ShapeCheck.columns(database, rows(kind))
                        .equals(ShapeCheck.columns(database, "(SELECT " + columns + " FROM " + kind.noRows() + ")")),
                name,
                "has other columns than carried rows have");
        database.set(
                "required",
                kind == Kind.ATTEMPTS
                        ? "lambda name: name NOT IN ('source', 'backfill')"
                        : "* EXCLUDE (event_time_ms, advertiser_id)");
        require(
                database.number("SELECT count(*) FROM ${rows}") == sealed.rows()
                        && database.number("SELECT count(*) FROM ${rows} WHERE COLUMNS(${required}) IS NOT NULL")
                                == sealed.rows(),
                name,
                "doesn't hold the " + sealed.rows() + " whole rows that the seal gives it");
        ShardShare share = export.seal().clickShare(shard);
        require(
                FileContents.read(database, kind, rows(kind), share).values().stream()
                        .allMatch(found -> found.strays() == 0),
                name,
                "has rows whose click_id belongs to another shard");
    }

    private String rows(Kind kind) {
        SegmentFiles.File file = files.get(kind);
        return file == null ? kind.noRows() : Database.parquet(List.of(export.path(file.name())));
    }

    /** SQL for the columns that are carried, and the kind. Verdict files of the first rules lack some. */
    private String tagged(Kind kind, String rows) {
        return "(SELECT '%s' AS kind, %s FROM (FROM %s UNION ALL BY NAME %s))"
                .formatted(kind.label(), columns(kind, true), rows, kind.noRows());
    }

    /** Only a seal with sums by source carries that column. */
    private String columns(Kind kind, boolean withBackfill) {
        return kind.carriedColumns(export.seal().clickShards().get(shard).sources() != null, withBackfill);
    }

    private static NavigableMap<Long, SegmentFiles> byPosition(Collection<SegmentFiles> segments) {
        NavigableMap<Long, SegmentFiles> byPosition = new TreeMap<>();
        segments.forEach(segment -> byPosition.put(segment.firstPosition(), segment));
        return byPosition;
    }

    private void refuseRow(String wrongRows, String problem) {
        database.inParts(
                "position",
                () -> database.query(
                        "SELECT kind, position FROM (" + wrongRows + ") ORDER BY position LIMIT 1", row -> {
                            throw wrongRow(row.getString(1), row.getLong(2), problem);
                        }));
    }

    private BrokenArchiveException wrongRow(String kind, long position, String problem) {
        return new BrokenArchiveException(
                Export.clickFolder(shard) + kind + "_carried-*.parquet",
                "has a row at position " + position + " " + problem);
    }

    private static void require(boolean holds, String name, String problem) {
        if (!holds) {
            throw new BrokenArchiveException(name, problem);
        }
    }
}
