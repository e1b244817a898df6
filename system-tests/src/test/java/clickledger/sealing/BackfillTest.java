package clickledger.sealing;

import static clickledger.contract.Api.click;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.support.Command;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A sender's outage of three days on three real nodes, from the rejected backlog to the verified exports. Meanwhile its first day turns cold, and a shard is born. */
@StartsFirst
class BackfillTest {
    private static final Instant START = Instant.parse("2027-01-05T12:00:00Z");
    private static final int CLICKS = 1000;
    private static final int TOO_OLD = 668;
    private static final long COST_MICROS = 300;

    @TempDir
    Path folder;

    @AutoClose
    private ManualCluster cluster;

    private final List<Map<String, Object>> backlog = IntStream.range(0, CLICKS)
            .mapToObj(i -> click("c" + i, i % 10 == 0 ? 18 : 17, 1, START.plusSeconds(259L * i), COST_MICROS))
            .toList();

    @Test
    void everyClickIsBilledOnceAndARuleRevertsTheBackfill() throws IOException {
        cluster = new ManualCluster(
                folder.resolve("cluster"),
                START.toString(),
                Map.of(
                        "shards",
                        "1",
                        "retention.hot",
                        "1d",
                        "cold.dir",
                        folder.resolve("cold").toString()));
        rejectTheBacklog();
        awaitColdArchive();
        run("nodes", "shards", "2").succeeded();
        // The hand-over has put the shards' stamps a millisecond ahead of the clock.
        cluster.publish();
        backfill();
        assertThat(cluster.node(2).clicksOf(17)).isEqualTo(899);
        ManualCluster.eventually().until(() -> {
            cluster.publish();
            return cluster.node(2).clicksOf(18) == 83;
        });

        cluster.setClock(Instant.parse("2027-01-09T12:00:00Z"));
        JsonNode recount = cluster.awaitSeal("2027-01-08").get("recount");
        assertThat(Api.row(recount, "clicks", "adjustments")).isEqualTo("981 0");
        // A write that had to be repeated is archived each time.
        long tooOld = recount.get("too_old").longValue();
        assertThat(tooOld).isPositive().matches(attempts -> attempts % TOO_OLD == 0);
        assertThat(recount.get("too_old_cost_micros").longValue()).isEqualTo(tooOld * COST_MICROS);
        assertThat(cluster.node(3)
                        .read("/v1/clicks?click_id=c2&event_time=" + START.plusSeconds(518))
                        .get("attempts")
                        .findValuesAsString("backfill"))
                .contains("outage");

        cluster.setClock(Instant.parse("2027-01-11T12:00:00Z"));
        run(
                        "void",
                        "--backfill",
                        "outage",
                        "--from",
                        "2027-01-05T00:00:00Z",
                        "--to",
                        "2027-01-09T00:00:00Z",
                        "--reason",
                        "wrong file",
                        "--apply")
                .succeeded();
        cluster.setClock(Instant.parse("2027-01-12T12:00:00Z"));
        assertThat(Api.row(cluster.awaitSeal("2027-01-11").get("recount"), "clicks", "adjustments"))
                .isEqualTo("-649 0");
        for (int day = 5; day <= 11; day++) {
            run(
                            "export",
                            "--period",
                            "2027-01-%02d".formatted(day),
                            "--into",
                            folder.resolve("audit").toString())
                    .succeeded();
        }
        assertThat(Command.clickledger("verify", folder.resolve("audit"))
                        .succeeded()
                        .out())
                .contains("2027-01-11");
        assertThat(new ForgedExport(folder.resolve("audit/2027-01-08")).totalByTheManual())
                .containsExactly(981L, 981 * COST_MICROS);
        assertThat(new ForgedExport(folder.resolve("audit/2027-01-11")).totalByTheManual())
                .containsExactly(-649L, -649 * COST_MICROS);
    }

    private void awaitColdArchive() {
        ManualCluster.eventually().ignoreExceptions().until(() -> {
            try (Stream<Path> files = Files.walk(folder.resolve("cold"))) {
                return files.filter(file -> file.getFileName().toString().startsWith("attempts-"))
                                .count()
                        >= ManualCluster.NODES;
            }
        });
    }

    /** Two clicks get through before the outage. A void and a rule come during it, and are long over when it ends. */
    private void rejectTheBacklog() {
        cluster.store("/v1/clicks", backlog.subList(0, 2));
        cluster.store("/v1/verdicts", List.of(Api.verdict("v", "c5", "void")));
        run(
                        "void",
                        "--advertiser",
                        "18",
                        "--from",
                        "2027-01-05T00:00:00Z",
                        "--to",
                        "2027-01-06T00:00:00Z",
                        "--reason",
                        "bots",
                        "--apply")
                .succeeded();
        cluster.setClock(Instant.parse("2027-01-08T12:00:00Z"));
        cluster.awaitSeal("2027-01-07");
        ManualCluster.eventually()
                .until(() ->
                        Api.row(cluster.node(1).read("/v1/rules/1"), "state").equals("done"));
        Api.Answer answer = ManualCluster.eventually()
                .until(() -> cluster.node(1).post("/v1/clicks", backlog), it -> it.status() == 422);
        assertThat(answer.json().get("rejected").intValue()).isEqualTo(TOO_OLD);
    }

    private void backfill() throws IOException {
        Path file = folder.resolve("backlog.ndjson");
        Files.write(
                file,
                backlog.stream().map(JsonMapper.shared()::writeValueAsString).toList());
        assertThat(cluster.node(1).post("/v1/backfill", backlog).status()).isEqualTo(400);
        assertThat(run("backfill", "--name", "a b", file.toString()).err()).contains("name must be");
        assertThat(run("backfill", "--name", "outage", file.toString(), file.toString())
                        .succeeded()
                        .out())
                .contains(
                        "666 new, 1,334 duplicate",
                        "cost 0.199800 USD",
                        "rule 1 would void 16 of them",
                        "nothing was changed");
        run("backfill", "--name", "outage", "--apply", file.toString()).succeeded();
        assertThat(Api.row(cluster.store("/v1/backfill?name=again", backlog), "accepted", "duplicate"))
                .isEqualTo("0 1000");
        cluster.publish();
    }

    private Command run(String... arguments) {
        return Command.run(cluster.local().directory(), arguments);
    }
}
