package clickledger.server.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.server.recount.ArchiveFiles;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArchiveDownloadTest {
    private final Refusal noFile = new Refusal(Refusal.Code.NOT_FOUND, "no such file");

    /** A piece is the number of its node. */
    private final ThreeNodes nodes = new ThreeNodes(node -> new ArchiveFiles.Piece(new byte[] {(byte) node}));

    @Test
    void theFirstCopiesAreThoseOfAllReplicasWhoeverIsAsked() {
        assertThat(IntStream.range(0, 3).map(this::sourceOf)).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void aReplicaThatLacksTheFileOrIsSilentIsPassedOver() {
        nodes.refusals.put(1, noFile);
        nodes.beUnavailable(3, "no answer");

        assertThat(IntStream.range(0, 3).map(this::sourceOf)).containsExactly(2, 2, 2);
    }

    @Test
    void aFileIsNotFoundOnlyIfNoReplicaMayHaveIt() {
        List.of(1, 2, 3).forEach(node -> nodes.refusals.put(node, noFile));
        assertThatThrownBy(() -> sourceOf(0)).hasCause(noFile);

        nodes.beUnavailable(2, "no answer");
        IntStream.range(0, 3)
                .forEach(copy -> assertThatThrownBy(() -> sourceOf(copy)).hasMessageContaining("no answer"));
    }

    private int sourceOf(int copy) {
        ArchiveDownload download = new ArchiveDownload(nodes, ShardId.click(0), "attempts-click-0-0000000007.parquet");
        byte[] start = download.first(copy).join();
        assertThat(download.next().join())
                .as("the rest comes from the same replica")
                .isEqualTo(start);
        return start[0];
    }
}
