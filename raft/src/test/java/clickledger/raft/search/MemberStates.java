package clickledger.raft.search;

import clickledger.raft.MemberId;
import clickledger.raft.rig.ModelLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The states of single members, and the steps between them. A member is a function of its own events, so the real core
 * takes each step once, however many states of the group that occurs in. Safe for any thread.
 */
final class MemberStates {
    /** Its traces are the numbers of the events that it leaves behind. */
    record Step(State next, int[] traces) {}

    /** Equal states are one object. */
    static final class State {
        final MemberId member;
        final ModelLog disk;
        private final State parent;
        private final MemberEvent cause;
        private volatile Step[] steps = new Step[0];

        private State(Replay replay, State parent, MemberEvent cause) {
            member = replay.machine.id();
            disk = replay.machine.disk().history().copy();
            this.parent = parent;
            this.cause = cause;
        }

        private synchronized void remember(int event, Step step) {
            Step[] known = event < steps.length ? steps : Arrays.copyOf(steps, event + 32);
            known[event] = step;
            steps = known;
        }
    }

    private final Bounds bounds;
    private final Map<UUID, State> states = new ConcurrentHashMap<>();
    private final Map<MemberEvent, Integer> numbers = new ConcurrentHashMap<>();
    private final List<MemberEvent> events = new CopyOnWriteArrayList<>();

    MemberStates(Bounds bounds) {
        this.bounds = bounds;
    }

    int size() {
        return states.size();
    }

    State first(MemberId member) {
        return intern(new Replay(bounds, member), null, null);
    }

    int number(MemberEvent event) {
        return numbers.computeIfAbsent(event, _ -> {
            synchronized (events) {
                events.add(event);
                return events.size() - 1;
            }
        });
    }

    MemberEvent event(int number) {
        return events.get(number);
    }

    /** An event that would take the member past the bounds does nothing. */
    Step step(State from, int event) {
        Step[] known = from.steps;
        if (event < known.length && known[event] != null) {
            return known[event];
        }
        Replay replay = new Replay(bounds, from.member);
        List<MemberEvent> past = new ArrayList<>();
        for (State state = from; state.parent != null; state = state.parent) {
            past.add(state.cause);
        }
        past.reversed().forEach(replay::apply);
        Step step = replay.apply(event(event))
                ? new Step(
                        intern(replay, from, event(event)),
                        replay.traces.stream().mapToInt(this::number).distinct().toArray())
                : new Step(from, new int[0]);
        from.remember(event, step);
        return step;
    }

    private State intern(Replay replay, State parent, MemberEvent cause) {
        return states.computeIfAbsent(replay.fingerprint(), _ -> new State(replay, parent, cause));
    }
}
