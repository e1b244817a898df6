package clickledger.raft.search;

import static clickledger.raft.rig.Safety.require;

import clickledger.raft.MemberId;
import clickledger.raft.rig.Letter;
import clickledger.raft.rig.ModelLog;
import clickledger.raft.rig.Safety;
import clickledger.raft.search.Bounds.Feature;
import clickledger.raft.search.MemberEvent.Chance;
import clickledger.raft.search.MemberStates.State;
import clickledger.raft.search.MemberStates.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Visits every state that a group of real members can reach within some bounds.
 *
 * <p>A letter is never taken out of the network, which covers all losses, delays and repeats. So of two states whose members
 * are alike, the one with more letters can do all that the other can, and only that one is followed.
 */
final class StateSearch {
    /**
     * @param groupStates the combinations of members' states, whatever letters are on their way
     * @param visited the states with their letters; it varies with the order in which threads find them
     * @param deepestCommit the last index that is committed in any state
     */
    record Result(int memberStates, int groupStates, long visited, long deepestCommit) {}

    private static final class Node {
        final List<State> members;
        final BitSet traces;
        final Node parent;
        final int member;
        final int event;
        volatile boolean outdone;

        Node(List<State> members, BitSet traces, Node parent, int member, int event) {
            this.members = members;
            this.traces = traces;
            this.parent = parent;
            this.member = member;
            this.event = event;
        }
    }

    /** A pool throws a copy of a failure, without its message, if it finds a public constructor. */
    private static final class Violation extends AssertionError {
        Violation(String message, Throwable cause) {
            super(message, cause);
        }
    }

    private static final Node[] NONE = {};
    private static final int BATCH_NODES = 512;

    private final Bounds bounds;
    private final MemberStates states;
    private final int[] chances;
    private final Map<List<State>, Node[]> reached = new ConcurrentHashMap<>();
    private final LongAccumulator deepestCommit = new LongAccumulator(Math::max, -1);

    StateSearch(Bounds bounds) {
        this.bounds = bounds;
        states = new MemberStates(bounds);
        List<MemberEvent> events = new ArrayList<>(List.of(Chance.values()));
        if (!bounds.features().contains(Feature.CHECKPOINTS)) {
            events.remove(Chance.TRIM);
        }
        if (bounds.features().contains(Feature.TRANSFERS)) {
            Bounds.ids(bounds.candidates()).forEach(heir -> events.add(new MemberEvent.Transfer(heir)));
        }
        chances = events.stream().mapToInt(states::number).toArray();
    }

    Result run() {
        long visited = 0;
        TreeMap<Integer, ArrayDeque<Node>> waitingByLetters = new TreeMap<>();
        waitingByLetters.put(0, new ArrayDeque<>(List.of(first())));
        // A parallel stream runs in the pool of the task that begins it.
        try (ForkJoinPool pool = new ForkJoinPool()) {
            while (!waitingByLetters.isEmpty()) {
                List<Node> batch = takeBatch(waitingByLetters);
                visited += batch.size();
                for (Node next : pool.submit(() ->
                                batch.parallelStream().flatMap(this::successors).toList())
                        .join()) {
                    waitingByLetters
                            .computeIfAbsent(next.traces.cardinality(), _ -> new ArrayDeque<>())
                            .add(next);
                }
            }
        }
        return new Result(states.size(), reached.size(), visited, deepestCommit.get());
    }

    /** Those with the most letters go first, since what follows from them outdoes the most. */
    private static List<Node> takeBatch(NavigableMap<Integer, ArrayDeque<Node>> waitingByLetters) {
        List<Node> batch = new ArrayList<>();
        while (batch.size() < BATCH_NODES && !waitingByLetters.isEmpty()) {
            Node node = waitingByLetters.lastEntry().getValue().poll();
            if (node == null) {
                waitingByLetters.pollLastEntry();
            } else if (!node.outdone) {
                batch.add(node);
            }
        }
        return batch;
    }

    private Node first() {
        Node node = new Node(bounds.members().stream().map(states::first).toList(), new BitSet(), null, 0, 0);
        if (bounds.features().contains(Feature.FIRST_ELECTION)) {
            return node;
        }
        node = take(node, 0, states.number(Chance.TIME_OUT));
        // Each letter arrives once, and is then forgotten.
        BitSet delivered = new BitSet();
        for (int event; (event = firstNotIn(node.traces, delivered)) >= 0 || isSyncing(node); ) {
            for (int member = 0; member < node.members.size(); member++) {
                if (event >= 0 && isFor(node.members.get(member), event)) {
                    node = take(node, member, event);
                }
                node = take(node, member, states.number(Chance.SYNC));
            }
            delivered.set(Math.max(0, event));
        }
        BitSet kept = new BitSet();
        node.traces.stream()
                .filter(event -> !(states.event(event) instanceof MemberEvent.Sent))
                .forEach(kept::set);
        return new Node(node.members, kept, null, 0, 0);
    }

    private boolean isSyncing(Node node) {
        return node.members.stream()
                .anyMatch(
                        state -> states.step(state, states.number(Chance.SYNC)).next() != state);
    }

