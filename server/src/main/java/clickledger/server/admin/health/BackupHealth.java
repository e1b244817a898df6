package clickledger.server.admin.health;

import clickledger.cluster.backup.ContinuousBackup.Report;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The backups that the cluster takes by itself.
 *
 * @param completeThrough of the newest snapshot that any node has seen; null before the first
 */
record BackupHealth(
        String url,
        @Nullable Instant completeThrough,
        @Nullable Long ageMs,
        List<String> problems) {
    private static final int OVERDUE_INTERVALS = 3;
    private static final long MIN_OVERDUE_MS = 60_000;

    /** Null if no node has a {@code backup.url}. */
    static @Nullable BackupHealth of(Survey survey) {
        Map<Integer, Report> reports = new TreeMap<>(survey.details().backups());
        Report first = reports.values().stream()
                .filter(report -> report.url() != null)
                .findFirst()
                .orElse(null);
        if (first == null) {
            return null;
        }
        List<String> problems = new ArrayList<>();
        reports.forEach((node, report) -> {
            if (!Objects.equals(report.url(), first.url())) {
                problems.add("node " + node + " lacks the backup.url " + first.url());
            } else if (report.failure() != null) {
                problems.add("node " + node + ": " + report.failure());
            }
        });
        Long throughMs = reports.values().stream()
                .map(Report::completeThroughMs)
                .filter(Objects::nonNull)
                .max(Long::compare)
                .orElse(null);
        Long nowMs = survey.progress().nowMs();
        Long ageMs = throughMs == null || nowMs == null ? null : Math.max(0, nowMs - throughMs);
        if (throughMs == null) {
            problems.add("no snapshot is known yet");
        } else if (ageMs != null && ageMs > Math.max(MIN_OVERDUE_MS, OVERDUE_INTERVALS * first.intervalMs())) {
            problems.add("the newest snapshot is " + ageMs / 1000 + " s old");
        }
        return new BackupHealth(
                Objects.requireNonNull(first.url()),
                throughMs == null ? null : Instant.ofEpochMilli(throughMs),
                ageMs,
                problems);
    }
}
