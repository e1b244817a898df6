package clickledger.server.admin.health;

import clickledger.cluster.offload.OffloadService;
import clickledger.core.model.BillingCalendar;
import clickledger.core.offload.Offloaded;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The old days that are in buckets, and on no node.
 *
 * @param throughPeriod the last of them; null before the first
 * @param scrubbedAt when the last pass over both buckets ended; null while one goes on
 */
record OffloadHealth(
        List<String> buckets,
        @Nullable String throughPeriod,
        @Nullable Instant scrubbedAt,
        List<String> problems) {
    /** Null if no node has an {@code offload.url}, or has ever had one. */
    static @Nullable OffloadHealth of(Survey survey) {
        Map<Integer, OffloadService.Report> reports =
                new TreeMap<>(survey.details().offloads());
        OffloadService.Report first = reports.values().stream()
                .filter(report -> !report.stores().isEmpty() || report.failure() != null)
                .max(Comparator.comparingInt(report -> report.stores().size()))
                .orElse(null);
        if (first == null) {
            return null;
        }
        List<String> problems = new ArrayList<>(first.dangers());
        reports.forEach((node, report) -> {
            if (!report.stores().equals(first.stores())) {
                problems.add("node " + node + " is not set to offload to " + String.join(" and ", first.stores()));
            } else if (report.failure() != null) {
                problems.add("node " + node + ": " + report.failure());
            }
        });
        Offloaded known = first.known();
        return new OffloadHealth(
                first.stores().isEmpty() ? known.stores() : first.stores(),
                known.throughPeriod() < 0 ? null : BillingCalendar.name(known.throughPeriod()),
                known.scrub().endedAtMs() == 0
                        ? null
                        : Instant.ofEpochMilli(known.scrub().endedAtMs()),
                problems);
    }
}
