package clickledger.cli.files;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps rows back, in their order, while the header above them may yet turn out to be a title. */
final class HeldRows implements RowSource.Listener {
    private final RowSource.Listener listener;
    private final List<Runnable> held = new ArrayList<>();
    private boolean isHolding = true;
    private boolean holdsARow;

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

    private void pass(Runnable call) {
        if (isHolding) {
            held.add(call);
        } else {
            call.run();
        }
    }

    boolean holdsARow() {
        return holdsARow;
    }

    /** From now on nothing is held. */
    void release() {
        List<Runnable> calls = List.copyOf(held);
        drop();
        isHolding = false;
        calls.forEach(Runnable::run);
    }

    void drop() {
        held.clear();
        holdsARow = false;
    }
}
