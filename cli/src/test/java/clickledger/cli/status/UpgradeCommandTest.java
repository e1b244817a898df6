package clickledger.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class UpgradeCommandTest {
    @ParameterizedTest
    @ValueSource(strings = {"rolling", "ready"})
    void theWayBackFromFormatVersion2NamesItsOnlyRelease(String state) {
        assertThat(summary(2, state)).contains("go back", "to 0.3.0, but to no earlier release");
        assertThat(summary(3, state)).contains("go back").doesNotContain("0.3.0");
    }

    private static String summary(int version, String state) {
        return UpgradeCommand.summary(
                JsonMapper.shared().valueToTree(Map.of("format_version", version, "state", state)));
    }
}
