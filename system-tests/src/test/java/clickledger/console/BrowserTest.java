package clickledger.console;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.support.Ports;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.chrome.ChromeDriverService;

class BrowserTest {
    @Test
    void theDriverListensOnAPortOfItsOwnTest() throws IOException {
        try (ChromeDriverService service = Browser.driverService()) {
            assertThat(Ports.isOwn(service.getUrl().getPort())).isTrue();
        }
    }
}