    private Stream<Node> successors(Node node) {
        List<Node> found = new ArrayList<>();
        for (int i = 0; i < node.members.size() && !node.outdone; i++) {
            int member = i;
            forEachEvent(node, member, event -> {
                if (step(node, member, event).next() != node.members.get(member)) {
                    Node next = take(node, member, event);
                    if (!isOutdone(next, reached.getOrDefault(next.members, NONE)) && admit(saturate(next))) {
                        check(next);
                        found.add(next);
                    }
                }
            });
        }
        return found.stream();
    }

    private void forEachEvent(Node node, int member, IntConsumer action) {
        for (int chance : chances) {
            action.accept(chance);
        }
        if (bounds.reads() > 0) {
            MemberEvent.Committed last = lastCommitted(node);
            action.accept(states.number(new MemberEvent.Read(last == null ? -1 : last.index())));
        }
        State state = node.members.get(member);
        for (int event = node.traces.nextSetBit(0); event >= 0; event = node.traces.nextSetBit(event + 1)) {
            if (isFor(state, event)) {
                action.accept(event);
            }
        }
    }

    private boolean isFor(State state, int number) {
        MemberEvent event = states.event(number);
        return event instanceof MemberEvent.Sent(Letter letter)
                ? letter.to().equals(state.member)
                : event instanceof MemberEvent.Saved;
    }

    private Node take(Node node, int member, int event) {
        Step step = step(node, member, event);
        State[] members = node.members.toArray(State[]::new);
        members[member] = step.next();
        BitSet traces = (BitSet) node.traces.clone();
        for (int trace : step.traces()) {
            traces.set(trace);
        }
        return new Node(List.of(members), traces, node, member, event);
    }

    private Step step(Node node, int member, int event) {
        try {
            return states.step(node.members.get(member), event);
        } catch (AssertionError | RuntimeException e) {
            throw violation(new Node(node.members, node.traces, node, member, event), e);
        }
    }

    /** Adds all that members can send without changing, such as refusals and probes, since that rules nothing out. */
    private Node saturate(Node node) {
        for (int before = -1; before != node.traces.cardinality(); ) {
            before = node.traces.cardinality();
            for (int i = 0; i < node.members.size(); i++) {
                int member = i;
                forEachEvent(node, member, event -> {
                    Step step = step(node, member, event);
                    if (step.next() == node.members.get(member)) {
                        for (int trace : step.traces()) {
                            node.traces.set(trace);
                        }
                    }
                });
            }
        }
        return node;
    }

    /** Says whether the node is new. */
    private boolean admit(Node node) {
        Node[] alike = reached.compute(node.members, (_, known) -> {
            if (known != null && isOutdone(node, known)) {
                return known;
            }
            List<Node> kept = new ArrayList<>(List.of(node));
            for (Node other : known == null ? NONE : known) {
                other.outdone = firstNotIn(other.traces, node.traces) < 0;
                if (!other.outdone) {
                    kept.add(other);
                }
            }
            return kept.toArray(Node[]::new);
        });
        return alike[0] == node;
    }

    private static boolean isOutdone(Node node, Node[] alike) {
        return Arrays.stream(alike).anyMatch(other -> firstNotIn(node.traces, other.traces) < 0);
    }

    private static int firstNotIn(BitSet some, BitSet others) {
        BitSet rest = (BitSet) some.clone();
        rest.andNot(others);
        return rest.nextSetBit(0);
    }

    private void check(Node node) {
        try {
            Map<Long, MemberEvent> leaders = new HashMap<>();
            Map<Long, MemberEvent> committed = new HashMap<>();
            node.traces.stream().mapToObj(states::event).forEach(event -> {
                if (event instanceof MemberEvent.Led led) {
                    require(leaders.put(led.term(), led) == null, "a term has two leaders", led);
                } else if (event instanceof MemberEvent.Committed it) {
                    require(committed.put(it.index(), it) == null, "two entries are committed at one index", it);
                }
            });
            MemberEvent.Committed last = lastCommitted(node);
            if (last != null) {
                deepestCommit.accumulate(last.index());
                Map<MemberId, ModelLog> disks = new HashMap<>();
                node.members.forEach(state -> disks.put(state.member, state.disk));
                require(
                        !Safety.couldBeLost(last.index(), last.entry().term(), disks),
                        "a power cut could lose a committed entry",
                        last);
            }
        } catch (AssertionError e) {
            throw violation(node, e);
        }
    }

    private MemberEvent.Committed lastCommitted(Node node) {
        MemberEvent.Committed last = null;
        for (int event = node.traces.nextSetBit(0); event >= 0; event = node.traces.nextSetBit(event + 1)) {
            if (states.event(event) instanceof MemberEvent.Committed it
                    && (last == null || it.index() > last.index())) {
                last = it;
            }
        }
        return last;
    }

    private AssertionError violation(Node node, Throwable cause) {
        List<String> path = new ArrayList<>();
        for (Node at = node; at.parent != null; at = at.parent) {
            path.addFirst(at.members.get(at.member).member + " " + states.event(at.event));
        }
        return new Violation(cause.getMessage() + ", after\n" + String.join("\n", path), cause);
    }
}
