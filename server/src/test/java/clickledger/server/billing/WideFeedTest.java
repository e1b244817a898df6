package clickledger.server.billing;

import static clickledger.server.http.FakeCluster.NOW_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.blocks.ColumnPage;
import clickledger.core.io.Cursors;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.EntryReads;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Reason;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.HttpLimits;
import clickledger.server.http.TestClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The feed of a cluster that is years old and has many shards. Each has one slice of entries that are not yet read. */
class WideFeedTest {
    private static final String PLACES = "feed entries";
    private static final long PUBLISHES = 200_000_000;
    private static final long FIRST_ID = 4_000_000_000_000_000_000L;
    private static final int ENTRIES = 30;
    private static final int DIGEST = 2_000_000;

    private FakeCluster cluster;
    private boolean marks;
    private int mostEntries = ENTRIES;

    /** As the last release wrote it. */
    record FeedCursor(String clusterId, int nextShard, List<String> places) {}

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100, 512})
    void givesEachEntryOnceWithCursorsThatAnyRequestLineTakes(int shards) {
        start(shards);
        assertThat(readFrom("")).hasSize(shards * ENTRIES).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100, 512})
    void eachShardGetsItsDigestBack(int shards) {
        marks = true;
        start(shards);
        assertThat(readFrom("")).hasSize(shards * ENTRIES).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100, 512})
    void pagesOfColumnsGiveEachEntryOnceAndTakeTurnsWithThoseOfJson(int shards) {
        marks = true;
        mostEntries = 7;
        start(shards);
        List<String> ids = new ArrayList<>();
        TestClient client = cluster.client();
        for (String cursor = ""; ; ) {
            JsonNode json = client.get("/v1/feed?limit=5&cursor=" + cursor).json();
            json.required("entries")
                    .forEach(entry -> ids.add(entry.get("entry_id").asString()));
            ColumnPage page = new ColumnPage(client.download(
                    "/v1/feed/columns?cursor=" + json.get("next_cursor").asString()));
            IntStream.range(0, page.rows()).forEach(_ -> ids.add(page.text(0)));
            cursor = page.nextCursor();
            assertThat(cursor).hasSizeLessThanOrEqualTo(7000);
            if (page.watermarkMs() != null) {
                break;
            }
        }
        assertThat(ids).hasSize(shards * ENTRIES).doesNotHaveDuplicates();
    }

    @Test
    void takesALongCursorOfTheLastRelease() {
        start(150);
        List<String> places = new ArrayList<>(Collections.nCopies(150, placeAfter(ENTRIES)));
        places.set(7, placeAfter(ENTRIES - 2));
        places.set(99, "");
        String cursor = Cursors.encode(new FeedCursor("test", 8, places));

        assertThat(cursor).hasSizeGreaterThan(4096);
        assertThat(readFrom(cursor)).hasSize(ENTRIES + 2).doesNotHaveDuplicates();
    }

    @Test
    void aShortCursorStaysOneThatTheLastReleaseTakes() {
        start(3);
        String cursor = cluster.client()
                .get("/v1/feed?limit=1")
                .json()
                .get("next_cursor")
                .asString();
        assertThat(Cursors.decode("FeedCursor", cursor, FeedCursor.class))
                .contains(new FeedCursor("test", 1, List.of(placeAfter(1), "", "")));
    }

    private List<String> readFrom(String first) {
        List<String> ids = new ArrayList<>();
        TestClient client = cluster.client();
        for (String cursor = first; ; ) {
            JsonNode page = client.get("/v1/feed?limit=23&cursor=" + cursor).json();
            page.required("entries")
                    .forEach(entry -> ids.add(entry.get("entry_id").asString()));
            cursor = page.get("next_cursor").asString();
            assertThat(cursor).hasSizeLessThanOrEqualTo(marks ? 6500 : 4000);
            if (page.get("caught_up").asBoolean()) {
                return ids;
            }
        }
    }

    private void start(int shards) {
        ClusterSpec spec = new ClusterSpec(
                "test",
                NOW_MS,
                true,
                FakeCluster.SPEC.calendar(),
                "USD",
                2,
                3,
                shards,
                ClusterSpec.Salting.HOT,
                1,
                1000);
        cluster = new FakeCluster(HttpLimits.forHeap(1L << 30), List.of(), null, spec);
        cluster.on(EntryReads.ReadFeed.class, this::read);
    }

    private EntryReads.Feed read(ShardId shard, EntryReads.ReadFeed request) {
        String place = request.page().cursor();
        long[] numbers = place == null
                ? new long[6]
                : Cursors.decode(PLACES, place, long[].class).orElseThrow();
        long from = numbers[0] > PUBLISHES ? ENTRIES : numbers[5];
        assertThat(from == 0 || placeAfter(from).equals(place)).isTrue();
        long to = Math.min(ENTRIES, from + Math.min(mostEntries, request.page().limit()));
        List<LedgerEntry> entries = LongStream.rangeClosed(from + 1, to)
                .mapToObj(revision -> new LedgerEntry(
                        FIRST_ID + shard.index(),
                        FIRST_ID,
                        NOW_MS,
                        revision,
                        Reason.LATE,
                        Amounts.ZERO,
                        Amounts.ZERO,
                        20_823,
                        PUBLISHES + 1,
                        NOW_MS,
                        NOW_MS))
                .toList();
        return new EntryReads.Feed(NOW_MS, entries, placeAfter(to), to == ENTRIES);
    }

    private String placeAfter(long entries) {
        long[] numbers = entries == ENTRIES
                ? new long[] {PUBLISHES + 1, PUBLISHES + 1, 0, 0, 0, 0, DIGEST}
                : new long[] {PUBLISHES, PUBLISHES + 1, FIRST_ID, FIRST_ID, NOW_MS / 60_000, entries, DIGEST};
        return Cursors.encode(PLACES, marks ? numbers : Arrays.copyOf(numbers, 6));
    }
}
