package clickledger.core.sealing;

import static java.math.BigInteger.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.MemoryFileStore;
import clickledger.core.io.Wire;
import clickledger.core.model.ByShard;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SealChainTest {
    private static final int FIRST = 20_000;
    private static final int SHARDS = 3;

    private final MemoryFileStore files = new MemoryFileStore();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void answersAsAListOfAllSealsWouldWheneverItWasFiled(long seed) {
        Random random = new Random(seed);
        int restoredAt = random.nextInt(300);
        List<Seal> all = new ArrayList<>();
        SealChain chain = SealChain.EMPTY;
        SealChain captured = chain;
        for (int day = 0; day < 300; day++) {
            all.add(seal(FIRST + day, day < restoredAt ? "old" : "new"));
            chain = chain.plus(all.getLast());
            if (random.nextInt(20) == 0) {
                chain = Wire.decode(Wire.encode(captured.filed(files).followedBy(chain)), SealChain.class);
                captured = chain;
            } else if (random.nextBoolean()) {
                captured = chain;
            }
        }
        chain = chain.filed(files);

        assertThat(chain.seals()).hasSizeBetween(SealChain.VOLUME_SEALS, 2 * SealChain.VOLUME_SEALS - 1);
        assertThat(Wire.encode(chain)).isEqualTo(Wire.encode(new SealChain(all, null).filed(new MemoryFileStore())));
        assertThat(chain.last()).isEqualTo(all.getLast());
        assertThat(chain.inheritedBy("new")).isEqualTo(restoredAt);
        assertThat(chain.between(files, FIRST, FIRST + 999)).isEqualTo(all);
        for (int day = 0; day < all.size(); day++) {
            int shard = random.nextInt(SHARDS);
            Seal seal = all.get(day);
            MemoryFileStore needed = chain.isFiled(seal.period()) ? files : new MemoryFileStore();
            assertThat(chain.between(needed, seal.period(), seal.period() + 1)).containsExactly(seal);
            assertThat(chain.numbering(seal.period(), shard))
                    .isEqualTo(new GetNumbering.Numbering(
                            seal.clusterId(),
                            seal.ledgers().get(ShardId.ledger(shard)).firstInvoiceNumber()));
        }
    }

    private static Seal seal(int period, String clusterId) {
        List<Seal.LedgerClose> ledgers = IntStream.range(0, SHARDS)
                .mapToObj(shard -> new Seal.LedgerClose("", 0, ZERO, 0, 10L * period + shard, null, null))
                .toList();
        Reconciliation none = new Reconciliation(0, 0, 0, 0, 0, 0, ZERO, 0, ZERO, 0, 0, ZERO, 0, 0, ZERO, null, null);
        return new Seal(
                clusterId,
                period,
                "USD",
                0,
                0,
                0,
                0,
                ZERO,
                none,
                ByShard.none(),
                ByShard.inIdOrder(ledgers),
                "",
                "" + period,
                null,
                null,
                false,
                null);
    }
}
