package clickledger.core.clicks.archive;

import java.util.concurrent.atomic.AtomicReference;

/** Decides between the loop, which may call a copy off, and the thread that puts the copy's files in place. */
final class CopyGate {
    private enum State {
        UNDER_WAY,
        STORING,
        CALLED_OFF
    }

    private final AtomicReference<State> state = new AtomicReference<>(State.UNDER_WAY);

    /** If it says yes, the copy can't be called off until {@link #stored}. */
    boolean beginStoring() {
        return state.compareAndSet(State.UNDER_WAY, State.STORING);
    }

    void stored() {
        state.compareAndSet(State.STORING, State.UNDER_WAY);
    }

    /** Does nothing while a file is being put in place. */
    void callOff() {
        state.compareAndSet(State.UNDER_WAY, State.CALLED_OFF);
    }

    boolean isCalledOff() {
        return state.get() == State.CALLED_OFF;
    }
}
