package clickledger.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import clickledger.bench.traffic.RequestShape.Request;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestShapeTest {
    private static List<Request> requests(RequestShape shape, long attempts) {
        long block = shape.blockAttempts();
        return LongStream.iterate(0, first -> first < attempts, first -> first + block)
                .mapToObj(first -> shape.cut(first, Math.min(attempts, first + block)))
                .flatMap(List::stream)
                .toList();
    }

    @Test
    void byDefaultEachRequestIsFullAndDueWithItsLastAttempt() {
        assertThat(requests(new RequestShape(100, false, false), 250))
                .containsExactly(new Request(0, 100, 99), new Request(100, 200, 199), new Request(200, 250, 249));
    }

    @ParameterizedTest
    @CsvSource({"1, true, true", "7, true, false", "7, false, true", "100, true, true", "10000, true, true"})
    void eachAttemptIsSentOnceInOrderAndWithinASecondOfItsTime(int size, boolean mixed, boolean uneven) {
        long attempts = 1_000L * size + 3;
        long nsPerAttempt = 100_000_000 / size;
        long next = 0;
        long lastDueNs = 0;
        for (Request request : requests(new RequestShape(size, mixed, uneven), attempts)) {
            long dueNs = request.dueNs(index -> index * nsPerAttempt);
            assertThat(request.first()).isEqualTo(next);
            assertThat(request.end() - request.first()).isBetween(1L, 10_000L);
            assertThat(dueNs).isGreaterThanOrEqualTo(lastDueNs);
            assertThat(dueNs - (request.end() - 1) * nsPerAttempt).isBetween(-1_000_000_000L, 1_000_000_000L);
            next = request.end();
            lastDueNs = dueNs;
        }
        assertThat(next).isEqualTo(attempts);
    }

    @Test
    void mixedSizesKeepTheirMean() {
        IntSummaryStatistics sizes = requests(new RequestShape(10, true, false), 200_000).stream()
                .mapToInt(request -> (int) (request.end() - request.first()))
                .summaryStatistics();

        assertThat(sizes.getAverage()).isCloseTo(10, withinPercentage(3));
        assertThat(sizes.getMin()).isOne();
        assertThat(sizes.getMax()).isGreaterThan(60);
    }

    @Test
    void unevenGapsAreExponential() {
        List<Request> all = requests(new RequestShape(100, false, true), 2_000_000);
        long longGaps = IntStream.range(1, all.size())
                .filter(i -> all.get(i).moment() - all.get(i - 1).moment() > 200)
                .count();

        assertThat((double) longGaps / all.size()).isCloseTo(Math.exp(-2), withinPercentage(10));
    }
}
