package clickledger.recount;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Compares the rows that {@link ClickChanges} writes with the model's. */
final class ClickRows {
    private record Key(LogRow.Attempt click, String source, String change) {}

    private ClickRows() {}

    static void assertFollow(
            List<Model.Change> expected, ClickChanges changes, List<GrownArchives.Shard> shards, Path folder) {
        Map<Key, List<String>> verdictIds = new HashMap<>();
        List<Key> wanted = new ArrayList<>();
        for (Model.Change change : expected) {
            LogRow.Attempt click = change.click();
            wanted.add(new Key(
                    new LogRow.Attempt(
                            click.stampMs(),
                            click.clickId(),
                            click.advertiserId(),
                            click.adId(),
                            click.eventTimeMs(),
                            click.costMicros()),
                    click.source(),
                    change.change()));
            verdictIds.put(wanted.getLast(), change.verdictIds());
        }
        List<Key> found = new ArrayList<>();
        try (changes;
                Database database = new Database(TestArchive.LIMITS, folder.resolve("spill"))) {
            shards.forEach(
                    shard -> changes.add(shard.share(), shard.manifest(), OldRows.IN_WHOLE_FILES, folder::resolve));
            database.set("rows", Database.parquet(changes.finish().files()));
            database.query("SELECT epoch_ms(received_at), epoch_ms(event_time), * FROM ${rows}", row -> {
                Key key = new Key(
                        new LogRow.Attempt(
                                row.getLong(1),
                                row.getString("click_id"),
                                row.getLong("advertiser_id"),
                                row.getLong("ad_id"),
                                row.getLong(2),
                                row.getLong("cost_micros")),
                        row.getString("source"),
                        row.getString("change"));
                long sign = key.change().equals("voided") ? -1 : 1;
                assertThat(row.getLong("clicks_delta")).isEqualTo(sign);
                assertThat(row.getLong("cost_delta_micros"))
                        .isEqualTo(sign * key.click().costMicros());
                assertThat(verdictIds.get(key))
                        .as("%s", key)
                        .contains(Objects.requireNonNullElse(row.getString("verdict_id"), ""));
                found.add(key);
            });
        }
        assertThat(found).hasSameSizeAs(wanted).doesNotHaveDuplicates();
    }
}
