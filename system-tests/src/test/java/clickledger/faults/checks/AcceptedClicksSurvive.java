package clickledger.faults.checks;

import clickledger.faults.checks.Evidence.Delivery;
import clickledger.faults.checks.Recount.Change;
import clickledger.faults.history.AdWindow;
import clickledger.faults.history.Aftermath.ShardExtent;
import clickledger.faults.history.HistoryEvent.CountsRead;
import clickledger.faults.history.HistoryEvent.Shown;
import clickledger.faults.history.HistoryEvent.Write;
import clickledger.faults.history.SeenEntry;
import clickledger.faults.history.SeenOutcome;
import clickledger.faults.history.SeenRow;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Promise 1: an accepted click survives any minority of nodes crashing, and a retry never counts twice. */
record AcceptedClicksSurvive(Evidence evidence, BrokenRules findings) {
    void check() {
        evidence.deliveries().forEach(this::checkAnswer);
        checkArchive();
        checkFinalDashboards();
        // An adjustment makes the bill right, but proves that the dashboard was wrong.
        for (SeenEntry entry : evidence.finalEntries()) {
            findings.require(
                    CheckedRule.NO_ADJUSTMENT_IS_NEEDED, !entry.reason().equals("recount"), entry);
        }
    }

    private void checkAnswer(Delivery delivery) {
        boolean confirmed = delivery.outcome() == SeenOutcome.CONFIRMED;
        List<SeenRow> rows = evidence.rowsOf(delivery);
        if (confirmed) {
            findings.require(CheckedRule.CONFIRMED_IS_ARCHIVED, !rows.isEmpty(), delivery);
        }
        if (rows.isEmpty() || delivery.outcome().needsRetry()) {
            return;
        }
        Write write = delivery.write();
        findings.require(
                CheckedRule.STAMP_IS_TRUE,
                rows.stream().anyMatch(row -> row.stampMs() >= write.earliestMs() && row.stampMs() <= write.latestMs()),
                delivery,
                rows);
        findings.require(
                CheckedRule.ANSWER_FITS_STAMP,
                rows.stream().anyMatch(row -> evidence.recount.rejects(row) != confirmed),
                delivery,
                rows);
    }

    private void checkArchive() {
        for (ShardExtent extent : evidence.aftermath.extents()) {
            long cut = extent.cutPosition();
            findings.require(
                    CheckedRule.ARCHIVE_IS_WHOLE,
                    extent.rows() == cut && extent.distinctPositions() == cut && extent.endPosition() == cut,
                    extent);
        }
        List<SeenRow> rows = evidence.aftermath.rows();
        for (int index = 1; index < rows.size(); index++) {
            SeenRow before = rows.get(index - 1);
            SeenRow row = rows.get(index);
            findings.require(
                    CheckedRule.STAMP_IS_TRUE,
                    before.shard() != row.shard() || before.stampMs() <= row.stampMs(),
                    before,
                    row);
        }
    }

    private void checkFinalDashboards() {
        Map<Long, List<Change>> byAdvertiser = evidence.changes()
                .collect(Collectors.groupingBy(change -> change.window().advertiser()));
        for (CountsRead read : evidence.settled(CountsRead.class)) {
            boolean allAds = read.ad() == AdWindow.ALL_ADS;
            Evidence.requireEqual(
                    findings,
                    CheckedRule.EACH_CLICK_COUNTS_ONCE,
                    Evidence.sum(read.windows().stream(), Shown::window, Shown::figures),
                    Evidence.sum(
                            byAdvertiser.getOrDefault(read.advertiser(), List.of()).stream()
                                    .filter(change -> allAds || change.window().ad() == read.ad()),
                            change -> allAds ? change.window().overAllAds() : change.window(),
                            Change::delta));
        }
    }
}
