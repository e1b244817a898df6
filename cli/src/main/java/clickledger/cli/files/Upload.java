package clickledger.cli.files;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.cli.files.Settlement.Sent;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.core.replica.Refusal;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the rows of files and sends them. The {@link Settlement} takes their outcomes. */
final class Upload<T> {
    /** What the rows are. */
    interface Kind<T> {
        List<String> requiredColumns();

        List<String> optionalColumns();

        /** Null if a row may have any other columns. */
        @Nullable
        UnknownColumns unknownColumns();

        /** Called before the first row, unless this is a dry run. A wrong address or token then fails once, and not for each row. */
        default void start(ClickLedgerClient client, Output output) throws IOException {
            client.get("/v1/whoami");
        }

        T item(InputRow row, Path file);

        /**
         * Null unless any threads may make the items, and many are sent together in place of {@link #submit}. Such a kind has no unknown
         * columns, totals, rows that are left out, or repeats.
         */
        default @Nullable Supplier<Chunk.Packer<T>> packers(ClickLedgerClient client) {
            return null;
        }

        /** The column that the row's currency is taken from, if that has another name. */
        default @Nullable String currencyColumn(InputRow row) {
            return null;
        }

        /** Whether the line is an export's control total, and so no row. */
        default boolean isTotal(InputRow row) {
            return false;
        }

        /** Null unless there is nothing to send for it. It then counts as a duplicate. */
        default @Nullable String whyLeftOut(T item) {
            return null;
        }

        CompletableFuture<Outcome> submit(ClickLedgerClient client, T item);

        /** Whether a row below may show this failure to be a mere repeat. */
        default boolean mayBeRepeat(Outcome outcome) {
            return false;
        }

        /** Asked of such a row once the rest of its file is submitted, or too many such rows wait. */
        default boolean isRepeat(T item) {
            return false;
        }

        /** Hears of the outcome of each row that could be read, and may change it. */
        default Outcome settle(T item, Outcome outcome) {
            return outcome;
        }

        /** Reports the result once every row has its outcome, unless this is a dry run. */
        default void conclude(ClickLedgerClient client, Summary summary, Output output) throws IOException {
            summary.print(output);
        }
    }

    /** {@code bad} rows could not be read or were rejected; {@code unconfirmed} ones may or may not be stored. */
    record Summary(long rows, long accepted, long duplicate, long pending, long bad, long unconfirmed) {
        void print(Output output) {
            output.report(this, _ -> output.line("%s", text()));
        }

        String text() {
            String counts = String.format(
                    Locale.ROOT,
                    "%,d rows: %,d accepted, %,d duplicate, %,d bad, %,d unconfirmed",
                    rows,
                    accepted,
                    duplicate,
                    bad,
                    unconfirmed);
            return pending == 0
                    ? counts
                    : String.format(
                            Locale.ROOT,
                            "%s%n%,d more are stored, but their click or void is not known",
                            counts,
                            pending);
        }
    }

    private record LeftOut(long firstLine, long rows) {}

    private static final int MAX_REFUSED_NAMES = 1000;
    static final Outcome DUPLICATE = new Outcome(Outcome.Status.DUPLICATE, null, null);
    private static final CompletableFuture<Outcome> UNSENT =
            CompletableFuture.completedFuture(new Outcome(Outcome.Status.ACCEPTED, null, null));

    private final Kind<T> kind;
    private final FileOptions options;
    private final @Nullable UnknownColumns unknown;
    private final Times times;
    private final Output output;
    private final Settlement<T> settlement;

    /** Of the present file, by cause. */
    private final Map<String, LeftOut> leftOut = new LinkedHashMap<>();

    private Supplier<String> position = () -> "";

    Upload(Kind<T> kind, FileOptions options, Output output) {
        this.kind = kind;
        this.options = options;
        this.unknown = kind.unknownColumns();
        this.times = new Times(options.timeFormat, options.zone);
        this.output = output;
        settlement = new Settlement<>(kind, output, () -> position.get());
    }

    static Outcome invalid(String problem) {
        return new Outcome(Outcome.Status.REJECTED, "invalid", problem);
    }

    /** Fails, after sending all that it can, unless every row is stored and has had its effect. */
    void run(List<Path> files, ClusterOptions cluster) throws IOException {
        Map<Path, ColumnScan> surveys = unknown == null ? Map.of() : survey(files, unknown);
        try (ClickLedgerClient client = options.isDryRun()
                ? null
                : cluster.client().strictOrder().hedging(false).open()) {
            if (client != null) {
                kind.start(client, output);
            }
            for (Path file : files) {
                send(file, surveys.get(file), client);
            }
            if (client != null) {
                kind.conclude(client, settlement.summary(), output);
            }
        } catch (CompletionException e) {
            throw new IOException(Refusal.unwrap(e).getMessage(), e);
        }
        Summary summary = settlement.summary();
        if (summary.bad() + summary.unconfirmed() > 0) {
            throw new IOException(summary.bad() + " of " + summary.rows() + " rows are bad and " + summary.unconfirmed()
                    + " unconfirmed; it is safe to send the whole file again");
        }
        if (summary.pending() > 0) {
            throw new IOException(summary.pending() + " of " + summary.rows() + " rows have had no effect so far");
        }
    }

