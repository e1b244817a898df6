package clickledger.faults;

import clickledger.faults.checks.CheckedRule;
import clickledger.faults.history.AdWindow;
import clickledger.faults.history.Aftermath;
import clickledger.faults.history.Aftermath.ShardExtent;
import clickledger.faults.history.Aftermath.Statement;
import clickledger.faults.history.ClientHistory;
import clickledger.faults.history.Figures;
import clickledger.faults.history.HistoryEvent;
import clickledger.faults.history.HistoryEvent.CountsRead;
import clickledger.faults.history.HistoryEvent.InvoiceRead;
import clickledger.faults.history.HistoryEvent.LedgerRead;
import clickledger.faults.history.HistoryEvent.PeriodRead;
import clickledger.faults.history.HistoryEvent.Shown;
import clickledger.faults.history.HistoryEvent.Write;
import clickledger.faults.history.SeenEntry;
import clickledger.faults.history.SeenOutcome;
import clickledger.faults.history.SeenRow;
import clickledger.faults.history.SentItem;
import clickledger.faults.rig.Trial;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Doctors a sound history in one place, so that it breaks a chosen rule. */
final class Forger {
    private static final Figures ONE_CLICK = new Figures(1, 0, 0);
    private static final Figures ONE_MICRO = new Figures(0, 0, 1);

    private final Trial.Result sound;
    private final List<HistoryEvent> events;
    private final List<SeenRow> rows;
    private final List<ShardExtent> extents;
    private final List<Statement> statements;

    private final Write write;
    private final CountsRead counts;
    private final LedgerRead ledger;
    private final PeriodRead period;
    private final InvoiceRead invoice;

    Forger(Trial.Result sound) {
        this.sound = sound;
        events = new ArrayList<>(sound.history().events());
        rows = new ArrayList<>(sound.aftermath().rows());
        extents = new ArrayList<>(sound.aftermath().extents());
        statements = new ArrayList<>(sound.aftermath().statements());
        write = last(
                Write.class,
                w -> w.items().getFirst() instanceof SentItem.Click
                        && w.outcomes().getFirst() == SeenOutcome.CONFIRMED);
        counts = last(CountsRead.class, read -> read.ad() != AdWindow.ALL_ADS);
        ledger = last(LedgerRead.class, _ -> true);
        period = last(PeriodRead.class, read -> read.seal() != null);
        invoice = last(InvoiceRead.class, read -> read.invoice() != null);
    }

    Trial.Result breaking(CheckedRule rule) {
        forgery(rule).run();
        return new Trial.Result(
                new ClientHistory(sound.history().billing(), events),
                new Aftermath(sound.aftermath().settledNs(), rows, extents, statements));
    }

