package clickledger.commands;

import clickledger.cli.local.LocalCluster;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;

/** Ports for a test's cluster: below those of outgoing connections, and at random so that builds can run side by side. */
public final class Ports {
    private Ports() {}

    public static int free() throws IOException {
        return LocalCluster.freePort(20_000 + 100 * ThreadLocalRandom.current().nextInt(100), 3);
    }
}