    /** Refuses all the files if any has an unknown column. */
    private Map<Path, ColumnScan> survey(List<Path> files, UnknownColumns rule) throws IOException {
        Map<Path, ColumnScan> surveys = new HashMap<>();
        Set<String> names = new LinkedHashSet<>();
        Set<String> refused = new LinkedHashSet<>();
        for (Path file : files) {
            surveys.put(file, ColumnScan.of(file, wantedFields(), options, cells -> {
                List<String> ofRow = unknownColumnsOf(new InputRow(cells, times, false));
                if (!ofRow.isEmpty()) {
                    refused.add(file.toString());
                    ofRow.stream()
                            .takeWhile(_ -> names.size() < MAX_REFUSED_NAMES)
                            .forEach(names::add);
                }
            }));
        }
        if (!names.isEmpty()) {
            throw new IOException(String.join(", ", refused) + ": nothing was sent, since " + rule.refusal(names));
        }
        return surveys;
    }

    private List<String> unknownColumnsOf(InputRow row) {
        return unknown == null || kind.isTotal(row) ? List.of() : unknown.of(row);
    }

    private WantedFields wantedFields() {
        WantedFields fields = new WantedFields(kind.requiredColumns(), kind.optionalColumns());
        return unknown == null ? fields : fields.withStrays();
    }

    /** Ends the reading of a pipe, whose fields could not be checked before its first rows were sent. */
    private static final class UnknownFieldMet extends RuntimeException {
        UnknownFieldMet(String why) {
            super(why);
        }
    }

    private void send(Path file, @Nullable ColumnScan survey, @Nullable ClickLedgerClient client) throws IOException {
        FileWatch watch = new FileWatch(file, !options.isDryRun());
        try (InputFile input = new InputFile(file, wantedFields(), options)) {
            position = input::position;
            RowSource source = input.rows();
            Supplier<Chunk.Packer<T>> packers = client == null ? null : kind.packers(client);
            if (packers == null) {
                input.read(new Sending(file, source, source instanceof JsonRows ? survey : null, watch, client));
            } else {
                IgnoredColumns ignored = new IgnoredColumns();
                try (ParallelRows<Chunk<T>> rows = new ParallelRows<>(
                        () -> new Chunk<>(
                                kind,
                                packers.get(),
                                file,
                                cells -> new InputRow(cells, times, source.commaGroupsDigits())),
                        chunk -> send(chunk, ignored),
                        watch::isChanging)) {
                    input.read(rows);
                }
            }
        } catch (IOException | UnknownFieldMet e) {
            settlement.awaitAll();
            if (e instanceof FileSystemException named) {
                throw named;
            }
            throw new IOException(file + ": " + e.getMessage(), e);
        }
        settlement.awaitAll();
        leftOut.forEach((why, left) -> output.progress(
                "%s: %,d rows were not sent, the first on line %d: %s", file, left.rows, left.firstLine, why));
        leftOut.clear();
    }

    private void send(Chunk<T> chunk, IgnoredColumns ignored) {
        chunk.ignoredColumns.forEach(ignored::add);
        String remark = ignored.takeRemark();
        if (remark != null) {
            output.progress("%s: %s", chunk.file, remark);
        }
        chunk.notes.forEach(note -> settlement.tell(chunk.file, note.line(), note.text()));
        chunk.send();
        settlement.add(chunk);
    }

    /** Takes the rows of one file. */
    private final class Sending implements RowSource.Listener {
        private final Path file;
        private final RowSource source;
        private final @Nullable ColumnScan actions;
        private final FileWatch watch;
        private final @Nullable ClickLedgerClient client;
        private final IgnoredColumns ignored = new IgnoredColumns();

        Sending(
                Path file,
                RowSource source,
                @Nullable ColumnScan actions,
                FileWatch watch,
                @Nullable ClickLedgerClient client) {
            this.file = file;
            this.source = source;
            this.actions = actions;
            this.watch = watch;
            this.client = client;
        }

        @Override
        public void row(long line, Map<String, Cell> cells, @Nullable String flaw) {
            InputRow row =
                    new InputRow(actions == null ? cells : actions.complete(cells), times, source.commaGroupsDigits());
            if (kind.isTotal(row)) {
                return;
            }
            // A pipe has had no survey, and a file may have grown since.
            List<String> names = unknownColumnsOf(row);
            if (unknown != null && !names.isEmpty()) {
                String why = "nothing from line " + line + " on was sent, since " + unknown.refusal(names);
                throw new UnknownFieldMet(why);
            }
            if (unknown != null) {
                unknown.idleMarksOf(row).forEach(ignored::add);
            }
            String remark = ignored.takeRemark();
            if (remark != null) {
                output.progress("%s: %s", file, remark);
            }
            try {
                T item = kind.item(row, file);
                if (flaw != null) {
                    throw new BadRow(flaw);
                }
                settlement.add(new Sent<>(file, line, item, kind.currencyColumn(row), submit(client, line, item)));
            } catch (BadRow | IllegalArgumentException bad) {
                badRow(line, String.valueOf(bad.getMessage()));
            }
        }

        @Override
        public void badRow(long line, String problem) {
            settlement.add(Sent.bad(file, line, problem));
        }

        @Override
        public void note(long line, String remark) {
            settlement.tell(file, line, remark);
        }

        @Override
        public void ignored(String column) {
            ignored.add(column);
        }

        @Override
        public boolean isUnfinished() {
            return watch.isChanging();
        }
    }

    private CompletableFuture<Outcome> submit(@Nullable ClickLedgerClient client, long line, T item) {
        String why = kind.whyLeftOut(item);
        if (why != null) {
            leftOut.merge(why, new LeftOut(line, 1), (first, _) -> new LeftOut(first.firstLine, first.rows + 1));
            return CompletableFuture.completedFuture(DUPLICATE);
        }
        if (client != null) {
            return kind.submit(client, item);
        }
        output.printJson(item);
        return UNSENT;
    }
}
