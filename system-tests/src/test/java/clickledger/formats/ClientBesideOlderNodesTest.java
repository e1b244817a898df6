package clickledger.formats;

import static clickledger.contract.ManualCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.Launch;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.client.Batch;
import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.client.Outcome.Status;
import clickledger.client.Try;
import clickledger.support.QuickStart;
import clickledger.support.Release;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

/** The Java client halfway through an upgrade, when only node 1 takes packed clicks. */
@StartsFirst
@ResourceLock(Fixture.BOOT_MARKS)
class ClientBesideOlderNodesTest {
    @TempDir
    Path folder;

    @AfterEach
    void killNodes() throws IOException {
        LocalCluster.nodesIn(folder).forEach(LocalNode::kill);
    }

    @Test
    void clicksThatWerePackedForOneNodeAreDuplicatesAsJsonAtAnother() throws IOException {
        LocalCluster local = Fixture.unpack("0.4.0-grown", folder);
        Release last = Release.V0_4_1.built();
        local.start(last.launch(Launch.BRIEF.jvmOptions()));
        eventually().until(() -> local.nodes().stream().allMatch(LocalCluster::isReady));
        assertThat(last.run(List.of("upgrade", "finish", "--dir=" + folder))).contains("format version 4");
        local.node(1).kill();
        local.node(1).start(QuickStart.NODE);
        eventually().until(() -> LocalCluster.isReady(local.node(1)));

        try (ClickLedgerClient newer = clientOf(local, 1);
                ClickLedgerClient older = clientOf(local, 2)) {
            Instant now = Instant.parse(newer.get("/v1/status").required("now").asString());
            Batch.Builder clicks = new Batch.Builder(Batch.Kind.CLICKS);
            clicks.add(new Click("free", 17, 4211, now, -1, null));
            for (int click = 0; click < 1000; click++) {
                clicks.add(new Click(new UUID(60, click).toString(), 17, 4211, now, 1, "pub-é"));
            }
            Batch batch = clicks.build();
            List<Try> packed = new CopyOnWriteArrayList<>();
            List<Try> plain = new CopyOnWriteArrayList<>();
            List<Outcome> first = newer.send(batch, packed::add).join().outcomes();
            List<Outcome> second = older.send(batch, plain::add).join().outcomes();

            assertThat(packed).extracting(Try::status).doesNotContain(400, 415);
            assertThat(plain).extracting(Try::status).containsOnlyOnce(415);
            assertThat(first.getFirst().code()).isEqualTo("invalid");
            assertThat(second.getFirst()).isEqualTo(first.getFirst());
            assertThat(first.stream().skip(1)).allMatch(Outcome::confirmed);
            assertThat(second.stream().skip(1)).allMatch(outcome -> outcome.status() == Status.DUPLICATE);
        }
    }

    private static ClickLedgerClient clientOf(LocalCluster local, int node) throws IOException {
        return ClickLedgerClient.to(local.node(node).url())
                .token(local.token())
                .routing(false)
                .open();
    }
}