    private Runnable forgery(CheckedRule rule) {
        return switch (rule) {
            case CONFIRMED_IS_ARCHIVED -> () -> rows.removeIf(row -> row.tag().equals(Write.tag(write.number(), 0)));
            case ARCHIVE_IS_WHOLE ->
                () -> extents.set(
                        0, with(extents.getFirst(), "rows", extents.getFirst().rows() - 1));
            case STAMP_IS_TRUE -> () -> swap(write, with(write, "latestMs", write.earliestMs() - 1));
            case ANSWER_FITS_STAMP -> () -> answerAll(SeenOutcome.REJECTED);
            case REFUSED_IS_NOT_STORED -> () -> answerAll(SeenOutcome.UNAVAILABLE);
            case ONLY_SENT_IS_STORED -> () -> events.remove(write);
            case EACH_CLICK_COUNTS_ONCE, FIGURE_IS_IN_THE_LEDGER -> () -> show(ONE_MICRO);
            case DUPLICATE_NEVER_SHOWS -> () -> show(ONE_CLICK);
            case WATERMARK_IS_TRUE -> () -> show(ONE_CLICK.negated());
            case REVISION_NEVER_GOES_BACK -> () -> editWindow(shown -> with(shown, "revision", shown.revision() - 1));
            case WATERMARK_NEVER_GOES_BACK -> () -> swap(counts, with(counts, "watermarkMs", 1L));
            case NO_ADJUSTMENT_IS_NEEDED -> () -> editEntry(entry -> with(entry, "reason", "recount"));
            case ENTRY_NEVER_CHANGES -> () -> editEntry(entry -> with(entry, "recordedAtMs", entry.recordedAtMs() + 1));
            case REVISIONS_ARE_GAPLESS -> () -> editEntry(entry -> with(entry, "revision", entry.revision() + 1));
            case TOTALS_FOLLOW_DELTAS, ENTRIES_EQUAL_RECOUNT ->
                () -> editEntry(entry -> with(entry, "delta", entry.delta().plus(ONE_MICRO)));
            case ENTRY_NEVER_VANISHES ->
                () -> swap(
                        ledger,
                        with(
                                ledger,
                                "entries",
                                ledger.entries().subList(1, ledger.entries().size())));
            case SEAL_EQUALS_RECOUNT -> this::overbillEverySeal;
            case SEAL_NEVER_CHANGES -> () -> swap(period, with(period, "seal", null));
            case HASHES_HOLD -> () -> statements.set(0, with(statements.getFirst(), "wrongFiles", Map.of("a", "b")));
            case INVOICE_EQUALS_RECOUNT -> this::overbillEveryInvoice;
            case INVOICE_NEVER_CHANGES ->
                () -> swap(invoice, with(invoice, "invoice", with(invoice.invoice(), "number", 0L)));
            case INVOICES_ARE_GAPLESS ->
                () -> statements.set(0, with(statements.getFirst(), "invoiceNumbers", List.of(1L, 3L)));
            case OUTAGE_SERVES_NOTHING ->
                () -> events.add(new HistoryEvent.Outage(
                        write.span().beganNs() - 1,
                        write.span().endedNs() + 1,
                        Set.of(write.span().node()),
                        true));
            case STALL_DELAYS_THE_SEAL ->
                () -> events.add(new HistoryEvent.Stall(period.span().endedNs() + 1, period.period()));
            case ANSWERS_ARE_AS_DOCUMENTED -> () -> events.add(new HistoryEvent.Malformed(write.span(), "500"));
        };
    }

    private void answerAll(SeenOutcome outcome) {
        swap(write, with(write, "outcomes", Collections.nCopies(write.items().size(), outcome)));
    }

    private void show(Figures extra) {
        editWindow(shown -> with(shown, "figures", shown.figures().plus(extra)));
    }

    private void editWindow(UnaryOperator<Shown> edit) {
        swap(counts, with(counts, "windows", withFirst(counts.windows(), edit)));
    }

    private void editEntry(UnaryOperator<SeenEntry> edit) {
        swap(ledger, with(ledger, "entries", withFirst(ledger.entries(), edit)));
    }

    private void overbillEverySeal() {
        events.replaceAll(event -> event instanceof PeriodRead read && read.seal() != null
                ? with(read, "seal", with(read.seal(), "costMicros", read.seal().costMicros() + 1))
                : event);
    }

    private void overbillEveryInvoice() {
        events.replaceAll(event -> event instanceof InvoiceRead read && read.invoice() != null
                ? with(
                        read,
                        "invoice",
                        with(read.invoice(), "amountDue", read.invoice().amountDue() + 1))
                : event);
    }

    private void swap(HistoryEvent real, HistoryEvent forged) {
        events.set(events.lastIndexOf(real), forged);
    }

    private <T extends HistoryEvent> T last(Class<T> kind, Predicate<T> fits) {
        return sound.history().all(kind).reversed().stream()
                .filter(fits)
                .findFirst()
                .orElseThrow();
    }

    private static <T> List<T> withFirst(List<T> list, UnaryOperator<T> edit) {
        List<T> edited = new ArrayList<>(list);
        edited.set(0, edit.apply(list.getFirst()));
        return edited;
    }

    @SuppressWarnings("unchecked") // The copy is made by the original's own constructor.
    private static <T extends Record> T with(T original, String component, Object value) {
        RecordComponent[] parts = original.getClass().getRecordComponents();
        try {
            Object[] values = new Object[parts.length];
            for (int index = 0; index < parts.length; index++) {
                values[index] = parts[index].getName().equals(component)
                        ? value
                        : parts[index].getAccessor().invoke(original);
            }
            Class<?>[] types =
                    Arrays.stream(parts).map(RecordComponent::getType).toArray(Class<?>[]::new);
            return (T) original.getClass().getConstructor(types).newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot copy " + original, e);
        }
    }
}
