package clickledger.cli.files;

import clickledger.cli.files.Settlement.Sent;
import clickledger.client.Outcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Some neighbouring rows, which one thread reads and packs, and another sends. To touch each row there would cost as much as to read it. */
final class Chunk<T> implements RowSource.Listener {
    /** Gathers one chunk's items for sending. */
    interface Packer<T> {
        /** Takes each as soon as it is made, while it is in the processor's cache. */
        void add(T item);

        /** Of all that were added. It is called on one thread, in the order of the file. */
        CompletableFuture<List<Outcome>> send(List<T> items);
    }

    record Note(long line, String text) {}

    private record Bad<T>(int itemsAbove, Sent<T> row) {}

    final Path file;
    final List<Note> notes = new ArrayList<>();
    final Set<String> ignoredColumns = new LinkedHashSet<>();

    private final Upload.Kind<T> kind;
    private final Packer<T> packer;
    private final Function<Map<String, Cell>, InputRow> rowOf;
    private final List<T> items = new ArrayList<>();
    private final LongArrayList lines = new LongArrayList();
    private final List<@Nullable String> currencyColumns = new ArrayList<>();
    private final Deque<Bad<T>> bad = new ArrayDeque<>();
    private CompletableFuture<List<Outcome>> outcomes = CompletableFuture.completedFuture(List.of());

    Chunk(Upload.Kind<T> kind, Packer<T> packer, Path file, Function<Map<String, Cell>, InputRow> rowOf) {
        this.kind = kind;
        this.packer = packer;
        this.file = file;
        this.rowOf = rowOf;
    }

    @Override
    public void row(long line, Map<String, Cell> cells, @Nullable String flaw) {
        InputRow row = rowOf.apply(cells);
        try {
            T item = kind.item(row, file);
            if (flaw != null) {
                throw new BadRow(flaw);
            }
            currencyColumns.add(kind.currencyColumn(row));
            packer.add(item);
            items.add(item);
            lines.add(line);
        } catch (BadRow | IllegalArgumentException problem) {
            badRow(line, String.valueOf(problem.getMessage()));
        }
    }

    @Override
    public void badRow(long line, String problem) {
        bad.add(new Bad<>(items.size(), Sent.bad(file, line, problem)));
    }

    @Override
    public void note(long line, String remark) {
        notes.add(new Note(line, remark));
    }

    @Override
    public void ignored(String column) {
        ignoredColumns.add(column);
    }

    int size() {
        return items.size() + bad.size();
    }

    void send() {
        outcomes = packer.send(items);
    }

    boolean isDone() {
        return outcomes.isDone();
    }

    /** Waits for the outcomes, and gives all rows in their order, once. */
    void forEach(Consumer<Sent<T>> action) {
        List<Outcome> known = outcomes.join();
        for (int item = 0; item <= items.size(); item++) {
            while (!bad.isEmpty() && bad.getFirst().itemsAbove == item) {
                action.accept(bad.removeFirst().row);
            }
            if (item < items.size()) {
                action.accept(new Sent<>(
                        file,
                        lines.getLong(item),
                        items.get(item),
                        currencyColumns.get(item),
                        CompletableFuture.completedFuture(known.get(item))));
            }
        }
    }
}
