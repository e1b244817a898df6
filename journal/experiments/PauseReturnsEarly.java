import clickledger.faults.rig.Disks;
import clickledger.support.Signals;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * Counts the copies of a paused JVM's folder that miss a file. The JVM's first thread, which gets the signal, has the idle priority on a
 * busy core, as if the host had taken that core. Arguments: a new folder, that core, the rounds.
 */
public class PauseReturnsEarly {
    public static void main(String[] arguments) throws Exception {
        Path source = Files.createDirectories(Path.of(arguments[0], "source"));
        if (arguments.length == 1) {
            for (long file = 0; ; file++) {
                Files.createFile(source.resolve("f" + file));
                Files.deleteIfExists(source.resolve("f" + (file - 20)));
            }
        }
        Process hog = new ProcessBuilder("taskset", "-c", arguments[1], "sh", "-c", "while :; do :; done").start();
        Process node = new ProcessBuilder(
                        "java", "-cp", System.getProperty("java.class.path"), "PauseReturnsEarly", arguments[0])
                .start();
        try {
            Thread.sleep(2000);
            new ProcessBuilder("sh", "-c", "taskset -pc $0 $1; chrt --idle -p 0 $1", arguments[1], "" + node.pid())
                    .start()
                    .waitFor();
            for (boolean waits : List.of(false, true)) {
                int failed = 0;
                for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
                    if (waits) {
                        Signals.pause(node.toHandle());
                    } else {
                        Signals.send("STOP", node.toHandle());
                    }
                    try {
                        Disks.mirror(source, source.resolveSibling("copy"));
                    } catch (NoSuchFileException _) {
                        failed++;
                    }
                    Signals.send("CONT", node.toHandle());
                    Thread.sleep(100);
                }
                System.out.println((waits ? "with" : "without") + " the wait, " + failed + " copies failed");
            }
        } finally {
            hog.destroyForcibly();
            node.destroyForcibly();
        }
    }
}
