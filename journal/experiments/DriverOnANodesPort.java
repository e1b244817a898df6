import clickledger.contract.ManualCluster;
import clickledger.support.Command;
import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.openqa.selenium.chrome.ChromeDriverService;

/**
 * Lets Selenium draw its driver's port until it draws that of a stopped node, and starts the node again. Run it in system-tests, with the
 * tests' class path, in a network namespace of its own, since each draw listens for a moment. An argument leaves the driver out.
 */
public class DriverOnANodesPort {
    public static void main(String[] arguments) throws Exception {
        Path folder = Files.createTempDirectory("driver");
        try (ManualCluster cluster = new ManualCluster(folder, "2027-01-05T12:00:00Z", Map.of())) {
            Command.run(folder, "nodes", "drain", "2").succeeded();
            cluster.local().stop();
            int port = URI.create(cluster.local().node(2).url()).getPort();
            int draws = 0;
            ChromeDriverService driver;
            do {
                draws++;
                driver = new ChromeDriverService.Builder()
                        .usingDriverExecutable(new File("/usr/bin/chromedriver"))
                        .build();
            } while (driver.getUrl().getPort() != port);
            System.out.println("draw " + draws + " gave " + port);
            try (ChromeDriverService drawn = driver) {
                if (arguments.length == 0) {
                    drawn.start();
                }
                cluster.startAll();
                System.out.println("the cluster started again");
            }
        }
    }
}
