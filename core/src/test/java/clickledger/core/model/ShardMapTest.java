package clickledger.core.model;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import clickledger.core.io.Wire;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class ShardMapTest {
    private static final ByShard<KeyRange> ONE_SHARD = ByShard.inIdOrder(List.of(KeyRange.ALL));

    @Test
    void version0IsTheFormulaOfEveryReleaseForEveryCountOfShards() {
        Random random = new Random(1);
        for (int clicks = 1; clicks <= 512; clicks++) {
            int ledgers = 513 - clicks;
            ShardMap map = ShardMap.initial(clicks, ledgers);
            assertThat(map.version()).isZero();
            for (long partition = 0; partition < 512; partition++) {
                ShardId owner = ShardId.click((int) (partition * clicks / 512));
                assertThat(map.clickShardOfKey(partition << 23)).isEqualTo(owner);
                assertThat(map.clickShardOfKey(((partition + 1) << 23) - 1)).isEqualTo(owner);
            }
            for (int i = 0; i < 500; i++) {
                String id = i % 2 == 0 ? "c" + random.nextInt() : new UUID(random.nextLong(), i).toString();
                CRC32C crc = new CRC32C();
                crc.update(id.getBytes(US_ASCII));
                ShardId click = ShardId.click((int) (crc.getValue() % 512 * clicks / 512));
                assertThat(map.clickShardOf(id)).as(id).isEqualTo(click);
                assertThat(map.rangeOf(click).contains(Partitions.keyOfClickId(id)))
                        .isTrue();

                long advertiser = random.nextLong(1, Long.MAX_VALUE >> random.nextInt(60));
                ShardId ledger =
                        ShardId.ledger((int) (advertiser % 1_000_003 * 618_041 % 1_000_003 % 512 * ledgers / 512));
                assertThat(map.ledgerShardOf(advertiser)).isEqualTo(ledger);
                assertThat(map.rangeOf(ledger).contains(Partitions.keyOfAdvertiser(advertiser)))
                        .isTrue();
            }
        }
    }

    /** Backups store their checkpoints in this order. */
    @Test
    void itListsClickShardsThenLedgerShardsThenControl() {
        assertThat(ShardMap.initial(2, 1).allShards())
                .containsExactly(ShardId.click(0), ShardId.click(1), ShardId.ledger(0), ShardId.CONTROL);
    }

    @Test
    void keysFindTheirOwnersWhereverRangesAreCut() {
        Random random = new Random(2);
        List<KeyRange> ranges = new ArrayList<>(ONE_SHARD.values());
        while (ranges.size() < 600) {
            int parent = random.nextInt(ranges.size());
            KeyRange whole = ranges.get(parent);
            if (whole.end() - whole.from() > 1) {
                long border = random.nextLong(whole.from() + 1, whole.end());
                ranges.set(parent, new KeyRange(whole.from(), border));
                ranges.add(new KeyRange(border, whole.end()));
            }
            ShardMap map = new ShardMap(List.of(), ByShard.inIdOrder(ranges), ONE_SHARD);
            for (int id = 0; id < ranges.size(); id++) {
                assertThat(map.clickShardOfKey(ranges.get(id).from())).isEqualTo(ShardId.click(id));
                assertThat(map.clickShardOfKey(ranges.get(id).end() - 1)).isEqualTo(ShardId.click(id));
            }
        }
    }

    @Test
    void numberedIdsSpreadWithinAPartition() {
        int[] quarters = new int[4];
        IntStream.range(0, 2_048_000)
                .mapToLong(number -> Partitions.keyOfClickId("click-" + number))
                .filter(key -> Partitions.ofKey(key) == 7)
                .forEach(key -> quarters[(int) ((key >> 21) & 3)]++);
        assertThat(IntStream.of(quarters)).allSatisfy(ids -> assertThat(ids).isBetween(900, 1100));
    }

    @Test
    void rangesMustHoldEveryKeyOnce() {
        long end = KeyRange.ALL.end();
        for (List<KeyRange> wrong : List.of(
                List.<KeyRange>of(),
                List.of(new KeyRange(1, end)),
                List.of(new KeyRange(0, end - 1)),
                List.of(new KeyRange(0, end + 1)),
                List.of(new KeyRange(0, 5), new KeyRange(6, end)),
                List.of(new KeyRange(0, 6), new KeyRange(5, end)),
                List.of(new KeyRange(0, 0), KeyRange.ALL))) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> new ShardMap(List.of(), ByShard.inIdOrder(wrong), ONE_SHARD));
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> new ShardMap(List.of(), ONE_SHARD, ByShard.inIdOrder(wrong)));
        }
    }

    @Test
    void valuesByShardHaveTheBytesOfAList() {
        record Listed(List<KeyRange> ranges) {}
        record Keyed(ByShard<KeyRange> ranges) {}
        byte[] stored = Wire.pack(new Listed(List.of(new KeyRange(5, 9), new KeyRange(0, 5))));

        Keyed read = Wire.unpack(stored, Keyed.class);

        assertThat(read.ranges().get(ShardId.click(1))).isEqualTo(new KeyRange(0, 5));
        assertThat(read.ranges().has(ShardId.click(2))).isFalse();
        assertThat(Wire.pack(read)).isEqualTo(stored);
    }
}
