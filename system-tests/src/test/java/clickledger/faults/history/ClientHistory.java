package clickledger.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;

/** All that the clients sent and got back, in the order in which it ended. */
public record ClientHistory(ModelCalendar billing, List<HistoryEvent> events) {
    public <T extends HistoryEvent> List<T> all(Class<T> kind) {
        return events.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    public String summary() {
        Map<SeenOutcome, Long> outcomes = all(HistoryEvent.Write.class).stream()
                .flatMap(write -> write.outcomes().stream())
                .collect(Collectors.groupingBy(outcome -> outcome, TreeMap::new, Collectors.counting()));
        int reads = all(HistoryEvent.Call.class).size()
                - all(HistoryEvent.Write.class).size();
        return "items " + outcomes + ", " + reads + " answered reads";
    }

    /** The faults, and each time of over 300 ms in which no request that touches every click shard was confirmed. */
    public List<String> timeline() {
        Instant origin = Instant.now().minusNanos(System.nanoTime());
        List<String> lines = new ArrayList<>(all(HistoryEvent.Note.class).stream()
                .map(HistoryEvent.Note::text)
                .toList());
        long[] endsNs = all(HistoryEvent.Write.class).stream()
                .filter(write ->
                        write.items().size() >= 30 && write.outcomes().stream().noneMatch(SeenOutcome::needsRetry))
                .mapToLong(write -> write.span().endedNs())
                .sorted()
                .toArray();
        for (int index = 1; index < endsNs.length; index++) {
            long gapMs = (endsNs[index] - endsNs[index - 1]) / 1_000_000;
            if (gapMs > 300) {
                lines.add(origin.plusNanos(endsNs[index]) + " ends a gap of " + gapMs + " ms");
            }
        }
        return lines.stream().sorted().toList();
    }

    /** Writes one event a line, gzipped. */
    public void save(Path file) throws IOException {
        try (Writer out = new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), UTF_8)) {
            out.write(billing + "\n");
            for (HistoryEvent event : events) {
                out.write(event + "\n");
            }
        }
    }
}
