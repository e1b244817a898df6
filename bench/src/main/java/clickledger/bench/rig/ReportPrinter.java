package clickledger.bench.rig;

import clickledger.bench.check.CheckReport;
import clickledger.bench.check.ClickTotals;
import clickledger.bench.run.LoadReport;
import clickledger.bench.run.Percentiles;
import clickledger.bench.run.PhaseReport;
import clickledger.bench.traffic.Scenario;
import clickledger.cli.api.Output;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A run's report as text. */
record ReportPrinter(Output output) {
    void print(LoadReport report) {
        output.line("traffic        --seed %d --start %s", report.seed(), report.start());
        LoadReport.Confirmed confirmed = report.confirmed();
        output.line(
                "confirmed      %,d attempts (%,d answered duplicate) and %,d verdicts",
                confirmed.attempts(), confirmed.duplicates(), confirmed.verdicts());
        print(report.phases(), "");
        report.zones().forEach(zone -> print(zone.phases(), " in zone " + zone.name()));
        output.line("");
        if (report.sealSeconds() != null) {
            output.line("sealed         %.1f s after the cut", report.sealSeconds());
        }
        printCheck(report.check());
    }

    private void print(List<PhaseReport> phases, String where) {
        phases.stream().filter(phase -> !phase.phase().equals(Scenario.WARM_UP)).forEach(phase -> print(phase, where));
    }

    private void print(PhaseReport phase, String where) {
        output.line("%n%s%s, %.1f s", phase.phase(), where, phase.seconds());
        output.line(
                "  rate         %,.0f attempts/s; %,d unconfirmed at the end; %,d requests resent; longest gap %,.0f ms",
                phase.confirmedPerSecond(), phase.backlog(), phase.resentRequests(), phase.longestGapMs());
        print("confirmation", phase.confirmation(), "");
        if (phase.refusedAttempts() > 0) {
            print("tries taken", phase.takenTries(), "");
            print(
                    "tries refused",
                    phase.refusedTries(),
                    " (" + Math.round(phase.refusedAttempts() / phase.seconds()) + " attempts/s)");
        }
        print("verdicts", phase.verdictConfirmation(), " (" + Math.round(phase.verdicts() / phase.seconds()) + "/s)");
        print("freshness", phase.freshness(), "");
        print("watermark lag", phase.watermarkLag(), "");
        print("reads", phase.reads(), "");
        if (phase.failedReads() > 0) {
            output.line("  reads failed %,d", phase.failedReads());
        }
    }

    private void print(String name, @Nullable Percentiles times, String remark) {
        if (times != null) {
            output.line(
                    "  %-13s p50 %,8.1f   p99 %,8.1f   p99.9 %,8.1f   max %,8.1f ms%s",
                    name, times.p50Ms(), times.p99Ms(), times.p999Ms(), times.maxMs(), remark);
        }
    }

    void printCheck(@Nullable CheckReport check) {
        if (check == null) {
            output.line("exact          not checked");
            return;
        }
        output.line("%-28s %15s %22s", "", "clicks", "cost");
        for (CheckReport.Period period : check.periods()) {
            if (period.invoices() == 0 && check.exact()) {
                continue;
            }
            print(period.period().toString(), "generator", period.expected());
            print("", "ledger", period.ledger());
            print("", "recount", period.recount());
        }
        print("all", "generator", check.expected());
        print("", "dashboards", check.counted());
        check.examples().forEach(example -> output.line("difference     %s", example));
        output.line(
                "exact          %s: %,d differences in %,d advertisers' totals, %,d windows and %,d invoices",
                check.exact() ? "yes" : "NO",
                check.differences(),
                check.advertisers(),
                check.windows(),
                check.periods().stream().mapToLong(CheckReport.Period::invoices).sum());
    }

    private void print(String scope, String source, ClickTotals amounts) {
        output.line(
                "%-14s %-13s %,15d %,22.6f",
                scope, source, amounts.clicks(), BigDecimal.valueOf(amounts.costMicros(), 6));
    }

    /** Fails the command, with the one line that says why. */
    static void requireExact(LoadReport report) {
        CheckReport check = report.check();
        if (check != null && !check.exact()) {
            throw new IllegalStateException(
                    "the totals are not exact: " + check.examples().getFirst());
        }
    }
}
