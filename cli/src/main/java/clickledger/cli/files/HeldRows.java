package clickledger.cli.files;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps rows back, in their order, while the header above them may yet turn out to be a title, or a padded row too long. */
final class HeldRows implements RowSource.Listener {
    private static final int MAX_ROWS_AHEAD = 10_000;

    private final RowSource.Listener listener;
    private final List<Runnable> held = new ArrayList<>();
    private boolean isHolding = true;
    private boolean holdsARow;
    private boolean isLookingAhead;

    HeldRows(RowSource.Listener listener) {
        this.listener = listener;
    }

    @Override
    public void row(long line, Map<String, Cell> cells, @Nullable String flaw) {
        holdsARow |= isHolding && flaw == null;
        pass(() -> listener.row(line, cells, flaw));
    }

    @Override
    public void badRow(long line, String problem) {
        pass(() -> listener.badRow(line, problem));
    }

    @Override
    public void note(long line, String remark) {
        pass(() -> listener.note(line, remark));
    }

    /** A row whose problem is asked for only as it is passed on. */
    void paddedRow(long line, Map<String, Cell> cells, Supplier<@Nullable String> problem) {
        holdsARow |= isHolding;
        pass(() -> {
            String found = problem.get();
            if (found == null) {
                listener.row(line, cells, null);
            } else {
                listener.badRow(line, found);
            }
        });
    }

    /** Holds the next rows, as many as there is room for. */
    void lookAhead() {
        isLookingAhead = true;
    }

    void stopLookingAhead() {
        isLookingAhead = false;
        passOn();
    }

    private void pass(Runnable call) {
        held.add(call);
        isLookingAhead &= held.size() < MAX_ROWS_AHEAD;
        passOn();
    }

    private void passOn() {
        if (!isHolding && !isLookingAhead) {
            List<Runnable> calls = List.copyOf(held);
            held.clear();
            calls.forEach(Runnable::run);
        }
    }

    boolean holdsARow() {
        return holdsARow;
    }

    /** The header is no title. */
    void release() {
        isHolding = false;
        holdsARow = false;
        passOn();
    }

    void drop() {
        held.clear();
        holdsARow = false;
    }
}
