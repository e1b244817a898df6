package clickledger.core.clicks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BoundaryPlannerTest {
    @Test
    void eachOf64ShardsHasSegmentsOfItsOwnSizeAndNoneLosesOverAQuarter() {
        assertThat(IntStream.range(0, 64).mapToObj(BoundaryPlanner::twentiethsOff))
                .doesNotHaveDuplicates()
                .allMatch(twentieths -> twentieths >= 0 && twentieths < 5);
    }
}
