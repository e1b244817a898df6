package clickledger.cli.members;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class InitCommandTest {
    @ParameterizedTest
    @CsvSource({"3, replicas=3, 3, 12", "13, replicas=3, 13, 13", "3, shards=2, 2, 2", "3, ledger.shards=5, 3, 5"})
    void aNewClusterHasLedgerShardsToGrowIntoUnlessTheirNumberIsGiven(
            int nodes, String setting, int clickShards, int ledgerShards, @TempDir Path folder) throws IOException {
        String hosts =
                IntStream.range(0, nodes).mapToObj(n -> "n" + n + ".example").collect(joining(","));
        Path out = folder.resolve("out");

        assertThat(new CommandLine(new InitCommand()).execute("--node=" + hosts, "--set=" + setting, "--out=" + out))
                .isZero();

        var map = NodeConfig.read(out.resolve("node-1")).spec().initialMap();
        assertThat(map.clickShards()).hasSize(clickShards);
        assertThat(map.ledgerShards()).hasSize(ledgerShards);
    }
}
