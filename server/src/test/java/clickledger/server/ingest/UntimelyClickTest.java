package clickledger.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.ItemStatus;
import clickledger.server.ingest.WriteAnswer.Code;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import org.junit.jupiter.api.Test;

class UntimelyClickTest {
    private static final long EVENT_TIME_MS = 1_804_950_500_203L;

    @Test
    void aClickAheadOfItsShardIsNotCalledOldByAnotherShardsLaterStamp() {
        ItemResult result = ItemResult.untimely(0, ItemStatus.IN_FUTURE, EVENT_TIME_MS, false, EVENT_TIME_MS + 916);

        assertThat(result.code()).isEqualTo(Code.IN_FUTURE);
    }
}
