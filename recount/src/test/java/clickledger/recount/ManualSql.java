package clickledger.recount;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.recount.Model.Sums;
import clickledger.recount.PeriodRecount.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Runs the SQL of docs/audit.md and docs/explain.md on no more files than an export would hold. */
final class ManualSql {
    /** Each shard gets the same rows under other ids, at positions that are moved by this much. So positions recur across shards. */
    private static final List<Integer> SHIFTS = List.of(0, 0, 1);

    private ManualSql() {}

    static void assertFollows(
            Model model, LocalDate period, PeriodBorders borders, Path folder, Collection<String> files)
            throws IOException {
        try (Database database = new Database(TestArchive.LIMITS, folder.resolve("spill"))) {
            export(database, borders, folder, files);
            Map<Long, Sums> invoices = new HashMap<>();
            model.windows(period)
                    .forEach((window, sums) -> invoices.merge(
                            window.advertiserId(),
                            new Sums(SHIFTS.size() * sums.clicks(), 0, SHIFTS.size() * sums.costMicros()),
                            Sums::plus));
            assertTotals(database, invoices);
            assertCauses(database, model, period);
        }
    }

    private static void export(Database database, PeriodBorders borders, Path folder, Collection<String> files)
            throws IOException {
        Path export = folder.resolve("export");
        for (SegmentFiles.Kind kind : SegmentFiles.Kind.values()) {
            String name = kind.label() + ".parquet";
            Path empty = Files.createDirectories(export.resolve("empty")).resolve(name);
            database.execute("COPY " + kind.noRows() + " TO " + Database.literal(empty));
            List<Path> own = files.stream()
                    .filter(file -> file.startsWith(kind.label()))
                    .map(folder::resolve)
                    .toList();
            for (int shard = 0; shard < SHIFTS.size() && !own.isEmpty(); shard++) {
                Path file = Files.createDirectories(export.resolve("click-" + shard))
                        .resolve(name);
                database.execute(
                        "COPY (SELECT * REPLACE ('%d' || click_id AS click_id, position + %d AS position) FROM %s) TO %s"
                                .formatted(
                                        shard, SHIFTS.get(shard), Database.parquet(own, true), Database.literal(file)));
            }
        }
        Files.writeString(
                export.resolve("seal.json"),
                "{\"start_ms\": %d, \"end_ms\": %d, \"cut_ms\": %d}"
                        .formatted(borders.startMs(), borders.endMs(), borders.cutMs()));
        database.execute("SET file_search_path = " + Database.literal(export));
    }

    private static void assertTotals(Database database, Map<Long, Sums> invoices) throws IOException {
        Sums none = new Sums(0, 0, 0);
        String script = printed("audit");
        List<Sums> totals = new ArrayList<>();
        database.query(script, row -> totals.add(new Sums(row.getLong(1), 0, row.getLong(2))));
        assertThat(totals).containsExactly(invoices.values().stream().reduce(none, Sums::plus));

        Map<Long, Sums> found = new HashMap<>();
        database.query(
                script.substring(script.indexOf("WITH cuts"))
                        .replace("AS cost_micros", "AS cost_micros, advertiser_id")
                        .replace(";", " GROUP BY advertiser_id"),
                row -> found.put(row.getLong(3), new Sums(row.getLong(1), 0, row.getLong(2))));
        found.values().removeIf(none::equals);
        invoices.values().removeIf(none::equals);
        assertThat(found).isEqualTo(invoices);
    }

    /** Every click behind the period's entries is listed, and nothing that is no click. */
    private static void assertCauses(Database database, Model model, LocalDate period) throws IOException {
        database.execute("CREATE TABLE asked (advertiser_id BIGINT, ad_id BIGINT, minute BIGINT)");
        Set<Window> windows = model.windows(period).keySet();
        database.append(
                "asked",
                rows -> windows.forEach(window ->
                        rows.accept(new Object[] {window.advertiserId(), window.adId(), window.startMs() / 60_000})));
        String oneWindow = "c.advertiser_id = 14879 AND c.ad_id = 414879 AND c.event_time_ms // 60000 = 29986439";
        String script = printed("explain");
        assertThat(script).contains(oneWindow);
        Set<List<Object>> listed = new HashSet<>();
        database.query(
                script.replace(oneWindow, "(c.advertiser_id, c.ad_id, c.event_time_ms // 60000) IN (FROM asked)"),
                row -> listed.add(List.of(row.getString("click_id"), row.getLong("stamp_ms"))));

        Set<List<Object>> lacking = inEveryShard(model.changedClicks(period).stream()
                .filter(click -> windows.contains(
                        new Window(click.advertiserId(), click.adId(), click.eventTimeMs() / 60_000 * 60_000)))
                .toList());
        lacking.removeAll(listed);
        assertThat(lacking).as("causes that are not listed").isEmpty();
        listed.removeAll(inEveryShard(model.clicks()));
        assertThat(listed).as("duplicates that are listed as clicks").isEmpty();
    }

    private static Set<List<Object>> inEveryShard(Collection<LogRow.Attempt> clicks) {
        Set<List<Object>> all = new HashSet<>();
        for (int shard = 0; shard < SHIFTS.size(); shard++) {
            for (LogRow.Attempt click : clicks) {
                all.add(List.of(shard + click.clickId(), click.stampMs()));
            }
        }
        return all;
    }

    private static String printed(String page) throws IOException {
        return Files.readString(Path.of("../docs/" + page + ".md")).replaceAll("(?s).*```sql(.*?)```.*", "$1");
    }
}
