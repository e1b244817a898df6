package clickledger.faults.history;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One line of a history. A read that got no answer, or a 503, promises nothing and leaves no line. */
public sealed interface HistoryEvent {
    /** A request and its answer. */
    sealed interface Call extends HistoryEvent {
        Span span();
    }

    /**
     * Each item carries its {@link #tag} in a free-text field, which ties a row of the archive to one delivery.
     *
     * @param earliestMs the least that the cluster's time can have been when the request left
     * @param latestMs the most that it can have been when the answer came
     */
    record Write(
            Span span, long number, long earliestMs, long latestMs, List<SentItem> items, List<SeenOutcome> outcomes)
            implements Call {
        public static String tag(long number, int index) {
            return number + "." + index;
        }
    }

    /** A dashboard, for one ad or for {@link AdWindow#ALL_ADS}. The latter has no revisions, and they are 0 here. */
    record CountsRead(Span span, long advertiser, long ad, long watermarkMs, List<Shown> windows) implements Call {}

    record Shown(AdWindow window, long revision, Figures figures) {}

    /** All entries of one ad. */
    record LedgerRead(Span span, long advertiser, long ad, List<SeenEntry> entries) implements Call {}

    record StatusRead(Span span, long watermarkMs) implements Call {}

    /** {@code seal} is null until the period is sealed. */
    record PeriodRead(Span span, LocalDate period, Seal seal) implements Call {}

    record Seal(long clicks, long costMicros, long conflicts, String hash, String previousHash) {}

    record InvoiceRead(Span span, long advertiser, LocalDate period, Invoice invoice) implements Call {}

    record Invoice(long number, long clicks, long costMicros, long amountDue, Map<Line, Figures> lines) {}

    record Line(long ad, LocalDate servicePeriod) {}

    /** An answer that the API's documents don't allow. */
    record Malformed(Span span, String what) implements Call {}

    /** A fault or a repair, for whoever reads the history. */
    record Note(long atNs, String text) implements HistoryEvent {}

    /** A time in which these nodes could not reach a majority with sound disks, or had no room for clicks. */
    record Outage(long fromNs, long toNs, Set<Integer> nodes, boolean readsToo) implements HistoryEvent {
        public boolean covers(Span span) {
            return nodes.contains(span.node()) && span.beganNs() > fromNs && span.endedNs() < toNs;
        }
    }

    /** An outage of one click shard, for nodes that may go on serving the others. */
    record ShardOutage(int shard, Outage outage) implements HistoryEvent {}

    /** Until this time, a shard that holds some of the period's clicks was kept from reaching its cut. */
    record Stall(long toNs, LocalDate period) implements HistoryEvent {}
}
