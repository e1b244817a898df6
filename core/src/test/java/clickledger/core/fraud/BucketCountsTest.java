package clickledger.core.fraud;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.explain.Search.Burst;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketCountsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 6, 7, 100, 254, 255, 1000})
    void eachBucketPassesTheLimitByItsOwnClicksAlone(int limit) {
        BucketCounts counts = new BucketCounts(limit);
        Map<Integer, Integer> model = new HashMap<>();
        Random random = new Random(limit);
        for (int click = 0; click < 500 * limit; click++) {
            // Neighbours in one word, and buckets that would share a count in a smaller table.
            int bucket = (random.nextInt(4) + 1) * (Burst.BUCKETS / 4) - 1 - random.nextInt(70);

            assertThat(counts.add(bucket)).isEqualTo(model.merge(bucket, 1, Integer::sum) > limit);
        }
    }
}
