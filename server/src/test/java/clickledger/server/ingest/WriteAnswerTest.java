package clickledger.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.server.http.Json;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WriteAnswerTest {
    private static final List<ItemStatus> RARE = List.of(ItemStatus.PENDING, ItemStatus.RETRACTED, ItemStatus.NO_VOID);

    @Test
    void anAmbiguousVoidWithNoTimeIsAskedForOne() {
        FraudVerdict untimed = new FraudVerdict("v", "c", FraudVerdict.Action.VOID, null, null, "test");

        ItemResult result = ItemResult.stored(0, ItemStatus.AMBIGUOUS, untimed, 0);

        assertThat(result.status()).isEqualTo(WriteAnswer.Status.REJECTED);
        assertThat(result.detail()).contains("restored", "send the void again with the click's event_time");
    }

    @Test
    void itsJsonIsWhatJacksonWrites() {
        for (int seed = 0; seed < 1_000; seed++) {
            Random random = new Random(seed);
            int items = random.nextInt(200);
            List<ItemResult> results = new ArrayList<>();
            for (int index = random.nextInt(50); index < items; index += random.nextInt(1, 50)) {
                ItemStatus status =
                        random.nextInt(8) > 0 ? ItemStatus.DUPLICATE : RARE.get(random.nextInt(RARE.size()));
                results.add(ItemResult.stored(index, status));
            }
            WriteAnswer answer = WriteAnswer.of(items, results, seed % 5 == 0);

            assertThat(answer.toJson()).as("seed %d", seed).isEqualTo(Json.write(answer));
        }
    }
}
