package clickledger.recount.audit;

import clickledger.recount.BrokenArchiveException;
import clickledger.recount.Database;
import clickledger.recount.Limits;
import clickledger.recount.PeriodRecount;
import clickledger.recount.Scratch;
import clickledger.recount.SourceSums;
import clickledger.recount.SourceTable;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Checks one click shard's table by source against the seal and a fresh recount. */
record SourceCheck(Export export, int shard, Limits limits, Scratch scratch) {
    private static final List<String> COLUMNS = List.of(
            "source VARCHAR",
            "service_period DATE",
            "gross_clicks BIGINT",
            "gross_micros DECIMAL(38,0)",
            "voided_clicks BIGINT",
            "voided_micros DECIMAL(38,0)");

    boolean agreesWith(PeriodRecount recount) {
        List<SealedPeriod.CarriedFile> sealed =
                export.seal().clickShards().get(shard).sources();
        if (sealed == null) {
            return true;
        }
        require(sealed.size() <= 1, "is more than one file in the seal");
        Optional<Path> table = sealed.stream().findAny().map(this::checked);
        try (SourceSums sums = new SourceSums(
                recount, export.seal().serviceDays(), limits, scratch.resolve("work"), SourceTable.MAX_ROWS)) {
            return sums.agreesWith(table);
        }
    }

    private Path checked(SealedPeriod.CarriedFile sealed) {
        String folder = Export.clickFolder(shard);
        require(
                sealed.name().matches("sources-.+\\.parquet")
                        && sealed.sha256().equals(export.under(folder).get(sealed.name())),
                "is missing, or not the file that the seal names");
        Path path = export.path(folder + sealed.name());
        String rows = Database.parquet(List.of(path));
        try (Database database = new Database(limits.forRows(sealed.rows()), scratch.resolve("spill"))) {
            require(ShapeCheck.columns(database, rows).equals(COLUMNS), "has other columns than its table");
            require(
                    database.number("SELECT count(*) FROM " + rows) == sealed.rows(),
                    "has other rows than the seal says");
        }
        return path;
    }

    private void require(boolean holds, String problem) {
        if (!holds) {
            throw wrong(problem);
        }
    }

    BrokenArchiveException wrong(String problem) {
        return new BrokenArchiveException(Export.clickFolder(shard) + "sources-*.parquet", problem);
    }
}
