package clickledger.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.migration.Migration;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.StateDigest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.dataformat.cbor.CBORMapper;

class ControlDigestsTest {
    private static final CBORMapper CBOR = new CBORMapper();

    /** A replica that replays the same entries saves the same state in other bytes, and would be outvoted. */
    @Test
    void aCheckpointOf020IsNotComparedButOneOfThisReleaseIs() {
        byte[] clock = CBOR.writeValueAsBytes(Map.of("nowMs", 1_800_000_000_000L));
        byte[] old = CBOR.writeValueAsBytes(Map.of("format", 1, "concerns", Map.of("clock", clock)));
        Checkpoint translated = new Checkpoint(7, Migration.checkpointState(ShardId.CONTROL, old), List.of());
        Checkpoint savedAgain = new Checkpoint(7, ControlReplica.edit(translated, _ -> {}), List.of());

        assertThat(digests(translated)).isEmpty();
        assertThat(digests(savedAgain)).extracting(StateDigest::name).containsExactly("the state after entry 7");
    }

    private static List<StateDigest> digests(Checkpoint checkpoint) {
        return ControlReplica.factory(Map.of()).digests(ShardId.CONTROL, checkpoint);
    }
}
