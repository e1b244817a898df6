package clickledger.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** Shows real code's writes and syncs through the JDK's flight recorder, since nothing but a power cut misses a sync. */
public final class DiskTrace {
    private static final String WRITE = "jdk.FileWrite";
    private static final String SYNC = "jdk.FileForce";

    /** What is traced. */
    public interface Work {
        void run() throws IOException;
    }

    private DiskTrace() {}

    /**
     * The steps under a folder in order, such as {@code write a/b.draft} and {@code sync a}. The folder itself is
     * {@code .}, a step that repeats the last is left out, and a draft's name has no random part.
     */
    public static List<String> of(Path root, Work work) throws IOException {
        List<String> steps = new ArrayList<>();
        for (RecordedEvent event : record(work)) {
            String path = event.getString("path");
            if (path != null && Path.of(path).startsWith(root)) {
                String name = root.relativize(Path.of(path)).toString().replaceFirst("\\.[\\p{XDigit}-]{36}", "");
                String step = (event.getEventType().getName().equals(SYNC) ? "sync " : "write ")
                        + (name.isEmpty() ? "." : name);
                if (steps.isEmpty() || !steps.getLast().equals(step)) {
                    steps.add(step);
                }
            }
        }
        return steps;
    }

    private static List<RecordedEvent> record(Work work) throws IOException {
        Path dump = Files.createTempFile("disk-trace", ".jfr");
        try (Recording recording = new Recording()) {
            recording.enable(WRITE).withoutThreshold().withoutStackTrace();
            recording.enable(SYNC).withoutThreshold().withoutStackTrace();
            // JDK 25 records a write at a position only if reads are enabled. The threshold keeps those out.
            recording.enable("jdk.FileRead").withThreshold(Duration.ofDays(1));
            recording.start();
            work.run();
            recording.stop();
            recording.dump(dump);
            return RecordingFile.readAllEvents(dump).stream()
                    .filter(event -> event.hasField("path"))
                    .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                    .toList();
        } finally {
            Files.delete(dump);
        }
    }
}
