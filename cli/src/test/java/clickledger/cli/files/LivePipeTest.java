package clickledger.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pipe that stays open, as from {@code tail -F}. */
class LivePipeTest implements RowSource.Listener {
    private static final class WouldWait extends RuntimeException {}

    private static final class OpenPipe extends StringReader {
        private int left;

        OpenPipe(String text) {
            super(text);
            left = text.length();
        }

        @Override
        public int read(char[] into, int offset, int length) throws IOException {
            if (left == 0) {
                throw new WouldWait();
            }
            int count = super.read(into, offset, length);
            left -= count;
            return count;
        }

        @Override
        public boolean ready() {
            return left > 0;
        }
    }

    private final List<String> heard = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "click_id\na\nb\n",
                "click_id,reason\r\na,bot\r\nb,\"two\r\nlines\"\r\n",
                "click_id\treason\ra\tbot\rb\t\r",
                "click_id,reason,note,,\na,bot,,,\nb,bot,x,,\n",
                "Vendor,Click ID\r\nx,a\r\nx,b\r\n",
                "{\"click_id\":\"a\"}\n{\"click_id\":\"b\"}\n",
                "[\n{\"click_id\":\"a\"},\n{\"click_id\":\"b\"}"
            })
    void eachWholeRowIsHandedOnBeforeMoreIsAwaited(String text) {
        WantedFields fields = new WantedFields(List.of("click_id"), List.of("reason"));
        BufferedReader pipe = new BufferedReader(new OpenPipe(text));

        assertThatThrownBy(
                        () -> new FileOptions().rows(Path.of("-"), pipe, fields).read(this))
                .isInstanceOf(WouldWait.class);

        assertThat(heard).containsExactly("a", "b");
    }

    @Override
    public void row(long line, Map<String, Cell> cells, @Nullable String flaw) {
        heard.add(flaw == null ? cells.get("click_id").text() : flaw);
    }

    @Override
    public void badRow(long line, String problem) {
        heard.add(problem);
    }

    @Override
    public void note(long line, String remark) {
        heard.add(remark);
    }
}
