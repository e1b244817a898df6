package clickledger.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.client.Batch;
import clickledger.client.BatchResult;
import clickledger.client.Click;
import clickledger.client.Outcome;
import clickledger.client.Outcome.Status;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** Requests arrive in any order, and some are given up. Each click's cost is the number of its row. */
class OrderedClicksTest {
    private final List<Runnable> underWay = new ArrayList<>();
    private final Map<String, List<Long>> stored = new HashMap<>();
    private final Map<String, CompletableFuture<Outcome>> lastSingles = new HashMap<>();
    private final Set<Long> lost = new HashSet<>();
    private final OrderedClicks clicks = new OrderedClicks(this::sendBatch, this::sendOne);
    private int singles;

    @ParameterizedTest
    @CsvSource({"1, 5, 0", "2, 300, 0", "3, 3000, 0", "4, 300, 20", "5, 3000, 200", "6, 30, 3"})
    void eachIdIsStoredInTheOrderOfItsRowsUpToOneThatIsGivenUp(int seed, int ids, int losses) {
        Random random = new Random(seed);
        random.longs(losses, 0, 5000).forEach(lost::add);
        // Aa and BB have one hash.
        List<Click> rows = IntStream.range(0, 5000)
                .mapToObj(row -> click((random.nextBoolean() ? "Aa" : "BB") + random.nextInt(ids), row))
                .toList();
        List<CompletableFuture<List<Outcome>>> outcomes = new ArrayList<>();

        for (int from = 0, to; from < rows.size(); from = to) {
            to = Math.min(rows.size(), from + random.nextInt(60));
            outcomes.add(send(clicks, rows.subList(from, to)));
            IntStream.range(0, random.nextInt(60) == 0 ? 500 : random.nextInt(2))
                    .forEach(_ -> answerOne(random));
        }
        CompletableFuture<?> all = CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new));
        while (!all.isDone()) {
            answerOne(random);
        }

        Map<String, List<Long>> expected = new HashMap<>();
        Set<String> givenUp = new HashSet<>();
        List<Status> statuses = new ArrayList<>();
        for (Click row : rows) {
            if (lost.contains(row.costMicros())) {
                givenUp.add(row.clickId());
            }
            statuses.add(
                    givenUp.contains(row.clickId())
                            ? Status.RETRY
                            : store(expected, row).status());
        }
        assertThat(stored).isEqualTo(expected);
        assertThat(outcomes.stream().flatMap(chunk -> chunk.join().stream()).map(Outcome::status))
                .containsExactlyElementsOf(statuses);
    }

    @Test
    void newIdsAndTheRepeatsOfConfirmedOnesWaitForNothing() {
        var _ = send(clicks, List.of(click("a", 0), click("a", 1)));
        var _ = send(clicks, List.of(click("b", 2)));
        assertThat(underWay).hasSize(2);
        underWay.removeFirst().run();

        var _ = send(clicks, List.of(click("a", 3)));
        underWay.removeLast().run();

        assertThat(stored).isEqualTo(Map.of("a", List.of(0L, 1L, 3L)));
        assertThat(singles).isZero();
    }

    @Test
    void whatABatchCannotHoldFollowsIt() {
        List<Click> rows = IntStream.range(0, Batch.MAX_ITEMS + 2)
                .mapToObj(row -> click("c" + row % Batch.MAX_ITEMS, row))
                .toList();

        CompletableFuture<List<Outcome>> outcomes = send(clicks, rows);
        while (!outcomes.isDone()) {
            answerOne(new Random(1));
        }

        assertThat(outcomes.join()).hasSameSizeAs(rows);
        assertThat(stored.get("c1")).containsExactly(1L, Batch.MAX_ITEMS + 1L);
    }

    @Test
    void noClickFollowsItsCopyInABatchThatWasRefused() {
        List<Integer> sizes = new ArrayList<>();
        OrderedClicks refused = new OrderedClicks(
                batch -> {
                    sizes.add(batch.size());
                    return CompletableFuture.failedFuture(new IllegalStateException("a wrong token"));
                },
                this::sendOne);
        var _ = send(refused, List.of(click("a", 0)));

        assertThatThrownBy(send(refused, List.of(click("a", 1)))::join).hasRootCauseMessage("a wrong token");

        assertThat(sizes).containsExactly(1, 0);
        assertThat(singles).isZero();
    }

    private static CompletableFuture<List<Outcome>> send(OrderedClicks through, List<Click> chunk) {
        Chunk.Packer<Click> packer = through.newPacker();
        chunk.forEach(packer::add);
        return packer.send(chunk);
    }

    private static Click click(String id, long row) {
        return new Click(id, 1, 1, Instant.EPOCH, row, null);
    }

    private synchronized void answerOne(Random random) {
        if (!underWay.isEmpty()) {
            underWay.remove(random.nextInt(underWay.size())).run();
        }
    }

    /** As a node, it gives up all the rest of an id's clicks in the batch. */
    private synchronized CompletableFuture<BatchResult> sendBatch(Batch batch) {
        CompletableFuture<BatchResult> result = new CompletableFuture<>();
        underWay.add(() -> {
            Set<String> givenUp = new HashSet<>();
            List<Outcome> outcomes = new ArrayList<>();
            for (String json : batch.toString().lines().toList()) {
                var item = JsonMapper.shared().readTree(json);
                Click click = click(
                        item.get("click_id").asString(), item.get("cost_micros").asLong());
                outcomes.add(answer(click, givenUp.contains(click.clickId())));
                if (!outcomes.getLast().confirmed()) {
                    givenUp.add(click.clickId());
                }
            }
            result.complete(new BatchResult(outcomes, 1));
        });
        return result;
    }

    /** As a client with a strict order. */
    private synchronized CompletableFuture<Outcome> sendOne(Click click) {
        singles++;
        CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        CompletableFuture<Outcome> before = lastSingles.put(click.clickId(), outcome);
        if (before == null) {
            underWay.add(() -> outcome.complete(answer(click, false)));
        } else {
            var _ = before.thenAccept(
                    earlier -> underWay.add(() -> outcome.complete(answer(click, !earlier.confirmed()))));
        }
        return outcome;
    }

    private Outcome answer(Click click, boolean isHeldBack) {
        return isHeldBack || lost.contains(click.costMicros())
                ? new Outcome(Status.RETRY, "unknown", null)
                : store(stored, click);
    }

    private static Outcome store(Map<String, List<Long>> into, Click click) {
        List<Long> copies = into.computeIfAbsent(click.clickId(), _ -> new ArrayList<>());
        copies.add(click.costMicros());
        return new Outcome(copies.size() == 1 ? Status.ACCEPTED : Status.DUPLICATE, null, null);
    }
}
