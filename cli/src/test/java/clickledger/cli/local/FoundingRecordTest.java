package clickledger.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.ConfigException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.io.TempDir;

class FoundingRecordTest {
    private static final int COMMANDS = 8;

    @RepeatedTest(5)
    void commandsThatRunAtOnceConsentToOneListOfDisks(@TempDir Path folder) throws Exception {
        FoundingRecord record = new FoundingRecord(folder, null);
        CyclicBarrier start = new CyclicBarrier(COMMANDS);
        List<Callable<String>> commands = IntStream.range(0, COMMANDS)
                .mapToObj(command -> "disk-" + command % 2)
                .<Callable<String>>map(disk -> () -> {
                    start.await();
                    try {
                        record.note("founding", List.of(disk));
                        return disk;
                    } catch (ConfigException _) {
                        return "refused";
                    }
                })
                .toList();

        try (ExecutorService threads = Executors.newFixedThreadPool(COMMANDS)) {
            List<Future<String>> outcomes = threads.invokeAll(commands);

            assertThat(outcomes.stream().map(Future::resultNow).filter(outcome -> !outcome.equals("refused")))
                    .hasSize(COMMANDS / 2)
                    .containsOnly(Files.readString(folder.resolve("founding")).strip());
        }
    }
}
