package clickledger.core.credits;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.io.Wire;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All credits at one moment. It is immutable, so reads run on any thread.
 *
 * @param full the entries of the volumes that have yet to be written
 * @param open those that follow them
 * @param floorMs no entry can be added with an earlier stamp
 * @param unbilled the numbers of the entries that repeat an id, and of those that reverse them
 */
record CreditBook(
        CreditFiles filed, List<List<CreditEntry>> full, List<CreditEntry> open, long floorMs, Set<Long> unbilled) {
    static final CreditBook UNUSED = new CreditBook(CreditFiles.NONE, List.of(), List.of(), Long.MIN_VALUE, Set.of());

    private static final String REVERSALS_AUTHOR = "the recount";

    /** A volume ends with the entry that takes it to this {@link GivenCredit#weight}. Replicas must agree, so it never changes. */
    private static final int VOLUME_WEIGHT = 512 << 10;

    @Format(value = "credits.checkpoint", since = 3)
    private record State(
            CreditFiles filed,
            byte[] unfiled,
            long floorMs,
            @Since(4) @Nullable List<Long> unbilled) {}

    static CreditBook decode(byte @Nullable [] saved) {
        if (saved == null) {
            return UNUSED;
        }
        State state = Wire.decode(saved, State.class);
        Set<Long> unbilled = state.unbilled() == null ? Set.of() : Set.copyOf(state.unbilled());
        return new CreditBook(state.filed(), List.of(), List.of(), state.floorMs(), unbilled)
                .plus(CreditEntry.unpack(state.unfiled()));
    }

    /** Nothing while it is unused, so that a release which knows no credits can read the checkpoint. */
    byte[] encode() {
        List<Long> sorted =
                unbilled.isEmpty() ? null : unbilled.stream().sorted().toList();
        return isUnused() ? new byte[0] : Wire.encode(new State(filed, CreditEntry.pack(unfiled()), floorMs, sorted));
    }

    boolean isUnused() {
        return floorMs == Long.MIN_VALUE;
    }

    /** The number of the next entry. */
    long endNumber() {
        return filed.endNumber() + full.stream().mapToInt(List::size).sum() + open.size();
    }

    List<CreditEntry> unfiled() {
        return full.isEmpty()
                ? open
                : Stream.concat(full.stream().flatMap(List::stream), open.stream())
                        .toList();
    }

    CreditBook plus(long stampMs, String author, List<GivenCredit> credits) {
        CreditBook raised = withFloor(stampMs);
        long first = endNumber();
        List<CreditEntry> entries = new ArrayList<>(credits.size());
        credits.forEach(credit -> entries.add(new CreditEntry(first + entries.size(), raised.floorMs, author, credit)));
        return raised.plus(entries);
    }

    /** With a reversal of each of these repeats that has none yet. */
    CreditBook reversing(long stampMs, List<CreditEntry> repeats) {
        Set<Long> numbers = new HashSet<>(unbilled);
        List<GivenCredit> reversals = new ArrayList<>();
        for (CreditEntry repeat : repeats) {
            if (numbers.add(repeat.number())) {
                numbers.add(endNumber() + reversals.size());
                reversals.add(repeat.credit()
                        .restated(-repeat.credit().amountMicros(), "Reverses entry " + repeat.number() + ", a repeat"));
            }
        }
        return new CreditBook(filed, full, open, floorMs, Set.copyOf(numbers))
                .plus(stampMs, REVERSALS_AUTHOR, reversals);
    }

    CreditBook withFloor(long stampMs) {
        return new CreditBook(filed, full, open, Math.max(floorMs, stampMs), unbilled);
    }

    /** With the first of the full volumes in files. */
    CreditBook afterFiling(CreditFiles more) {
        return new CreditBook(more, List.copyOf(full.subList(1, full.size())), open, floorMs, unbilled);
    }

    private CreditBook plus(List<CreditEntry> entries) {
        List<List<CreditEntry>> volumes = new ArrayList<>(full);
        List<CreditEntry> rest = new ArrayList<>(open);
        int weight = open.stream().mapToInt(entry -> entry.credit().weight()).sum();
        for (CreditEntry entry : entries) {
            rest.add(entry);
            weight += entry.credit().weight();
            if (weight >= VOLUME_WEIGHT) {
                volumes.add(List.copyOf(rest));
                rest.clear();
                weight = 0;
            }
        }
        return new CreditBook(filed, List.copyOf(volumes), List.copyOf(rest), floorMs, unbilled);
    }
}
