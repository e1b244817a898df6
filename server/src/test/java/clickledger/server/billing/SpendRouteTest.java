package clickledger.server.billing;

import static clickledger.server.http.FakeCluster.NOW_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.Cursors;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.PublishMark;
import clickledger.core.ledger.SpendReads.AdSpend;
import clickledger.core.ledger.SpendReads.Place;
import clickledger.core.ledger.SpendReads.ReadSpend;
import clickledger.core.ledger.SpendReads.Spend;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import clickledger.server.billing.SpendCursor.Position;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.HttpLimits;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The gateway's side of spend, over shards that are years old and have long ids. */
class SpendRouteTest {
    private static final String PATH = "/v1/spend?day=2027-01-05";
    private static final long PUBLISH = 200_000_000;
    private static final long FIRST_ID = 4_000_000_000_000_000_000L;
    private static final int ADS = 7;

    /** A request line has 8 KiB. */
    private static final int MOST_CHARACTERS = 6500;

    private static final PublishMark MARK = new PublishMark(PUBLISH, 2_000_000);

    @AutoClose
    private FakeCluster cluster;

    @ParameterizedTest
    @CsvSource({"1, 7", "3, 1", "3, 5", "100, 23", "512, 600"})
    void givesEachAdOnceWithCursorsThatARequestLineTakes(int shards, int limit) {
        start(shards);
        List<String> ads = new ArrayList<>();
        JsonNode page;
        String cursor = "";
        do {
            page = cluster.client()
                    .get(PATH + "&limit=" + limit + "&cursor=" + cursor)
                    .json();
            assertThat(page.required("ads").size()).isLessThanOrEqualTo(limit);
            page.get("ads").forEach(ad -> ads.add(ad.toString()));
            cursor = page.get("next_cursor").asString();
            assertThat(cursor).hasSizeLessThan(MOST_CHARACTERS);
        } while (!page.get("caught_up").asBoolean());

        assertThat(ads).hasSize(shards * ADS).doesNotHaveDuplicates();
        assertThat(Instant.parse(page.get("watermark").asString()).toEpochMilli())
                .isEqualTo(NOW_MS - shards + 1);
    }

    @Test
    void aShardThatIsStillSummingHoldsBackNoOther() {
        start(2);
        cluster.on(ReadSpend.class, (shard, read) -> shard.index() == 0 ? Spend.UNFINISHED : read(shard, read));

        JsonNode page = cluster.client().get(PATH).json();

        assertThat(page.get("ads")).hasSize(ADS);
        assertThat(page.get("caught_up").asBoolean()).isFalse();
        assertThat(page.get("watermark").isNull()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"3", "7"})
    void theShardGetsItsMarkBackAlsoFromACursorWithoutOne(int limit) {
        record OldCursor(String clusterId, int day, byte[] packedPlaces) {}
        start(1);
        List<Optional<PublishMark>> marks = new CopyOnWriteArrayList<>();
        cluster.on(ReadSpend.class, (shard, read) -> {
            marks.add(Optional.ofNullable(read.seen()));
            return read(shard, read);
        });
        OldCursor old = new OldCursor("test", 20_823, new byte[3]);

        String cursor = Cursors.encode("SpendCursor", old);
        for (int page = 0; page < 3; page++) {
            cursor = cluster.client()
                    .get(PATH + "&limit=" + limit + "&cursor=" + cursor)
                    .json()
                    .get("next_cursor")
                    .asString();
        }

        assertThat(marks).containsExactly(Optional.empty(), Optional.of(MARK), Optional.of(MARK));
    }

    @Test
    void aCursorOfAnotherDayOrClusterIsRefused() {
        start(1);
        String ofYesterday = Cursors.encode(SpendCursor.of("test", 20_822, List.of(Position.START)));
        String ofAnother = Cursors.encode(SpendCursor.of("other", 20_823, List.of(Position.START)));

        assertThat(cluster.client().get(PATH + "&cursor=" + ofYesterday).detail())
                .contains("for the day 2027-01-04");
        assertThat(cluster.client().get(PATH + "&cursor=" + ofAnother).detail()).contains("another cluster");
        assertThat(cluster.client().get(PATH + "&cursor=nonsense").status()).isEqualTo(400);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            gzip                | true
            br, GZIP , zstd     | true
            gzip;q=0.05         | true
            gzip; q=1.0, br     | true
            gzip;q=0            | false
            gzip ; q=0.000, br  | false
            br, notgzip         | false
            """)
    void gzipIsSentOnlyToThoseWhoTakeIt(String accepted, boolean isPacked) {
        start(1);
        assertThat(cluster.client()
                        .send("GET", PATH, new byte[0], "Accept-Encoding", accepted)
                        .join()
                        .headers()
                        .allValues("content-encoding"))
                .isEqualTo(isPacked ? List.of("gzip") : List.of());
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
        cluster.on(ReadSpend.class, SpendRouteTest::read);
    }

    private static Spend read(ShardId shard, ReadSpend read) {
        assertThat(read.seen()).isIn(null, MARK);
        List<AdSpend> ads = LongStream.range(FIRST_ID, FIRST_ID + ADS)
                .filter(ad ->
                        read.after().publish() <= PUBLISH && ad > read.after().adId())
                .mapToObj(ad -> new AdSpend(new Place(PUBLISH, FIRST_ID + shard.index(), ad), Amounts.ZERO))
                .toList();
        return new Spend(NOW_MS - shard.index(), ads, true, MARK).cutTo(read.limit());
    }
}
